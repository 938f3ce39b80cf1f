package tidewater_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// applyToFile is an application whose effects are lines in a file. Each line also has
// the position after its command, so that one write stores both.
func applyToFile(ctx context.Context, path string, config tidewater.ReceiverConfig) error {
	file := must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600))
	stored := wholeLines(path)
	check(file.Truncate(int64(len(stored))))
	var at tidewater.Position
	for line := range strings.Lines(stored) {
		must(fmt.Sscan(line, &at.Epoch, &at.Index))
	}
	end := int64(len(stored))
	for command, err := range must(tidewater.StartReceiver(ctx, config)).Subscribe(ctx, at) {
		if err != nil {
			return err
		}
		next := command.Next()
		end += int64(must(file.WriteAt(fmt.Appendf(nil, "%d %d %s\n", next.Epoch, next.Index, command.Data), end)))
		time.Sleep(100 * time.Microsecond) // so that kills fall inside blocks
	}
	return nil
}

// wholeLines leaves out a write that a kill cut short.
func wholeLines(path string) string {
	text := must(os.ReadFile(path))
	return string(text[:bytes.LastIndexByte(text, '\n')+1])
}

func TestAnApplicationSeesEachCommandOnceAcrossItsCrashes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if args := strings.Split(os.Getenv("APPLICATION"), "\n"); len(args) == 3 { // The test's own binary plays it.
		t.Fatal(applyToFile(ctx, args[0], tidewater.ReceiverConfig{Credentials: args[1], Seeds: args[2:], Listen: "127.0.0.1:0"}))
	}
	cluster, path := coretest.Start(t), filepath.Join(t.TempDir(), "effects")
	check(os.WriteFile(path, nil, 0o600))
	client, config := cluster.Client(), cluster.ReceiverConfig("depot")
	const kills, perLife = 8, 200
	for life := range kills + 1 {
		application := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
		application.Env = append(os.Environ(), "APPLICATION="+path+"\n"+config.Credentials+"\n"+config.Seeds[0])
		application.Stdout, application.Stderr = os.Stderr, os.Stderr
		check(application.Start())
		for i := range perLife {
			check(client.Send(ctx, fmt.Append(nil, "command-", life*perLife+i+1), func(tidewater.Result) {}))
		}
		// Each life does new work, and the last one all that is left.
		killAt := life*perLife + 1 + rand.N(perLife)
		if life == kills {
			killAt = (kills + 1) * perLife
		}
		for !strings.Contains(wholeLines(path), fmt.Sprintf(" command-%d\n", killAt)) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_, _ = application.Process.Kill(), application.Wait()
	}

	applied := 0
	for line := range strings.Lines(wholeLines(path)) {
		if applied++; !strings.HasSuffix(line, fmt.Sprintf(" %d command-%d\n", applied+1, applied)) {
			t.Fatalf("effect %d is %q", applied, line)
		}
	}
	if applied != (kills+1)*perLife {
		t.Errorf("the application has applied %d commands of %d", applied, (kills+1)*perLife)
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tidewater.example/tidewater"
)

// dispatch commits each line of a file once, however often it is killed and run again. Lines may be added
// between runs. It then waits until every depot of the zone has applied them.
func dispatch(ctx context.Context, cores []string, file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if !utf8.Valid(text) || slices.Contains(text, 0) {
		return fmt.Errorf("%s is not UTF-8; save it so", file)
	}
	unmarked := strings.ReplaceAll(string(text), "\ufeff", "")
	lines := strings.FieldsFunc(unmarked, func(r rune) bool { return r == '\n' || r == '\r' })
	if len(lines) == 0 {
		return fmt.Errorf("%s has no orders", file)
	}
	client, err := openSession(ctx, cores, file)
	if err != nil {
		return err
	}
	defer client.Close()
	err = client.CheckCommitted(func(yield func(string, []byte) bool) {
		for _, line := range lines {
			if !yield(ordersKey(), []byte(line)) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("%s does not begin with the orders that were committed under its name: %w", file, err)
	}
	for _, line := range lines[client.LastSeq():] {
		_, err = client.SubmitKeyed(ctx, ordersKey(), []byte(line))
		if err != nil {
			return err
		}
	}
	// An earlier run may have committed the last order. A read index is no less than its index.
	end, err := client.ReadIndex(ctx)
	if err != nil {
		return err
	}
	// Receivers that only relay are left out. Without Declared, each would have to be excused.
	arrival := tidewater.Arrival{Index: end.Index - 1, Epoch: end.Epoch, Name: subscription, Zone: *zone, Timeout: *timeout, Declared: true}
	depots, err := client.Await(ctx, arrival)
	if err != nil {
		return err
	}
	fmt.Println("depots that have applied all orders:", depots)
	return nil
}

// openSession opens the session of a file's name in the zone. Its id is kept beside the file, so that
// Dial fails if a restore may have undone some of the orders.
func openSession(ctx context.Context, cores []string, file string) (*tidewater.Client, error) {
	var id uint64
	stored, err := os.ReadFile(file + ".session")
	if len(stored) > 0 {
		id, err = strconv.ParseUint(strings.TrimSpace(string(stored)), 10, 64)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	client, err := tidewater.Dial(ctx, *planner, cores, tidewater.Session(application()+"."+filepath.Base(file), id))
	if err != nil || id != 0 {
		return client, err
	}
	if client.LastSeq() > 0 { // The id is stored before the first order is sent.
		client.Close()
		return nil, fmt.Errorf("orders were committed from another file of this name: rename %s or, "+
			"if it is the same one, write %d to %[1]s.session", file, client.ID())
	}
	err = os.WriteFile(file+".session", fmt.Appendln(nil, client.ID()), 0o600)
	if err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// confirm says what a step would do that cannot be undone. Unless the command had --yes, it then asks, or fails if there is nobody to ask.
func confirm(ctx context.Context, warning string, yes bool) error {
	fmt.Fprintln(os.Stderr, "tidewater:", warning)
	switch {
	case yes:
		return nil
	case !term.IsTerminal(int(os.Stdin.Fd())):
		return errors.New("nothing was done; give --yes if that is what you want")
	case !typesYes(ctx):
		return errors.New("nothing was done")
	}
	return nil
}

// typesYes asks whether to go on. The end of input, or of ctx, is a no.
func typesYes(ctx context.Context) bool {
	fmt.Fprint(os.Stderr, "Type yes to go on: ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return strings.EqualFold(line, "yes")
	case <-ctx.Done():
		return false
	}
}

package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// onTerminal reports whether there is a person to ask.
func onTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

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

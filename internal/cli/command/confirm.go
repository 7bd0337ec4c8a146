package command

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// ErrDeclined means that the person did not say yes.
var ErrDeclined = errors.New("nothing was changed")

// Confirm asks a question that must be answered with yes. Without a terminal it asks nothing, so scripts go on.
func Confirm(ctx context.Context, question string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stderr.Fd())) {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	// A read of the terminal cannot be interrupted, so after Ctrl-C it is left to end with the process.
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // the end of the input is a no
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
		fmt.Fprintln(os.Stderr)
	}
	return ErrDeclined
}

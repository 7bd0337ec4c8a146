package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/tarnhq/tarn/internal/cli/client"
)

var errNotConfirmed = errors.New("not confirmed, so nothing was done")

// confirmName has a person type a name. A script, whose input is no terminal, is not asked.
func confirmName(ctx context.Context, warning, name string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s\nType its name to go on: ", warning)
	typed := make(chan string, 1)
	// A read cannot be interrupted, so this ends with the process at the latest.
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // the end of the input is an empty answer
		typed <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-typed:
		if answer == name {
			return nil
		}
	case <-ctx.Done():
	}
	return errNotConfirmed
}

type topicDeleteCmd struct {
	Topic string `arg:"" help:"Name of the topic."`
	Yes   bool   `short:"y" env:"-" help:"Do not ask. Nothing is asked anyway unless the input is a terminal."`
}

func (c *topicDeleteCmd) Run(ctx context.Context, brokers client.Brokers) error {
	if !c.Yes {
		warning := fmt.Sprintf("This deletes the topic %s and its table, which hold the only copy of its events.", c.Topic)
		if err := confirmName(ctx, warning, c.Topic); err != nil {
			return err
		}
	}
	if err := brokers.DeleteTopic(ctx, c.Topic); err != nil {
		return err
	}
	_, err := fmt.Println("deleted", c.Topic)
	fmt.Fprintf(os.Stderr, "During the grace period, `tarn topic undelete %s` brings it back.\n", c.Topic)
	return err
}

type topicUndeleteCmd struct {
	Topic   string `arg:"" help:"Name of the deleted topic."`
	ID      string `name:"id" env:"-" help:"Which of several of that name: see 'tarn topic deleted'. Default: the last one deleted."`
	Replace bool   `env:"-" help:"If another topic has the name by now, delete that in the same step. It can be undeleted in its turn."`
}

func (c *topicUndeleteCmd) Run(ctx context.Context, deleted client.DeletedTopics) error {
	others, err := deleted.Undelete(ctx, c.Topic, c.ID, c.Replace)
	if err != nil {
		return err
	}
	_, err = fmt.Println("undeleted", c.Topic)
	if others > 0 && c.ID == "" {
		fmt.Fprintln(os.Stderr, "It is the last of that name to have been deleted. `tarn topic deleted` lists the earlier ones, for --id.")
	}
	return err
}

type topicDeletedCmd struct{ formatFlag }

func (c *topicDeletedCmd) Run(ctx context.Context, deleted client.DeletedTopics) error {
	return deleted.List(ctx, c.printer())
}

type topicPurgeCmd struct {
	Topic string `arg:"" help:"Name of the deleted topic. All deleted topics of that name go."`
	Yes   bool   `short:"y" env:"-" help:"Do not ask. A script must give this."`
}

func (c *topicPurgeCmd) Run(ctx context.Context, deleted client.DeletedTopics) error {
	if !c.Yes && !term.IsTerminal(int(os.Stdin.Fd())) {
		return errors.New("a purge cannot be undone; add --yes to do it")
	}
	if !c.Yes {
		if err := confirmName(ctx, fmt.Sprintf("After this, the deleted topic %s cannot be brought back.", c.Topic), c.Topic); err != nil {
			return err
		}
	}
	if err := deleted.Purge(ctx, c.Topic); err != nil {
		return err
	}
	_, err := fmt.Println("purged", c.Topic)
	return err
}

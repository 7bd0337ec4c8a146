package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/term"

	"github.com/tarnhq/tarn/internal/cli/client"
)

type produceCmd struct {
	kafkaFlags
	Topic  string   `arg:"" help:"Topic to write to."`
	Values []string `arg:"" optional:"" sep:"none" help:"Lines to send. Default: those of stdin."`

	Key          string   `short:"k" placeholder:"KEY" help:"Key for every event."`
	KeySeparator string   `short:"K" placeholder:"SEP" help:"Take each line's key from before this separator."`
	Header       []string `short:"H" sep:"none" placeholder:"NAME=VALUE" help:"A header for every event. May be repeated."`
	Partition    *int32   `short:"p" placeholder:"N" help:"Partition to write to. Default: chosen by the key."`
}

func (c *produceCmd) Run(ctx context.Context) error {
	brokers, err := c.brokers()
	if err != nil {
		return err
	}
	p := client.Production{Topic: c.Topic, Partition: c.Partition, Key: c.Key, Separator: c.KeySeparator}
	for _, header := range c.Header {
		name, value, ok := strings.Cut(header, "=")
		if !ok {
			return fmt.Errorf("--header %q is not NAME=VALUE", header)
		}
		p.Headers = append(p.Headers, kgo.RecordHeader{Key: name, Value: []byte(value)})
	}
	var in io.Reader = os.Stdin
	if len(c.Values) > 0 {
		in = strings.NewReader(strings.Join(c.Values, "\n") + "\n")
	} else if term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprintln(os.Stderr, "Type one event a line. Ctrl-D ends.")
		p.Typed = true
	}
	produced, err := brokers.Produce(ctx, in, p)
	if err != nil {
		return err
	}
	for _, remark := range produced.Remarks() {
		fmt.Fprintln(os.Stderr, remark)
	}
	_, err = fmt.Printf("%d saved in %s\n", produced.Saved, c.Topic)
	return err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/node/login"
)

type compareCmd struct {
	kafkaFlags
	Old    []string `required:"" placeholder:"HOST:PORT" help:"Brokers of the cluster that MirrorMaker copies."`
	Alias  string   `env:"-" default:"old" help:"That cluster's name in MirrorMaker's settings."`
	Ignore string   `env:"-" placeholder:"REGEXP" help:"The whole names of topics and groups that stay behind."`

	// Both are off so that the command only reads, and passes only an exact copy. The guide says when to turn
	// each on. They have no gain to measure. See journal/compare-before-switching.md.
	AddOffsets    bool `env:"-" help:"Start a group at the oldest event wherever it has an offset only on the old cluster."`
	AcceptRepeats bool `env:"-" help:"Pass groups that would read some events again."`

	OldTLS       bool   `name:"old-tls" group:"The old cluster's security" help:"Connect with TLS."`
	OldCA        string `name:"old-ca" group:"The old cluster's security" type:"path" placeholder:"FILE" help:"Connect with TLS, and trust these authorities in place of the system's."`
	OldUser      string `group:"The old cluster's security" placeholder:"NAME" help:"Log in as this user, with the password in TARN_OLD_PASSWORD. It must see every topic and group."`
	OldMechanism string `group:"The old cluster's security" default:"SCRAM-SHA-512" enum:"PLAIN,SCRAM-SHA-256,SCRAM-SHA-512" help:"PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512."`
	// Reaches a cluster that has only SASL_PLAINTEXT with PLAIN; there is no gain to measure. Off because the network then sees
	// the password. Turn it on only in a network that you trust. See journal/bugs/compare-sends-a-password-in-clear.md.
	OldInsecure bool `env:"-" group:"The old cluster's security" help:"Allow PLAIN without TLS, exposing the password."`
}

func (c *compareCmd) Run(ctx context.Context) error {
	brokers, err := c.brokers()
	if err != nil {
		return err
	}
	move := client.Move{Alias: c.Alias, AddOffsets: c.AddOffsets, AcceptRepeats: c.AcceptRepeats}
	if move.Old, err = c.oldOptions(); err != nil {
		return err
	}
	if c.Ignore != "" {
		if move.Ignore, err = regexp.Compile("^(?:" + c.Ignore + ")$"); err != nil {
			return fmt.Errorf("--ignore: %w", err)
		}
	}
	return brokers.Compare(ctx, os.Stdout, move)
}

func (c *compareCmd) oldOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(c.Old...)}
	encrypts := c.OldTLS || c.OldCA != ""
	if encrypts {
		options = append(options, kgo.Dialer(login.DialTLS(c.OldCA)))
	}
	if c.OldUser == "" {
		return options, nil
	}
	if c.OldMechanism == "PLAIN" && !encrypts && !c.OldInsecure {
		return nil, errors.New("refusing to send the old cluster a password without TLS; give --old-tls or --old-ca, or else --old-insecure")
	}
	password := os.Getenv("TARN_OLD_PASSWORD")
	if password == "" {
		return nil, errors.New("--old-user needs a password; set TARN_OLD_PASSWORD")
	}
	mechanisms := map[string]sasl.Mechanism{
		"PLAIN":         plain.Auth{User: c.OldUser, Pass: password}.AsMechanism(),
		"SCRAM-SHA-256": scram.Auth{User: c.OldUser, Pass: password}.AsSha256Mechanism(),
		"SCRAM-SHA-512": scram.Auth{User: c.OldUser, Pass: password}.AsSha512Mechanism(),
	}
	return append(options, kgo.SASL(mechanisms[c.OldMechanism])), nil
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/cli/progress"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
)

// kafkaFlags are for commands that need only a broker, and so can work with a cluster that has no cluster.json.
type kafkaFlags struct {
	command.ClusterFlags
	Bootstrap []string `address:"" placeholder:"HOST:PORT" help:"Brokers to ask, in place of --cluster."`
	URL       string   `address:"" name:"url" placeholder:"URL" help:"A broker's HTTP port, if that is not where the brokers say."`
}

// locate takes from a cluster.json only if no flag gives an address, so that no command goes to two clusters.
func (f kafkaFlags) locate() (b client.Brokers, err error) {
	if f.URL != "" {
		if address, err := url.Parse(f.URL); err != nil || address.Host == "" {
			return b, fmt.Errorf("%q is not a URL, such as http://broker:8080", f.URL)
		}
		b.HTTP = []string{f.URL}
	}
	if len(f.Bootstrap) > 0 || f.URL != "" {
		b.Seeds = f.Bootstrap
		b.Login, err = f.Over(login.Login{})
		return b, err
	}
	info, err := f.Load()
	b = client.Brokers{Seeds: info.Kafka, Login: info.Security.Login}
	for _, n := range info.Role(up.Broker) {
		b.HTTP = append(b.HTTP, n.HTTP)
	}
	// A file that was written by hand may list no nodes.
	b.HTTP = slices.DeleteFunc(append(b.HTTP, cmp.Or(info.Registry, info.Console)), func(address string) bool { return address == "" })
	return b, err
}

func (f kafkaFlags) brokers() (client.Brokers, error) {
	if f.URL != "" && len(f.Bootstrap) == 0 {
		return client.Brokers{}, errors.New("this command speaks Kafka's protocol, so give --bootstrap beside --url or TARN_URL")
	}
	return f.locate()
}

// routes is for commands that need only a broker's HTTP port.
func (f kafkaFlags) routes(ctx context.Context) (client.Routes, error) {
	brokers, err := f.locate()
	if err != nil {
		return client.Routes{}, err
	}
	return brokers.Routes(ctx)
}

// formatFlag has no variable, since TARN_FORMAT is that of `tarn consume` and `tarn sql`.
type formatFlag struct {
	Format string `env:"-" default:"table" enum:"table,json" help:"table or json."`
}

func (f formatFlag) printer() client.Printer {
	return client.Printer{Out: os.Stdout, JSON: f.Format == "json"}
}

// working tells a person what takes long, until done.
func working(what string) (done func()) {
	return progress.OnTerminal(os.Stderr, func() string { return what })
}

// counting is working for events. Its tally takes zero for all if that is not known.
func counting(verb string) (tally func(count, all int64), done func()) {
	var latest, total atomic.Int64
	tally = func(count, all int64) {
		latest.Store(count)
		total.Store(all)
	}
	return tally, progress.OnTerminal(os.Stderr, func() string {
		count := humanize.Comma(latest.Load())
		if all := total.Load(); all > latest.Load() {
			count += " of " + humanize.Comma(all)
		}
		return count + " events " + verb
	})
}

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/base/usertext"
	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/cli/erase"
	"github.com/tarnhq/tarn/internal/cli/progress"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/state/erasure"
)

// No flag that says what to erase is read from the environment, where it may be meant for another command.
type eraseCmd struct {
	Topic string `arg:"" help:"Name of the topic."`

	Key         []string `env:"-" sep:"none" placeholder:"KEY" help:"Erase every event with this key. May be repeated."`
	KeysFrom    string   `env:"-" placeholder:"FILE" help:"Take keys from a file, one to a line, or with - from standard input. That keeps them out of the shell's history."`
	KeyFormat   string   `env:"-" default:"text" enum:"text,hex,base64" help:"How the keys are spelled: text, hex or base64."`
	Partition   []int32  `env:"-" narrows:"" placeholder:"N" help:"Look for the keys only in these partitions."`
	Offset      []string `env:"-" sep:"none" placeholder:"PARTITION:OFFSET" help:"Erase this event. May be repeated."`
	OffsetsFrom string   `env:"-" placeholder:"FILE" help:"Take offsets from a query's _kafka_partition and _kafka_offset as CSV, or with - from standard input."`
	Where       string   `env:"-" narrows:"" placeholder:"SQL" help:"Erase the rows of live.<topic> that meet this condition, on any columns."`
	WholeKeys   bool     `env:"-" help:"With --where or offsets: also erase all other events that have the keys of those."`
	// Lets a scheduled job pass when most people have no event in a topic; there is no measured gain. Off because a misspelt key
	// looks just the same. Turn it on for such a job. See journal/erasure-is-exact.md.
	AllowUnmatched bool `env:"-" help:"Succeed although some keys or offsets, or the condition, match no event."`

	DryRun   bool `help:"Only show what would be erased."`
	Yes      bool `env:"-" short:"y" help:"Do not ask."`
	Wait     bool `help:"Return once no reader is given the events."`
	WaitGone bool `help:"Return once no object in the bucket has them. That takes about a grace period."`
	// Spares a Spark stream that is over 12 s behind a new checkpoint. Off because time travel then shows the events for a
	// grace period. Turn it on for a table that such a stream reads. See journal/erasure.md.
	KeepSnapshots bool `help:"Let older snapshots, which show the events, last their grace period. Streaming queries that are behind need them."`

	Receipt string `env:"-" narrows:"" placeholder:"ID" help:"Show how far an earlier erasure has come."`
	List    bool   `env:"-" help:"List the topic's erasures."`

	kafkaFlags
	formatFlag
}

// Validate is called by kong.
func (c *eraseCmd) Validate() error {
	byKey := len(c.Key) > 0 || c.KeysFrom != ""
	modes := []bool{byKey, len(c.Offset) > 0 || c.OffsetsFrom != "", c.Where != "", c.Receipt != "", c.List}
	if first := slices.Index(modes, true); first < 0 || slices.Contains(modes[first+1:], true) {
		return errors.New("give keys (--key, --keys-from), or offsets (--offset, --offsets-from), or --where, or --receipt, or --list")
	}
	if len(c.Partition) > 0 && !byKey {
		return errors.New("--partition goes only with keys")
	}
	if (c.KeysFrom == "-" || c.OffsetsFrom == "-") && !c.Yes && !c.DryRun {
		return errors.New("the list takes standard input, so no question can be answered; give --dry-run to see what it finds, and then --yes")
	}
	return nil
}

func (c *eraseCmd) Run(ctx context.Context) error {
	eraser := &erase.Client{Topic: c.Topic, Find: c.routes}
	switch {
	case c.List:
		receipts, err := eraser.List(ctx)
		if err != nil {
			return err
		}
		return erase.PrintList(c.printer(), receipts)
	case c.Receipt != "":
		receipt, err := eraser.Receipt(ctx, c.Receipt)
		if err != nil {
			return err
		}
		return c.follow(ctx, eraser, []erasure.Receipt{receipt})
	}

	found, err := c.preview(ctx, eraser)
	if err != nil {
		return err
	}
	// No receipt is given for a search that has simply failed.
	if c.DryRun || found.Events == 0 && !c.AllowUnmatched {
		if err := erase.Shortfall(found.Gaps()); err != nil {
			return fmt.Errorf("nothing was erased, and %w", err)
		}
		return nil
	}
	if !c.Yes && !agrees(ctx, found.Events) {
		return errors.New("nothing was erased; answer yes, or give --yes")
	}
	stop := progress.Show(os.Stderr, eraser.Status)
	receipts, err := eraser.Order(ctx, found, c.KeepSnapshots)
	stop()
	if err != nil {
		return fmt.Errorf("%w; --list shows what was ordered, and it is safe to run this again", err)
	}
	return c.follow(ctx, eraser, receipts)
}

func (c *eraseCmd) preview(ctx context.Context, eraser *erase.Client) (*erase.Found, error) {
	wish, err := c.wish()
	if err != nil {
		return nil, err
	}
	stop := progress.Show(os.Stderr, eraser.Status)
	found, err := eraser.Search(ctx, wish)
	stop()
	if err != nil {
		return nil, err
	}
	printer := c.printer()
	if printer.JSON && !c.DryRun {
		printer = client.Printer{Out: os.Stderr} // the receipts are the result
	}
	return found, found.Print(printer)
}

func (c *eraseCmd) wish() (wish erase.Wish, _ error) {
	keys, keyNames, keysErr := linesOf(c.KeysFrom)
	offsets, _, offsetsErr := linesOf(c.OffsetsFrom)
	if err := errors.Join(keysErr, offsetsErr); err != nil {
		return wish, err
	}
	for i := range c.Key {
		wish.KeyNames = append(wish.KeyNames, fmt.Sprint("--key number ", i+1))
	}
	wish.KeyNames = append(wish.KeyNames, keyNames...)
	wish.AsBytes = c.KeyFormat != "text"
	wish.AllowUnmatched = c.AllowUnmatched
	wish.Partitions = c.Partition
	wish.WholeKeys = c.WholeKeys
	if c.Where != "" {
		wish.Query = c.query
	}
	wish.Keys, keysErr = erase.ParseKeys(slices.Concat(c.Key, keys), c.KeyFormat)
	wish.Offsets, offsetsErr = erase.ParseOffsets(slices.Concat(c.Offset, offsets))
	return wish, errors.Join(keysErr, offsetsErr)
}

// query has tarn-sql find the offsets. The condition goes to its standard input, where no other user of the machine sees it.
func (c *eraseCmd) query(ctx context.Context, table string) (selected erasure.Selection, _ error) {
	program, err := command.Find("tarn-sql")
	if err != nil {
		return selected, err
	}
	brokers, err := c.locate()
	if err != nil {
		return selected, err
	}
	routes, err := brokers.Routes(ctx)
	if err != nil {
		return selected, err
	}
	sql := exec.CommandContext(ctx, program, "--select-from="+table, "--iceberg", routes.URL)
	sql.Env = environFor(brokers.Login)
	sql.Stdin = strings.NewReader(c.Where)
	var complaint strings.Builder
	sql.Stderr = &complaint
	answer, err := sql.Output()
	if err != nil {
		return selected, fmt.Errorf("the query failed (%w), so nothing was erased: %s", err, strings.TrimSpace(complaint.String()))
	}
	fmt.Fprint(os.Stderr, complaint.String())
	err = json.Unmarshal(answer, &selected)
	return selected, err
}

// environFor passes on a login, and no other setting: one could send the query to another cluster.
func environFor(user login.Login) []string {
	environ := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "TARN_") })
	if user.User != "" {
		environ = append(environ, "TARN_USER="+user.User, "TARN_PASSWORD="+user.Password)
	}
	if user.CA != "" {
		environ = append(environ, "TARN_CA="+user.CA)
	}
	return environ
}

// linesOf returns those of a file that are not empty, and where each is.
func linesOf(file string) (lines, places []string, err error) {
	var text string
	switch file {
	case "":
	case "-":
		file = "standard input"
		text, err = usertext.Read(os.Stdin, file)
	default:
		text, err = usertext.ReadFile(file)
	}
	for i, line := range usertext.Lines(text) {
		if line != "" {
			lines = append(lines, line)
			places = append(places, fmt.Sprintf("the key on line %d of %s", i+1, file))
		}
	}
	return lines, places, err
}

// agrees asks whether to erase. The end of the input means no.
func agrees(ctx context.Context, events int64) bool {
	question := "Erase them from the stream and the table? This cannot be undone."
	if events == 0 {
		question = "Older snapshots and files may still have some. Drop those snapshots, and get a receipt?"
	}
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	typed := make(chan string, 1)
	// A read cannot be interrupted, so this ends with the process at the latest.
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}

// follow waits as long as it was told to, and prints the receipts in any case.
func (c *eraseCmd) follow(ctx context.Context, eraser *erase.Client, receipts []erasure.Receipt) error {
	stop := progress.Show(os.Stderr, eraser.Status)
	err := eraser.Await(ctx, receipts, func(stage erasure.Stage) bool { return !c.WaitGone && (!c.Wait || stage.IsHidden()) })
	stop()
	if err != nil {
		err = fmt.Errorf("stopped waiting, but the erasure goes on: %w", err)
	} else if slices.ContainsFunc(receipts, func(r erasure.Receipt) bool { return r.Stage == erasure.Failed }) {
		err = errors.New("the erasure has failed")
	} else {
		err = erase.Shortfall(receipts[len(receipts)-1].Gaps)
	}
	return errors.Join(erase.PrintReceipts(c.printer(), receipts), err)
}

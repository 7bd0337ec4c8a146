package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/api/undelete"
)

var errNameTaken = errors.New("another topic has that name by now, perhaps because a producer is still running; " +
	"--replace deletes that one in the same step")

// DeletedTopics asks one broker's HTTP port about the topics that can be undeleted.
type DeletedTopics struct{ Routes }

// List prints a line for each, the last one deleted first.
func (d DeletedTopics) List(ctx context.Context, out Printer) error {
	var all []undelete.Topic
	if err := d.Ask(ctx, http.MethodGet, undelete.Path, nil, &all); err != nil {
		return err
	}
	return out.Print(all, func(table io.Writer) {
		fmt.Fprintln(table, "TOPIC\tPARTITIONS\tCREATED\tDELETED\tID")
		for _, t := range all {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", t.Name, t.Partitions, t.Created.Format(time.RFC3339), t.Deleted.Format(time.RFC3339), t.ID)
		}
	})
}

// Undelete brings back the last topic of a name to have been deleted, or the one with
// an id if that is not empty. It returns how many others of that name there were.
func (d DeletedTopics) Undelete(ctx context.Context, name, id string, replace bool) (others int, _ error) {
	named, err := d.named(ctx, name)
	if err != nil {
		return 0, err
	}
	at := slices.IndexFunc(named, func(t undelete.Topic) bool { return id == "" || t.ID.String() == id })
	if at < 0 {
		return 0, fmt.Errorf("no deleted topic %q has the id %q; `tarn topic deleted` lists them", name, id)
	}
	err = d.Ask(ctx, http.MethodPost, fmt.Sprintf("%s/undelete?replace=%t", pathOfDeleted(named[at]), replace), nil, nil)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusConflict {
		err = errNameTaken
	}
	if err != nil {
		return 0, fmt.Errorf("topic %q: %w", name, err)
	}
	return len(named) - 1, nil
}

// Purge gives up all deleted topics of a name.
func (d DeletedTopics) Purge(ctx context.Context, name string) error {
	named, err := d.named(ctx, name)
	if err != nil {
		return err
	}
	for _, t := range named {
		if err := d.Ask(ctx, http.MethodDelete, pathOfDeleted(t), nil, nil); err != nil {
			return fmt.Errorf("topic %q: %w", name, err)
		}
	}
	return nil
}

func pathOfDeleted(t undelete.Topic) string {
	return undelete.Path + "/" + t.Name + "/" + t.ID.String()
}

// named returns at least one topic.
func (d DeletedTopics) named(ctx context.Context, name string) (topics []undelete.Topic, _ error) {
	if err := d.Ask(ctx, http.MethodGet, undelete.Path, nil, &topics); err != nil {
		return nil, err
	}
	topics = slices.DeleteFunc(topics, func(t undelete.Topic) bool { return t.Name != name })
	if len(topics) == 0 {
		return nil, fmt.Errorf("there is no deleted topic %q: it is not deleted, or its grace period is over; `tarn topic deleted` lists those that can be brought back", name)
	}
	return topics, nil
}

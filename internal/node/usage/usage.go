// Package usage is `tarn limits`: it shows what each user keeps in the catalog, and
// frees it. It needs no broker, so it works when clients are refused. See docs/operate/limits.md.
package usage

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	maxParallelDeletes = 8
	// maxDeleteTries allows for deletions that conflict with a commit, or whose reply is lost.
	maxDeleteTries = 5
)

// An Account is what one user is charged. What was made below format level 2 has no User.
type Account struct {
	User                                 string
	Topics, Partitions, Groups           int64
	LayoutBytes, SchemaBytes, GroupBytes int64
}

// Read returns every Account, by name.
func Read(ctx context.Context, c *cluster.Cluster, log *slog.Logger) ([]Account, error) {
	topics, schemas, tables, err := open(ctx, c, log)
	if err != nil {
		return nil, err
	}
	heads, err := groupstore.AllHeads(ctx, c.Catalog())
	if err != nil {
		return nil, err
	}
	byUser := map[string]*Account{}
	of := func(user string) *Account {
		byUser[user] = cmp.Or(byUser[user], &Account{User: user})
		return byUser[user]
	}
	for _, t := range topics.Current().All() {
		a := of(t.User)
		a.Topics++
		a.Partitions += int64(t.Partitions)
		if table := tables[t.ID]; table != nil {
			a.LayoutBytes += int64(len(envelope.JSON(table.Layout)))
		}
	}
	for user, bytes := range schemas.Current().Usage().ByUser {
		of(user).SchemaBytes = bytes
	}
	for name, head := range heads {
		a := of(head.Charge.User)
		a.Groups++
		a.GroupBytes += max(head.Charge.Bytes, groupstore.LeastBytes(name))
	}
	var accounts []Account
	for _, user := range slices.Sorted(maps.Keys(byUser)) {
		accounts = append(accounts, *byUser[user])
	}
	return accounts, nil
}

// open reads the topics, the schemas and the tables' layouts.
func open(ctx context.Context, c *cluster.Cluster, log *slog.Logger) (*topic.Registry, *schema.Registry, map[topic.ID]*index.Table, error) {
	topics, err := topic.Open(ctx, c.Catalog(), c, log)
	if err != nil {
		return nil, nil, nil, err
	}
	schemas := schema.New(schema.Config{Catalog: c.Catalog(), Cluster: c, Topics: topics, Logger: log})
	if err := schemas.Sync(ctx); err != nil {
		return nil, nil, nil, err
	}
	view, err := c.Catalog().Read(ctx, catalog.Latest, catalog.Prefix(index.LayoutPrefix))
	if err != nil {
		return nil, nil, nil, err
	}
	tables, err := index.DecodeTables(view.Ranges)
	return topics, schemas, tables, err
}

// A Purger carries out what PlanSchemas has planned.
type Purger struct {
	schemas *schema.Registry
	topics  *topic.Registry
	named   *search
}

// PlanSchemas returns what a purge would remove, and what carries it out.
// It calls announce before it reads the tables' files, which may take long.
func PlanSchemas(ctx context.Context, c *cluster.Cluster, store objstore.Store, user, subjectPrefix string,
	announce func(topics, schemas int), log *slog.Logger,
) (*Purger, schema.Purge, error) {
	schemas, purge, err := planByLayouts(ctx, c, user, subjectPrefix, log)
	if err != nil {
		return nil, schema.Purge{}, err
	}
	topics, err := topic.Open(ctx, c.Catalog(), c, log)
	if err != nil {
		return nil, schema.Purge{}, err
	}
	p := &Purger{schemas: schemas, topics: topics, named: newSearch(c.Catalog(), store, schemas.Current(), purge.Schemas)}
	if len(purge.Schemas) == 0 {
		return p, purge, nil
	}
	all := topics.Current().All()
	announce(len(all), len(purge.Schemas))
	err = p.named.readTables(ctx, all)
	if err == nil {
		err = p.named.readNews(ctx, topics)
	}
	if err != nil {
		return nil, schema.Purge{}, fmt.Errorf("nothing was removed: %w", err)
	}

	// Tables may have taken up more schemas meanwhile.
	p.schemas, purge, err = planByLayouts(ctx, c, user, subjectPrefix, log)
	if err != nil {
		return nil, schema.Purge{}, err
	}
	return p, p.withoutNamed(purge), nil
}

// Purge carries out a plan, but for the schemas that events have named since, and returns what that leaves of it.
//
// The subjects go before the last look at the events. From then on no producer can find one of the ids
// there, and one that registers the schema anew puts it in use, which the removal's transaction checks.
func (p *Purger) Purge(ctx context.Context, plan schema.Purge) (schema.Purge, error) {
	if err := p.schemas.Purge(ctx, schema.Purge{Subjects: plan.Subjects}); err != nil {
		return schema.Purge{}, err
	}
	if err := p.named.catchUp(ctx, p.topics); err != nil {
		return schema.Purge{}, fmt.Errorf("removed %d subjects and no schema, so leave out --subjects from now on: %w", len(plan.Subjects), err)
	}
	plan = p.withoutNamed(plan)
	return plan, p.schemas.Purge(ctx, schema.Purge{Schemas: plan.Schemas})
}

func (p *Purger) withoutNamed(plan schema.Purge) schema.Purge {
	unused := schema.Purge{Subjects: plan.Subjects}
	for _, id := range plan.Schemas {
		if s := p.schemas.Current().ByID(id); s != nil && p.named.isUnused(id) {
			unused.Schemas = append(unused.Schemas, id)
			unused.Bytes += int64(len(s.Text))
		}
	}
	return unused
}

// planByLayouts spares only the schemas that layouts list.
func planByLayouts(ctx context.Context, c *cluster.Cluster, user, subjectPrefix string, log *slog.Logger) (*schema.Registry, schema.Purge, error) {
	_, schemas, tables, err := open(ctx, c, log)
	if err != nil {
		return nil, schema.Purge{}, err
	}
	var inTable []shred.SchemaName
	for _, table := range tables {
		for _, plan := range table.Layout.Plans {
			inTable = append(inTable, shred.SchemaName{ID: plan.SchemaID})
		}
		for _, key := range table.Layout.Keys {
			inTable = append(inTable, shred.SchemaName{ID: key.ID})
		}
		// These type no row, but consumers need them to decode the events that name them.
		inTable = append(inTable, table.Layout.Foreign...)
		inTable = append(inTable, table.Layout.ForeignKeys...)
	}
	purge, err := schemas.PlanPurge(ctx, schema.Selection{User: user, SubjectPrefix: subjectPrefix, InTable: inTable})
	return schemas, purge, err
}

// PlanGroups returns the groups without members that are a user's and begin with a prefix. Either may be empty.
func PlanGroups(ctx context.Context, c *cluster.Cluster, user, prefix string) (names []string, _ error) {
	heads, err := groupstore.AllHeads(ctx, c.Catalog())
	if err != nil {
		return nil, err
	}
	for name, head := range heads {
		selected := (user == "" || head.Charge.User == user) && strings.HasPrefix(name, prefix)
		if selected && head.Summary.Phase == membership.Empty {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// DeleteGroups deletes those of the groups that still have no members. To a coordinator
// that holds one in memory, this is another broker that has taken the group over.
func DeleteGroups(ctx context.Context, c *cluster.Cluster, names []string) error {
	self := groupstore.Owner{Broker: -1, Process: rand.Text()[:12]}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(maxParallelDeletes)
	for _, name := range names {
		all.Go(func() (err error) {
			for range maxDeleteTries {
				err = deleteGroup(ctx, c, self, name)
				if !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, catalog.ErrUnknown) {
					break
				}
			}
			if err != nil {
				return fmt.Errorf("deleting group %q: %w", name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func deleteGroup(ctx context.Context, c *cluster.Cluster, self groupstore.Owner, name string) error {
	l, err := groupstore.Read(ctx, c.Catalog(), name)
	if err != nil || !l.Exists() || l.Roster.Len() > 0 {
		return err
	}
	l.Claim(self)
	return l.Delete(func(w groupstore.Write) (catalog.Revision, error) {
		result, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{If: w.If, Then: w.Then})
		return result.Revision, err
	})
}

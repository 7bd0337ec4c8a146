package gc

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Share is the tables whose ids begin with it. A table names objects in its own folder only, so each Share can be
// swept by another node, with one listing. Unlike a list of tables, it also covers the folders of deleted ones.
type Share string

const allTables Share = ""

// Shares divides so many tables. It returns those that a node should sweep, given the hint that says whose a job is.
func Shares(tables int, owns func(job string) bool) []Share {
	all := []Share{allTables}
	for tables > len(all)*index.ManyTables {
		var finer []Share
		for _, share := range all {
			for digit := range 16 {
				finer = append(finer, Share(fmt.Sprintf("%s%x", share, digit)))
			}
		}
		all = finer
	}
	return slices.DeleteFunc(all, func(share Share) bool { return !owns("sweep" + string(share)) })
}

// overlaps reports whether a Share has a table in common with any of some. Their lengths change with the number of tables.
func (a Share) overlaps(some []Share) bool {
	return slices.ContainsFunc(some, func(b Share) bool {
		return strings.HasPrefix(string(a), string(b)) || strings.HasPrefix(string(b), string(a))
	})
}

// shareOfDeleteList returns the one that a delete list's objects are in.
func shareOfDeleteList(name string) Share {
	folder, _ := path.Split(strings.TrimPrefix(name, Folder))
	return Share(strings.TrimSuffix(folder, "/"))
}

// rangesOf returns the keys of all tables of some Shares, also those of deleted topics.
func rangesOf(shares []Share) (ranges []catalog.Range) {
	for _, share := range shares {
		for _, all := range index.AllRanges() {
			ranges = append(ranges, catalog.Prefix(all.Start+string(share)))
		}
	}
	return ranges
}

// A listedObject is one of a Share.
type listedObject struct {
	objstore.Object
	share Share
}

func (s *Sweeper) listShares(ctx context.Context, shares []Share) iter.Seq2[listedObject, error] {
	return func(yield func(listedObject, error) bool) {
		for _, share := range shares {
			for object, err := range s.cfg.Store.List(ctx, snapshot.Root+string(share)) {
				if !yield(listedObject{object, share}, err) {
					return
				}
			}
		}
	}
}

// shares returns those that are this node's now.
func (s *Sweeper) shares() []Share {
	if s.cfg.Shares == nil {
		return []Share{allTables}
	}
	return s.cfg.Shares()
}

func (s *Sweeper) isMine() bool { return s.cfg.Mine == nil || s.cfg.Mine() }

func (s *Sweeper) sweepsTables() bool {
	return s.isMine() || s.cfg.Shares != nil && len(s.shares()) > 0
}

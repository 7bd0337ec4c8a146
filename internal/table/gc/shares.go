package gc

import (
	"fmt"
	"slices"
	"strings"
)

// A Share is the tables whose ids begin with it. A table names objects in its own folder only,
// so each Share can be swept by another node. The empty one is all tables.
type Share string

// maxShareTables is how many a Share has on average before there are sixteen times as many Shares.
const maxShareTables = 128

// Shares divides so many tables. It returns those that a node should sweep, given the hint that says whose a job is.
func Shares(tables int, owns func(job string) bool) []Share {
	all := []Share{""}
	for tables > len(all)*maxShareTables {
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

// overlaps reports whether a Share, or a whole id, has a table in common with any of some.
func (a Share) overlaps(some []Share) bool {
	return slices.ContainsFunc(some, func(b Share) bool {
		return strings.HasPrefix(string(a), string(b)) || strings.HasPrefix(string(b), string(a))
	})
}

// shares returns those that are this node's now.
func (s *Sweeper) shares() []Share {
	if s.cfg.Shares != nil {
		return s.cfg.Shares()
	}
	if s.isMine() {
		return []Share{""}
	}
	return nil
}

func (s *Sweeper) hasShares() bool { return len(s.shares()) > 0 }

func (s *Sweeper) isMine() bool { return s.cfg.Mine == nil || s.cfg.Mine() }

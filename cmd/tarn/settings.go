package main

import (
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/settings"
)

// settingFlags are for the settings that the catalog keeps for the whole cluster.
type settingFlags struct {
	SuperUser []string `group:"Security" placeholder:"NAME" help:"Users to whom neither ACLs nor --max-user-percent apply. Default: the cluster's, which at first is admin."`
	// Changes a setting of the cluster; there is no measured gain. Off because one stray flag could then delete files
	// under running queries, or make a super user. Turn it on for one start. See journal/safe-defaults.md.
	ChangeSettings bool `help:"Make a compactor's --grace, or a broker's --super-user, the cluster's. Other nodes take it when they restart. Without this, a node that differs is refused."`
}

func (f settingFlags) superUsers() settings.Wish[[]string] {
	wish := settings.Wish[[]string]{Change: f.ChangeSettings}
	if f.SuperUser != nil {
		wish.Given = &f.SuperUser
	}
	return wish
}

// unshared returns the users to whom --max-user-percent does not apply.
func unshared(superUsers []string) []string { return append([]string{access.Anonymous}, superUsers...) }

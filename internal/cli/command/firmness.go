package command

import (
	"os"
	"slices"

	"github.com/alecthomas/kong"
)

// How firmly a flag was given.
const (
	Unset = iota
	InEnvironment
	OnCommandLine
)

// Firmness returns that of the firmest among the named flags.
func Firmness(parsed *kong.Context, names ...string) int {
	if slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && slices.Contains(names, p.Flag.Name) }) {
		return OnCommandLine
	}
	for _, flag := range parsed.Flags() {
		if slices.Contains(names, flag.Name) && slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return InEnvironment
		}
	}
	return Unset
}

// PreferCommandLine empties each flag that is tagged "address", which stands in place of --cluster, if --cluster
// was given more firmly. A variable that is exported for one cluster must not redirect a command that names another.
func PreferCommandLine(parsed *kong.Context) {
	for _, flag := range parsed.Flags() {
		if flag.Tag.Has("address") && Firmness(parsed, "cluster") > Firmness(parsed, flag.Name) {
			flag.Target.SetZero()
		}
	}
}

package similar

import (
	"slices"
	"testing"
)

func TestTyposAndBeginningsAreClose(t *testing.T) {
	names := []string{"retention.bytes", "retention.ms", "billing", "orders*", "billing"}
	for name, want := range map[string][]string{
		"retention": {"retention.ms", "retention.bytes"},
		"Biling":    {"billing"},
		"orders":    {"orders*"},
		"payments":  nil,
	} {
		if got := To(name, names); !slices.Equal(got, want) {
			t.Errorf("%s is close to %q, want %q", name, got, want)
		}
	}
}

package query

import (
	"os"
	"slices"
	"testing"
	"time"
)

func TestSplitEndsStatementsOnlyAtBareSemicolons(t *testing.T) {
	for text, want := range map[string][]string{ // the last is the rest
		"a; b ;c":                     {"a", "b", "c"},
		";; -- x;\n /* y; */":         {""},
		`a ';''' ";"; b`:              {`a ';''' ";"`, "b"},
		`e'\';'; '\'; b`:              {`e'\';'`, `'\'`, "b"},
		"$$;$$ $t$ $$; $t$; a$b$; $1": {"$$;$$ $t$ $$; $t$", "a$b$", "$1"},
		"a /* /* ; */ ; */ b;":        {"a /* /* ; */ ; */ b", ""},
		"-- x\ra; b":                  {"a", "b"},
		"a; 'open;":                   {"a", "'open;"},
		"/* open;":                    {"/* open;"},
	} {
		if statements, rest := Split(text); !slices.Equal(append(statements, rest), want) {
			t.Errorf("%s gives %q and %q, want %q", text, statements, rest, want)
		}
	}
}

func TestOneLineKeepsTheMeaning(t *testing.T) {
	if got, want := OneLine("SELECT '  --', -- why\n\tb"), "SELECT '  --', b"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyAbandonedFoldersAreRemoved(t *testing.T) {
	parent := t.TempDir()
	old := func() *folder {
		f, err := newFolder(parent)
		if err == nil {
			err = os.Chtimes(f.path, time.Time{}, time.Now().Add(-2*lockTime))
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = f.remove() })
		return f
	}
	held, abandoned := old(), old()
	_ = abandoned.lock.Close()
	old()
	if _, err := os.Stat(held.path); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(abandoned.path); err == nil {
		t.Error("the abandoned folder is still there")
	}
}

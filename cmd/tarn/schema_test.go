package main

import (
	"os"
	"testing"
)

func TestALoginLeavesTheImportsVariableThoughItHasNoScheme(t *testing.T) {
	const backup = "backup-12:00@east"
	t.Chdir(t.TempDir())
	if err := os.WriteFile(backup, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for value, wantKept := range map[string]bool{
		"https://ada:sesame@registry": false,
		"ada:sesame@registry:8081":    false,
		"ada:ses/ame@registry":        false,
		"//ada:sesame@registry":       false,
		"https:/ada:sesame@registry":  false,
		"2027-01-09T12:00:00Z":        true,
		"/mistyped/12:00@east":        true,
		backup:                        true,
	} {
		t.Setenv("TARN_FROM", value)
		keepRegistryForImport()
		if _, kept := os.LookupEnv("TARN_FROM"); kept != wantKept {
			t.Errorf("%s reaches other commands: %v", value, kept)
		}
	}
}

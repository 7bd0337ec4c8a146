package main

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
)

const showSlackVariable = "TARN_TEST_SHOW_SLACK"

// This runs after the init of slack_linux.go, and so in the program that it has started.
func init() {
	if os.Getenv(showSlackVariable) != "" {
		fmt.Print(hasTimerSlack())
		os.Exit(0)
	}
}

func TestOnlyNodesGetTimerSlack(t *testing.T) {
	inherited := hasTimerSlack()
	for role, want := range map[string]bool{"broker": true, "compactor": true, "catalog": true, "produce": inherited} {
		node := exec.CommandContext(t.Context(), os.Args[0], role)
		node.Env = append(os.Environ(), showSlackVariable+"=1")
		if got, err := node.Output(); err != nil || string(got) != strconv.FormatBool(want) {
			t.Errorf("%s: slack %s, and %v", role, got, err)
		}
	}
}

// Package test holds the end-to-end tests, which run real processes.
package test

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

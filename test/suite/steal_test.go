package main

import (
	"fmt"
	"math"
	"testing"
)

func TestOnlyWhatTheHostTakesLessensTheCores(t *testing.T) {
	for line, want := range map[string]float64{
		"cpu  %d 0 0 0 0 0 0 0 0 0":     0,
		"cpu  0 0 0 %d 0 0 0 0 0 0":     0,
		"cpu  %d 0 0 0 0 0 0 %[1]d 0 0": 0.5,
	} {
		var g stealGauge
		for ticks := range 100 {
			g.add(fmt.Sprintf(line, ticks))
		}
		if math.Abs(g.share-want) > 0.01 {
			t.Errorf("%q gives a share of %.2f, want %.2f", line, g.share, want)
		}
	}
}

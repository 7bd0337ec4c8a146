package main

import (
	"fmt"
	"os"
	"time"
)

const (
	sampleEvery = time.Second
	// sampleWeight is that of the newest sample in the average.
	sampleWeight = 0.1
)

// A stealGauge tells what share of a virtual machine's cores its host gives to others. Without /proc that is none.
type stealGauge struct {
	stolen, total float64 // in ticks, as of the last sample
	share         float64
}

func (g *stealGauge) sample() {
	if stat, err := os.ReadFile("/proc/stat"); err == nil {
		g.add(string(stat))
	}
}

func (g *stealGauge) add(stat string) {
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen float64
	if _, err := fmt.Sscan(stat, new(string), &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen); err != nil {
		return
	}
	total := user + nice + system + idle + ioWait + irq + softIRQ + stolen
	if total > g.total {
		g.share += sampleWeight * ((stolen-g.stolen)/(total-g.total) - g.share)
	}
	g.stolen = stolen
	g.total = total
}

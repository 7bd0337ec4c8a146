package objstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
)

const (
	// ProbeFolder holds the objects that health probes write. They may be deleted at any time.
	// Those with shared names are all the same zeros, so they may be overwritten too.
	ProbeFolder = "probes/"
	// probeNames spreads probes over the store, so that no part of it gets them all,
	// and no bad part speaks for the node that asks.
	probeNames = 64
	// probeBytes fill many packets, since a path may lose the large ones alone.
	probeBytes = 16 << 10
)

var probeBody [probeBytes]byte

// asProbe marks a call that is made only to see how the store answers. It gets one
// attempt, with no hedge or retry, and is not counted as work.
func asProbe(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, probing)
}

func probeName() string { return fmt.Sprintf("%s%02d", ProbeFolder, rand.N(probeNames)) }

// trialName is for a probe that may be left with other bytes than probeBody, so nobody else may write it.
func trialName() string { return fmt.Sprintf("%strial-%016x", ProbeFolder, rand.Uint64()) }

var probePattern = regexp.MustCompile(`^` + ProbeFolder + `(\d\d|trial-[0-9a-f]{16})$`)

// IsProbe reports whether an object's name is one that probes write.
func IsProbe(name string) bool { return probePattern.MatchString(name) }

// ProbeWrite writes one small object. The caller bounds how often, and for how long.
func ProbeWrite(ctx context.Context, s Store) error {
	return s.Put(asProbe(ctx), probeName(), probeBody[:])
}

// probeRead may return ErrNotFound, which is an answer too.
func probeRead(ctx context.Context, s Store) error {
	_, err := s.Get(asProbe(ctx), probeName(), Whole)
	return err
}

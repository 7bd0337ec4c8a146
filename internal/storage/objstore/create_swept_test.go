package objstore

import (
	"bytes"
	"context"
	"testing"
)

// A sweptOnce loses an object just before the first Create of it, and fails a test at a PUT that changes one.
type sweptOnce struct {
	*Memory
	t     *testing.T
	swept bool
}

func (s *sweptOnce) Put(ctx context.Context, name string, data []byte) error {
	if !IsProbe(name) {
		s.t.Errorf("the sweep would never delete %s", name)
	}
	if IsCreate(ctx) && !s.swept {
		s.swept = true
		if err := s.Delete(ctx, name); err != nil {
			return err
		}
	}
	if old, err := s.Get(ctx, name, Whole); err == nil && !IsCreate(ctx) && !bytes.Equal(old, data) {
		s.t.Errorf("%s is given other bytes", name)
	}
	return s.Memory.Put(ctx, name, data)
}

func TestACheckOfCreateThatMeetsTheSweepLeavesNothingThatProbesWouldChange(t *testing.T) {
	s := &sweptOnce{Memory: NewMemory(), t: t}
	if err := CheckCreate(t.Context(), s); err != nil {
		t.Fatal(err)
	}
	for range 50 * probeNames { // so that each name is written
		if err := ProbeWrite(t.Context(), s); err != nil {
			t.Fatal(err)
		}
	}
}

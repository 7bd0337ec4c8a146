package witness

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/golden"
)

// after returns the claim that follows an entry.
func after(t testing.TB, e *lane.BandEntry) *lane.BandEntry {
	claim, err := e.Claim(7, "log/segment", 1000, nil)
	if err != nil {
		t.Fatal(err)
	}
	return claim
}

func sample(t testing.TB) *Statement {
	log := NewLog()
	first := after(t, lane.Band(3).Opener(nil, 1, 1000))
	log.Claimed(first)
	log.Claimed(after(t, first))
	log.Sending(first)
	log.Committed(first)
	return log.Statement(5, 99)
}

func TestAStatementKeepsItsStoredForm(t *testing.T) {
	s := sample(t)
	golden.Equal(t, "statement.golden", s.Encode())
	decoded, err := Decode(s.Encode())
	if err != nil {
		t.Fatal(err)
	}
	want := []Term{{Band: 3, Era: 7, Opener: 1, Base: 0, Sent: 2}}
	if decoded.Era != 7 || decoded.LogObject != 99 || !reflect.DeepEqual(decoded.Terms, want) || decoded.Committed[0].Position != 2 {
		t.Errorf("%+v", decoded)
	}
}

func TestABandThatWasForgottenDisprovesNoClaimThatWasSent(t *testing.T) {
	log := NewLog()
	sent := after(t, lane.Band(0).Opener(nil, 1, 1000))
	log.Claimed(sent)
	log.Sending(sent)
	for band := range lane.Band(maxBands) {
		log.Committed(after(t, (band+1).Opener(nil, 1, 1000)))
	}
	if len(log.Statement(7, 0).Terms) > 0 {
		t.Fatal("the band is remembered")
	}

	unsent := after(t, sent)
	log.Claimed(unsent)
	term := log.Statement(7, 0).Terms[0]
	if term.Disproves(sent) || !term.Disproves(unsent) {
		t.Errorf("%+v", term)
	}
}

func FuzzDecode(f *testing.F) {
	payload, err := statementFormat.Open(sample(f).Encode())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		s, err := Decode(statementFormat.Seal(payload))
		if err != nil {
			return
		}
		if again, err := Decode(s.Encode()); err != nil || !bytes.Equal(again.Encode(), s.Encode()) {
			t.Errorf("%+v comes back as %+v: %v", s, again, err)
		}
	})
}

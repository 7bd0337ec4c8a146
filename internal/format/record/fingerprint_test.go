package record

import "testing"

// Fingerprints are stored, so a change here would refuse true retries after an upgrade.
func TestFingerprintsHaveNotChanged(t *testing.T) {
	builder := NewBuilder(nil, 0)
	builder.Add(&Record{Timestamp: 7, Key: []byte("key"), Value: []byte("a")})
	builder.Add(&Record{Timestamp: 9})
	b, err := Parse(builder.Finish(), 1<<10)
	if err != nil {
		t.Fatal(err)
	}
	got := [3]Fingerprint{b.Digest.Fingerprint(), b.ContentDigest().Fingerprint(), Digest(0).Fingerprint()}
	if want := [3]Fingerprint{49594, 6252, 1}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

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
	got := [4]Fingerprint{b.Digest.Fingerprint(0), b.ContentDigest().Fingerprint(0), Digest(0).Fingerprint(0), b.Digest.Fingerprint(AuthorOf("bob"))}
	if want := [4]Fingerprint{3250251943, 409743075, 1, 3472052290}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

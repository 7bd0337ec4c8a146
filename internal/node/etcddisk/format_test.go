package etcddisk

import (
	"testing"

	"github.com/tarnhq/tarn/test/golden"
)

func TestDigestFormat(t *testing.T) {
	want := Digest{Totals: Totals{Records: 3, sum: 1 << 33, Revision: 90, Scheduled: 70, finished: 50}, Applied: 120, members: "a, b, c"}
	golden.Equal(t, "digest.v1", want.Encode())
	if got, err := DecodeDigest(golden.File(t, "digest.v1", want.Encode())); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBookmarkFormat(t *testing.T) {
	want := Bookmark{At: Position{Term: 3, Index: 120}, State: State{Revision: 90, others: 1 << 33}}
	golden.Equal(t, "bookmark.v1", want.encode())
	if got, err := decodeBookmark(golden.File(t, "bookmark.v1", want.encode())); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzStoredBytes(f *testing.F) {
	f.Add(Digest{members: "a"}.Encode())
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = DecodeDigest(digestFormat.Seal(data))
		_, _ = decodeBookmark(bookmarkFormat.Seal(data))
		_ = new(record).parseFields(data)
		walk := treeWalk{visit: func(_, _ []byte) error { return nil }}
		_ = walk.page(data, 0, nil)
	})
}

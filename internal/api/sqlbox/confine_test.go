package sqlbox

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
)

func TestASparseCopyCountsOnlyForWhatWasFetched(t *testing.T) {
	const size, fetched = 600 << 20, 1 << 20
	file, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, fetched)
	rand.Read(data)
	if _, err := file.WriteAt(data, size-fetched); err != nil {
		t.Fatal(err)
	}
	info, err := file.Stat()
	if err != nil {
		t.Fatal(err)
	}
	if used := diskUse(info); used > size/10 {
		t.Errorf("%d bytes count as %d", fetched, used)
	}
}

package fold

import (
	"bufio"
	"fmt"
	"io"
	"os"
"runtime/debug"
"runtime"
	"strconv"
	"testing"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/node/heap"
)

func TestRing(t *testing.T) {
	heap.UseHugePages(3 << 30)
	in := bufio.NewReader(os.Stdin)
	turn := func() { fmt.Println("turn"); in.ReadString('\n') }
	topic, _ := strconv.Atoi(os.Getenv("TOPIC"))
	passes, _ := strconv.Atoi(os.Getenv("PASSES"))
	s := ringSample(t, topic)
	w := newWriter(t, s.layout)
	var foldNs, mergeNs, foldB, mergeB int64
	one := s
	one.folds = s.folds[:2]
	one.fold(t, w)
	runtime.GC()
	debug.SetGCPercent(-1)
	var ms runtime.MemStats
	runtime.ReadMemStats(&ms)
	debug.SetMemoryLimit(int64(ms.HeapAlloc)+420<<20)
	warm = make([]byte, 300<<20)
	for i := 0; i < len(warm); i += 4096 { warm[i] = 1 }
	warm = nil
	runtime.GC()
	turn()
	for range passes {
		var files [][]byte
		runtime.GC()
		foldB = 0
		for i := range s.folds {
			one.folds = s.folds[i : i+1]
			start := cpuTime(t)
			f, size, _ := one.fold(t, w)
			foldNs += cpuTime(t) - start
			files, foldB = append(files, f...), foldB+size
			if i%(len(s.folds)/44+1) == 0 { turn() }
		}
		start := cpuTime(t)
		var footers []*tablefile.Footer
		for _, data := range files {
			f, err := tablefile.Open(data)
			check(t, err)
			footers = append(footers, f)
		}
		m, err := tablefile.PlanMerge(s.layout, footers)
		check(t, err)
		info, err := m.Run(io.Discard, tablefile.Options{}, func(r tablefile.Read) ([]byte, error) { if r.File == 0 { fmt.Println("both"); in.ReadString(10) }; return r.Of(files[r.File]), nil })
		check(t, err)
		mergeNs += cpuTime(t) - start
		mergeB = info.Size
		fmt.Println("sync"); in.ReadString('\n')
	}
	n := float64(s.events)
	fmt.Printf("done %s %.0f %.0f %.1f %.1f\n", s.name, float64(foldNs)/n/float64(passes), float64(mergeNs)/n/float64(passes), float64(foldB)/n, float64(mergeB)/n)
}
var warm []byte

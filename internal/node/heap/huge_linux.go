//go:build !race

package heap

import (
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/tarnhq/tarn/internal/base/headroom"
)

// UseHugePages asks the kernel to back the heap's next bytes with 2 MiB pages.
// Nearly every event belongs to another partition than the last, so with small
// pages most touch an address that the TLB lacks, and in a virtual machine that
// is the dearest kind of miss. Memory is still taken only when it is used.
//
// The runtime has no such setting. But it never unmaps its heap and always fills
// the lowest free addresses, so advice given for one large, untouched object
// holds for all that later takes its place.
func UseHugePages(bytes int64) {
	// The runtime would crash where the kernel refuses this much address space.
	probe, err := syscall.Mmap(-1, 0, int(bytes), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil || syscall.Munmap(probe) != nil {
		return
	}
	_ = syscall.Madvise(headroom.Untouched(bytes), syscall.MADV_HUGEPAGE) // a kernel without them is only slower
	debug.FreeOSMemory()
}

// AllowGarbage lets this many more bytes gather between two collections, until
// stop is called. A process that keeps little would otherwise collect many times a
// second, and a higher growth rate would be too much for one that keeps a lot.
// The collector counts an untouched object, which takes no memory.
func AllowGarbage(bytes int64) (stop func()) {
	ballast := headroom.Untouched(bytes)
	return func() { runtime.KeepAlive(ballast) }
}

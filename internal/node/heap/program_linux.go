//go:build !race

package heap

import (
	"context"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// MapProgramOnHugePages asks the kernel to back the program's code and constants with 2 MiB pages.
// A node wakes thousands of times a second, and each time runs a little of very many functions, whose
// addresses the TLB has forgotten. See journal/write-path-cpu.md.
//
// All of the program is then resident, which is about 30 MiB more, but all nodes of a machine share it. The first to ask
// may wait for the disk. It takes Linux 6.1 and a file system that has such pages, and a refusal costs only the saving.
func MapProgramOnHugePages(ctx context.Context) {
	for _, m := range programMappings() {
		first := (m.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1)
		// One call for each page, so that a busy one does not cost the rest, and none keeps the address space locked for long.
		for page := first; page+hugePageBytes <= m.EndAddr && ctx.Err() == nil; page += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}

// programMappings returns the parts of the program's file that never change, or nothing if it cannot tell.
func programMappings() (found []*procfs.ProcMap) {
	program, err := os.Executable()
	if err != nil {
		return nil
	}
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	all, _ := self.ProcMaps()
	for _, m := range all {
		if m.Pathname == program && !m.Perms.Write {
			found = append(found, m)
		}
	}
	return found
}

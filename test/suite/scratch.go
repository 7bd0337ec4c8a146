package main

import (
	"os"
	"syscall"
)

const (
	memoryFolder = "/dev/shm"
	// roomInMemory is several times what all the clusters that run at once keep.
	roomInMemory = 32 << 30
)

// makeScratch returns a folder for the tests' temporary files. It is in memory if there is room,
// since dozens of clusters that sync to one disk stall each other, and no test cuts the power.
func makeScratch() (string, error) {
	parent := ""
	var fs syscall.Statfs_t
	if err := syscall.Statfs(memoryFolder, &fs); err == nil {
		const noExec = 8 // ST_NOEXEC: some tests run programs from their folders
		hasRoom := freeBytes(&fs) >= roomInMemory
		if hasRoom && fs.Flags&noExec == 0 {
			parent = memoryFolder
		}
	}
	dir, err := os.MkdirTemp(parent, "tarn")
	if err != nil {
		return "", err
	}
	// Some tests run programs as another user.
	return dir, os.Chmod(dir, os.ModeSticky|0o777)
}

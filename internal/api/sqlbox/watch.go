package sqlbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// These bound how far a query gets past its disk and its memory: by what it can fill in this time.
	watchDiskEvery   = 20 * time.Millisecond
	watchMemoryEvery = 10 * time.Millisecond
	// minFileBytes is what any file or folder is taken to cost.
	minFileBytes = 4 << 10
	// spareThreads is twice what a query has when all its fetches wait for the disk.
	spareThreads = 256
)

// repeat calls check at every tick, until ctx ends.
func repeat(ctx context.Context, every time.Duration, check func()) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			check()
		}
	}
}

// watchProcess calls stop if a process ever has too much memory, or too many threads. It returns when
// ctx ends. DuckDB's own limit covers its operators, but not, for one, the strings that a function builds.
func watchProcess(ctx context.Context, pid int, memoryBytes int64, stop context.CancelCauseFunc) {
	threads := threadLimit()
	repeat(ctx, watchMemoryEvery, func() {
		if err := checkProcess(pid, memoryBytes, threads); err != nil {
			stop(err)
		}
	})
}

// threadLimit allows for those that DuckDB and Go start for each core. DuckDB may count
// the machine's, of which this process may be given only a few.
func threadLimit() int {
	cores, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*")
	return spareThreads + 2*max(runtime.NumCPU(), len(cores))
}

func checkProcess(pid int, memoryBytes int64, threads int) error {
	p := inspect(pid)
	switch {
	case p.threads > threads:
		return fmt.Errorf("the query needs more than %d threads", threads)
	case p.residentBytes > memoryBytes:
		return fmt.Errorf("the query needs more than %s of memory", humanize.IBytes(uint64(memoryBytes)))
	}
	return nil
}

// A process is what /proc says of one. It is zero for one that has ended.
type process struct {
	threads       int
	residentBytes int64
	folder        string // of a thread that runs
}

// inspect asks a thread that runs. The first may have ended alone, and /proc then
// shows the process without memory or descriptors.
func inspect(pid int) process {
	tasks := fmt.Sprintf("/proc/%d/task", pid)
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		folder := filepath.Join(tasks, thread.Name())
		var mapped, resident int64
		figures, _ := os.ReadFile(filepath.Join(folder, "statm"))
		if _, _ = fmt.Sscan(string(figures), &mapped, &resident); mapped > 0 {
			return process{threads: len(threads), residentBytes: resident * int64(os.Getpagesize()), folder: folder}
		}
	}
	return process{}
}

// diskUse leaves out a file's holes. A local copy is as long as its table file, however little of it was fetched.
func diskUse(info fs.FileInfo) int64 {
	const blockBytes = 512
	bytes := info.Size()
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		bytes = stat.Blocks * blockBytes
	}
	return max(bytes, minFileBytes)
}

// watchDisk calls stop if a process ever holds more than limit in dir. It returns when ctx ends.
func watchDisk(ctx context.Context, pid int, dir string, limit int64, stop context.CancelCauseFunc) {
	repeat(ctx, watchDiskEvery, func() {
		if err := checkDisk(pid, dir, limit); err != nil {
			stop(err)
		}
	})
}

var errHiddenFiles = errors.New("the query has made files that cannot be measured")

func checkDisk(pid int, dir string, limit int64) error {
	used := removedBytes(pid)
	return filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		// A relative path can be short enough for the query, and too long with dir before it.
		case errors.Is(err, syscall.ENAMETOOLONG), errors.Is(err, fs.ErrPermission):
			return errHiddenFiles
		case err != nil:
			return nil // it has just been removed
		}
		if used += diskUse(info); used > limit {
			return fmt.Errorf("the query needs more than %s of disk", humanize.IBytes(uint64(limit)))
		}
		return nil
	})
}

// removedBytes is the disk that a process holds in open files that no longer have a name.
func removedBytes(pid int) (bytes int64) {
	p := inspect(pid)
	if p.folder == "" {
		return 0
	}
	descriptors := filepath.Join(p.folder, "fd")
	entries, _ := os.ReadDir(descriptors) // it may have just ended
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(descriptors, entry.Name()))
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink == 0 {
			bytes += diskUse(info)
		}
	}
	return bytes
}

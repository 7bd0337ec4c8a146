//go:build amd64 || arm64

package sqlbox

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// freeCalls are the system calls that a confined process may make with any arguments. It is a
// list of what is allowed, so that it also binds root, and calls that later kernels add.
var freeCalls = []uint32{
	// Memory.
	unix.SYS_BRK, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE,
	// Threads, its own signals, and time.
	unix.SYS_FUTEX, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ, unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_GETCPU,
	unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_EXIT, unix.SYS_EXIT_GROUP, unix.SYS_RESTART_SYSCALL,
	unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK,
	unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_GETRANDOM,
	// Descriptors that it has.
	unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_READV, unix.SYS_WRITEV, unix.SYS_LSEEK,
	unix.SYS_CLOSE, unix.SYS_FSTAT, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FTRUNCATE, unix.SYS_FLOCK,
	unix.SYS_GETDENTS64, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT,
	// Paths. Landlock judges all but the last, which tell whether a name exists, and its size: see changeRoot.
	unix.SYS_OPENAT, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT,
	unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_READLINKAT, unix.SYS_STATFS, unix.SYS_GETCWD,
}

// A narrowCall is allowed if the bits of mask in one of its arguments are one of values.
type narrowCall struct {
	number, argument, mask uint32
	values                 []uint32
}

func narrowCalls() []narrowCall {
	const all = ^uint32(0)
	self := []uint32{uint32(os.Getpid())}
	const thread = unix.CLONE_THREAD | unix.CLONE_FILES
	return []narrowCall{
		// No process, and no thread with descriptors of its own, which removedBytes would not see.
		{unix.SYS_CLONE, 0, thread, []uint32{thread}},
		// Plain memory only. A mapping keeps a removed file on the disk, and shared memory
		// stays when it is no longer resident. The server could measure neither.
		{unix.SYS_MMAP, 3, unix.MAP_TYPE | unix.MAP_ANONYMOUS, []uint32{unix.MAP_PRIVATE | unix.MAP_ANONYMOUS}},
		{unix.SYS_KILL, 0, all, self},
		{unix.SYS_TGKILL, 0, all, self},
		// Not F_SETOWN, which would send signals.
		{unix.SYS_FCNTL, 1, all, []uint32{unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_GETLK, unix.F_SETLK}},
		// What a prompt needs. Not TIOCSTI, which would type into the user's shell.
		{unix.SYS_IOCTL, 1, all, []uint32{unix.TCGETS, unix.TCSETS, unix.TIOCGWINSZ}},
	}
}

// callFilter returns the seccomp program. It answers other calls with ENOSYS, on which
// libraries fall back to older ones: from clone3, whose flags it could not read, to clone.
func callFilter() []unix.SockFilter {
	// Offsets in the kernel's seccomp_data. Both architectures have an argument's low half first.
	const numberAt, architectureAt, argumentsAt, argumentBytes = 0, 4, 16, 8
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	skipUnless := func(value uint32, instructions int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(instructions)}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	refuse := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}

	checks := []unix.SockFilter{load(numberAt)}
	for _, number := range slices.Concat(freeCalls, olderCalls) {
		checks = append(checks, skipUnless(number, 1), allow)
	}
	for _, call := range narrowCalls() {
		check := []unix.SockFilter{
			load(argumentsAt + call.argument*argumentBytes),
			{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: call.mask},
		}
		for _, value := range call.values {
			check = append(check, skipUnless(value, 1), allow)
		}
		check = append(check, refuse)
		checks = append(checks, skipUnless(call.number, len(check)))
		checks = append(checks, check...)
	}

	// Under another calling convention, the numbers would mean other calls.
	ifNative := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: architecture, Jt: 1}
	return slices.Concat([]unix.SockFilter{load(architectureAt), ifNative, refuse}, checks, []unix.SockFilter{refuse})
}

func hasSeccomp() bool {
	action := uint32(unix.SECCOMP_RET_ERRNO)
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_GET_ACTION_AVAIL, 0, uintptr(unsafe.Pointer(&action)))
	return errno == 0
}

// filterCalls puts callFilter on all threads.
func filterCalls() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	filter := callFilter()
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	straggler, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	if straggler != 0 {
		return errors.New("a thread has a filter of its own")
	}
	return nil
}

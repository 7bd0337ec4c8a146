package column

// A walk by rows moves through hundreds of arrays at once. That is more than the processor follows,
// and a page group is larger than its cache, so the walk would wait for each line of memory in turn.
// A loop that only touches the lines of the next rows waits for them all together. See journal/fold-cpu.md.

import "unsafe"

const (
	lineBytes = 64
	// maxPrefetchBytes is enough of one array. The processor does follow a walk that moves through more.
	maxPrefetchBytes = 4 << 10
)

// Prefetch brings some share of v's values into the processor's cache, from the given one on.
func (v *Vector) Prefetch(first int, share float64) {
	if !v.Leaf.HoldsBytes {
		v.touched += touch(v.Numbers, first, share)
	} else if first < len(v.Offsets) {
		v.touched += touch(v.Offsets, first, share) + touch(v.Bytes, int(v.Offsets[first]), share)
	}
}

// PrefetchRoom does the same for the memory that v will fill if it grows by some share.
func (v *Vector) PrefetchRoom(share float64) {
	v.touched += touch(v.Def, len(v.Def), share) + touch(v.Rep, len(v.Rep), share)
	v.Prefetch(v.Values(), share)
}

// touch reads each line from s[first] on, for some share of the length of s. That may go on into its capacity.
func touch[T uint8 | uint32 | int64](s []T, first int, share float64) (sum uint8) {
	if len(s) <= 1 {
		return 0
	}
	size := int(unsafe.Sizeof(s[0]))
	count, perLine := min(int(float64(len(s))*share), maxPrefetchBytes/size), lineBytes/size
	s = s[:min(first+count+perLine, cap(s))]
	for i := first; i < len(s); i += perLine {
		sum += uint8(s[i])
	}
	return sum
}

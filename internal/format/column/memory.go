package column

import (
	"bytes"
	"unsafe"
)

// SameValues reports whether v and other have the same values, in the same order.
func (v *Vector) SameValues(other *Vector) bool {
	return bytes.Equal(memoryOf(v.Numbers), memoryOf(other.Numbers)) &&
		bytes.Equal(memoryOf(v.Offsets), memoryOf(other.Offsets)) &&
		bytes.Equal(v.Bytes, other.Bytes)
}

// memoryOf lets the routines for bytes, which take many at once, work on numbers. The order
// of the bytes is the machine's, so nothing that is stored may depend on it.
func memoryOf[T uint32 | int64](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(T(0))))
}

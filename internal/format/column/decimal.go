package column

// TrimSign returns the shortest form of a big-endian two's complement number.
func TrimSign(b []byte) []byte {
	for len(b) > 1 && b[0] == signOf(b[1]) {
		b = b[1:]
	}
	return b
}

// ExtendSign appends the two's complement number b, padded to size bytes.
func ExtendSign(dst, b []byte, size int) []byte {
	for range size - len(b) {
		dst = append(dst, signOf(b[0]))
	}
	return append(dst, b...)
}

func signOf(b byte) byte { return byte(int8(b) >> 7) }

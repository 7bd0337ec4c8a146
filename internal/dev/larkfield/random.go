package larkfield

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// rng is SplitMix64. It costs about a nanosecond a draw, and any number seeds
// it, so the lasting traits of a driver or a visit can be drawn from its key.
type rng uint64

const golden = 0x9e3779b97f4a7c15

func mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r *rng) next() uint64 {
	*r += golden
	return mix(uint64(*r))
}

// below draws evenly from [0, n).
func (r *rng) below(n int) int {
	hi, _ := bits.Mul64(r.next(), uint64(n))
	return int(hi)
}

// skewed draws from [0, n) and favours the low end.
func (r *rng) skewed(n int) int {
	x := r.next()
	return int((x >> 32) * (x & math.MaxUint32) >> 32 * uint64(n) >> 32)
}

func (r *rng) percent(p int) bool { return r.below(100) < p }

func (r *rng) unit() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *rng) pick(from []word) *word { return &from[r.skewed(len(from))] }

// zipf draws ranks from a power law by inverting its continuous form, which
// needs no table however many keys there are.
type zipf struct{ span, inversePower float64 }

// newZipf finds the law over n ranks that gives the first one hotShare of all draws.
func newZipf(n int, hotShare float64) zipf {
	low, high := 1e-6, 1.0 // one minus the exponent
	span := func(power float64) float64 { return math.Pow(float64(n+1), power) - 1 }
	for range 40 {
		power := (low + high) / 2
		if (math.Pow(2, power)-1)/span(power) > hotShare {
			low = power
		} else {
			high = power
		}
	}
	return zipf{span: span(low), inversePower: 1 / low}
}

func (z zipf) rank(r *rng) uint64 {
	return uint64(math.Exp(math.Log(1+r.unit()*z.span) * z.inversePower))
}

// Partition is where Kafka's default partitioner (murmur2) puts a key.
func Partition(key []byte, partitions int) int32 {
	const m = 0x5bd1e995
	h := 0x9747b28c ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		k := binary.LittleEndian.Uint32(key) * m
		h = h*m ^ (k^k>>24)*m
	}
	for i, b := range key {
		h ^= uint32(b) << (8 * i)
	}
	if len(key) > 0 {
		h *= m
	}
	h = (h ^ h>>13) * m
	return int32((h ^ h>>15) & math.MaxInt32 % uint32(partitions))
}

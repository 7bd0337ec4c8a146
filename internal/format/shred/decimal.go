package shred

import (
	"math/big"

	"github.com/tarnhq/tarn/internal/format/column"
)

// bigPowersOfTen goes up to the most digits that a decimal can have. Nothing may change them.
var bigPowersOfTen = func() (powers [column.MaxPrecision + 1]*big.Int) {
	for i := range powers {
		powers[i] = new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(i)), nil)
	}
	return powers
}()

// convertsDecimal is converts for two types of which one at least is a decimal. An integer that
// becomes a decimal with a fraction may well have counted cents, so those two stay apart.
func convertsDecimal(to, from *column.Column) bool {
	isWhole := func(c *column.Column) bool {
		return c.Kind == column.Int || c.Kind == column.Long || c.Kind == column.Decimal && c.Scale == 0
	}
	return to.Kind == from.Kind || isWhole(to) && isWhole(from)
}

// narrowsDecimal is narrows for such types.
func narrowsDecimal(to, from *column.Column) bool {
	holds, _ := WholeDigits(to)
	_, needs := WholeDigits(from)
	return holds < needs || to.Scale < from.Scale
}

// WholeDigits returns with how many digits before the point a type has every number, and with how many it has any.
func WholeDigits(c *column.Column) (every, some int) {
	switch c.Kind {
	case column.Int:
		return 9, 10
	case column.Long:
		return 18, 19
	}
	digits := c.Precision - c.Scale
	return digits, digits
}

// addConvertedDecimal is addConverted for such types. It rounds nothing.
func addConvertedDecimal(to *column.Vector, rep uint8, from *column.Vector, value int) (fits bool) {
	n := unscaledAt(from, value)
	if shift := to.Leaf.Scale - from.Leaf.Scale; shift > 0 {
		n.Mul(n, bigPowersOfTen[shift])
	} else if shift < 0 {
		if _, rest := n.QuoRem(n, bigPowersOfTen[-shift], new(big.Int)); rest.Sign() != 0 {
			return false
		}
	}
	return addUnscaled(to, rep, n)
}

// addUnscaled adds an integer, or the digits of a decimal, if they fit. It consumes n.
func addUnscaled(to *column.Vector, rep uint8, n *big.Int) (fits bool) {
	switch to.Leaf.Kind {
	case column.Decimal:
		fits = n.CmpAbs(bigPowersOfTen[to.Leaf.Precision]) < 0
	case column.Long:
		fits = n.IsInt64()
	default:
		fits = n.IsInt64() && n.Int64() == int64(int32(n.Int64()))
	}
	switch width := to.Leaf.Width; {
	case !fits:
	case width == 0:
		to.AddNumber(rep, n.Int64())
	default:
		if n.Sign() < 0 {
			n.Add(n, modulusOf(width))
		}
		to.AddBytes(rep, n.FillBytes(make([]byte, width)))
	}
	return fits
}

// unscaledAt returns an integer, or the digits of a decimal.
func unscaledAt(v *column.Vector, value int) *big.Int {
	if !v.Leaf.HoldsBytes {
		return big.NewInt(v.Numbers[value])
	}
	return signedInteger(v.At(value))
}

// modulusOf returns what two's complement adds to a negative number of so many bytes.
func modulusOf(width int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(8*width)) }

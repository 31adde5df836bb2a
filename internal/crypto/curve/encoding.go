package curve

import (
	"encoding/binary"
	"slices"
)

// smallOrderYCoordinates lists the y of the eight points of order 1, 2, 4 or 8, as little-endian
// 64-bit words. The first two, 1 and −1, are those with x = 0.
var smallOrderYCoordinates = [...][4]uint64{
	{1, 0, 0, 0},
	{0xffffffffffffffec, 0xffffffffffffffff, 0xffffffffffffffff, 0x7fffffffffffffff},
	{0, 0, 0, 0},
	{0xb027b2c28f95e826, 0xf098eff289f4c345, 0x3933c6d305acdfd5, 0x05fc536d880238b1},
	{0x4fd84d3d706a17c7, 0x0f67100d760b3cba, 0xc6cc392cfa53202a, 0x7a03ac9277fdc74e},
}

// VarTimeIsCanonicalEncoding reports whether Encode can return encoding, given that it is on the
// curve. VarTimeDecode checks that.
func VarTimeIsCanonicalEncoding(encoding *[32]byte) bool {
	y, isNegative := splitEncoding(encoding)
	isUnreduced := y[3] == 1<<63-1 && y[2]&y[1] == 1<<64-1 && y[0] >= 1<<64-19
	isNegativeZero := isNegative && (y == smallOrderYCoordinates[0] || y == smallOrderYCoordinates[1])
	return !isUnreduced && !isNegativeZero
}

// VarTimeIsStrictEncoding is like VarTimeIsCanonicalEncoding, but also rejects the points of small
// order.
func VarTimeIsStrictEncoding(encoding *[32]byte) bool {
	y, _ := splitEncoding(encoding)
	return VarTimeIsCanonicalEncoding(encoding) && !slices.Contains(smallOrderYCoordinates[:], y)
}

// VarTimeIsIdentity reports whether point is the identity, which is the only point with y = 1.
func VarTimeIsIdentity(point *Point) bool {
	_, y, z, _ := point.ExtendedCoordinates()
	return y.Equal(z) == 1
}

func splitEncoding(encoding *[32]byte) (y [4]uint64, isNegative bool) {
	y = loadWords(encoding)
	y[3] &^= 1 << 63
	return y, encoding[31]>>7 == 1
}

func loadWords(encoding *[32]byte) [4]uint64 {
	return [4]uint64{
		binary.LittleEndian.Uint64(encoding[0:]),
		binary.LittleEndian.Uint64(encoding[8:]),
		binary.LittleEndian.Uint64(encoding[16:]),
		binary.LittleEndian.Uint64(encoding[24:]),
	}
}

package curve

import "encoding/binary"

// smallOrderYCoordinates lists the y of the eight points of order 1, 2, 4 or 8, as little-endian
// 64-bit words.
var smallOrderYCoordinates = [...][4]uint64{
	{1, 0, 0, 0},
	{0xffffffffffffffec, 0xffffffffffffffff, 0xffffffffffffffff, 0x7fffffffffffffff},
	{0, 0, 0, 0},
	{0xb027b2c28f95e826, 0xf098eff289f4c345, 0x3933c6d305acdfd5, 0x05fc536d880238b1},
	{0x4fd84d3d706a17c7, 0x0f67100d760b3cba, 0xc6cc392cfa53202a, 0x7a03ac9277fdc74e},
}

// VarTimeIsStrictEncoding reports whether encoding is neither non-canonical nor the encoding of a
// point of small order. It does not check that the point is on the curve; VarTimeDecode does.
func VarTimeIsStrictEncoding(encoding *[32]byte) bool {
	y := loadWords(encoding)
	y[3] &^= 1 << 63
	// An encoding with x = 0 and the sign bit set is non-canonical too, but has order 1 or 2.
	if y[3] == 1<<63-1 && y[2]&y[1] == 1<<64-1 && y[0] >= 1<<64-19 {
		return false
	}
	for i := range smallOrderYCoordinates {
		if y == smallOrderYCoordinates[i] {
			return false
		}
	}
	return true
}

func loadWords(encoding *[32]byte) [4]uint64 {
	return [4]uint64{
		binary.LittleEndian.Uint64(encoding[0:]),
		binary.LittleEndian.Uint64(encoding[8:]),
		binary.LittleEndian.Uint64(encoding[16:]),
		binary.LittleEndian.Uint64(encoding[24:]),
	}
}

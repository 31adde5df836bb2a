package hugepage

import (
	"bytes"
	"testing"
)

func TestConvertKeepsTheHeapsContents(t *testing.T) {
	const size = 8 << 20
	region := ReserveRegion(pieceSize)
	// The region is the lowest free address space of this size, so the allocation reuses it.
	data := bytes.Repeat([]byte{7}, size)
	for offset := int64(0); offset < 2*size; {
		offset = region.Convert(offset)
	}
	if count := bytes.Count(data, []byte{7}); count != size {
		t.Errorf("%d bytes kept their value, expected %d", count, size)
	}
}

package hugepage

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"
)

func TestConvertKeepsTheHeapsContents(t *testing.T) {
	const size = 96 << 20 // more than one arena of the runtime
	data := bytes.Repeat([]byte{7}, size)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	start := int64(uintptr(unsafe.Pointer(&data[0])) - heapStart)
	if mappedSize := int64(statistics.Sys); start < 0 || start+size > mappedSize {
		t.Fatalf("an allocation of %d bytes has the offset %d, expected it within the %d mapped bytes", size, start, mappedSize)
	}
	for offset := int64(0); offset < start+4*Size; offset += Size {
		ConvertHeap(offset)
	}
	if count := bytes.Count(data, []byte{7}); count != size {
		t.Errorf("%d bytes kept their value, expected %d", count, size)
	}
}

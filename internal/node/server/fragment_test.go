package server

import "testing"

func openForward(table *forwardTable) *forward {
	f := new(forward)
	table.open(f)
	return f
}

func TestFragmentsOfTwoRepliesAreNotMixed(t *testing.T) {
	var table forwardTable
	table.initialize()
	f, data := openForward(&table), make([]byte, fragmentSize)
	table.addFragment(1, f.id, fragment{transferID: 1, data: data})
	table.addFragment(1, f.id, fragment{transferID: 2, data: data})
	for _, test := range []struct {
		transferID, offset uint64
		chunkCount         int
	}{{1, fragmentSize, 0}, {2, 2 * fragmentSize, 0}, {2, fragmentSize, 2}} {
		if chunks := table.addFragment(1, f.id, fragment{test.transferID, test.offset, true, data}); len(chunks) != test.chunkCount {
			t.Errorf("%+v: got %d chunks", test, len(chunks))
		}
	}
}

func TestPartialRepliesOfAPeerAreBounded(t *testing.T) {
	var table forwardTable
	table.initialize()
	calls, data := []*forward{openForward(&table), openForward(&table)}, make([]byte, fragmentSize)
	for offset := uint64(0); offset < memoryWindow; offset += fragmentSize {
		for _, f := range calls {
			if table.addFragment(1, f.id, fragment{offset: offset, data: data}); table.fragmentBytes[1] > memoryWindow {
				t.Fatalf("the peer's fragments have %d bytes, expected at most %d", table.fragmentBytes[1], memoryWindow)
			}
		}
	}
	for _, f := range calls {
		table.close(f)
	}
	if size := table.fragmentBytes[1]; size != 0 {
		t.Errorf("%d bytes are charged after the calls have ended, expected 0", size)
	}
}

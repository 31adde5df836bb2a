package audit

import (
	"bytes"
	"slices"
	"testing"
)

func TestVerifyReadsTheLineOfARecordAbove64MiB(t *testing.T) {
	f := newFixture(t)
	f.lines[firstRecordLine] = slices.Concat(bytes.Repeat([]byte{' '}, 90<<20), f.lines[firstRecordLine])
	if _, err := f.verify(f.lines); err != nil {
		t.Error(err)
	}
}

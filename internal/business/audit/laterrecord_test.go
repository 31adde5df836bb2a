package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestRecordOfALaterReleaseIsNotCalledInvalid(t *testing.T) {
	f := newFixture(t)
	laterRecord := (&record.Event{Payment: new(record.Payment)}).Encode()
	laterRecord[0] = 0x7f // The version.
	path := filepath.Join(t.TempDir(), "history.jsonl")
	must(0, os.WriteFile(path, bytes.Join(f.signExport([][]byte{laterRecord}), []byte("\n")), 0o600))
	if _, err := VerifyFile(f.manifest, path, nil); err == nil || !strings.Contains(err.Error(), "later release") || strings.Contains(err.Error(), "is not valid") {
		t.Errorf("got error %v, expected one that names a later release", err)
	}
}

func TestFileErrorDoesNotMakeAnExportInvalid(t *testing.T) {
	if _, err := VerifyFile(newFixture(t).manifest, t.TempDir(), nil); !errors.Is(err, syscall.EISDIR) || strings.Contains(err.Error(), "is not valid") {
		t.Errorf("got error %v, expected only %v", err, syscall.EISDIR)
	}
}

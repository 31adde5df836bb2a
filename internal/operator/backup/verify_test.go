package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestVerificationSkipsOnlyFilesOfAVerifiedBackup(t *testing.T) {
	copier := &treeCopier{previous: t.TempDir(), copiedNames: []string{"new"}}
	for i := range 100 {
		copier.sharedFiles = append(copier.sharedFiles, sharedFile{fmt.Sprint(i), sampleSize / 8})
	}
	if selection := selectFiles(Options{}, copier); selection != nil {
		t.Errorf("after an unverified backup the selection is %v, expected all files", selection)
	}
	if err := os.WriteFile(filepath.Join(copier.previous, verifiedMarkerName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if selection := selectFiles(Options{IsFull: true}, copier); selection != nil {
		t.Errorf("with IsFull the selection is %v, expected all files", selection)
	}
	if selection := selectFiles(Options{}, copier); !selection["new"] || len(selection) != 1+8 {
		t.Errorf("the selection is %v, expected the new file and 8 others", selection)
	}
}

package storefs

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Pass is one verification of many files. Unless ResumePass has made it, it skips nothing.
type Pass struct {
	Pace ReadPacer
	// isVerified holds the lines of the progress file, and progress appends to that file.
	isVerified map[string]bool
	progress   io.Writer
}

// VerifyOnce calls verify, unless that has succeeded for name before the pass was interrupted.
func (p Pass) VerifyOnce(name string, verify func() error) error {
	line := name + "\n"
	if p.isVerified[line] {
		return nil
	}
	err := verify()
	if err == nil && p.progress != nil {
		_, _ = io.WriteString(p.progress, line) // A lost line only repeats a verification.
	}
	return err
}

// ResumePass calls run with a pass that records its progress in the file at path. The file stays only if run
// returns context.Canceled, or the process ends first.
func ResumePass(fileSystem vfs.FS, path string, pace ReadPacer, run func(Pass) error) error {
	recorded, _ := ReadFile(fileSystem, path) // Without it, the pass skips nothing.
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	pass := Pass{pace, map[string]bool{}, io.NewOffsetWriter(file, int64(len(recorded)))}
	for line := range strings.Lines(string(recorded)) {
		pass.isVerified[line] = true
	}
	if err = errors.Join(run(pass), file.Close()); errors.Is(err, context.Canceled) {
		return err
	}
	return errors.Join(err, fileSystem.Remove(path))
}

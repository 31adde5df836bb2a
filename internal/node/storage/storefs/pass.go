package storefs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failureMark starts a line of a progress file that cancels the earlier line with the same name.
const failureMark = "\t"

// Progress holds the names that have been verified since its last Reset. A file has them too until a pass has reached its end,
// so that a restart continues that pass. It is safe for concurrent use.
type Progress struct {
	fileSystem vfs.FS
	path       string

	mutex      sync.Mutex
	isVerified map[string]bool
	// hasFile says that the file describes an unfinished pass, in fileSize bytes.
	hasFile  bool
	fileSize int64
}

// LoadProgress returns the progress in the file at path, which may be missing.
func LoadProgress(fileSystem vfs.FS, path string) *Progress {
	recorded, err := ReadFile(fileSystem, path) // Without it, a pass skips nothing.
	p := &Progress{fileSystem: fileSystem, path: path, isVerified: map[string]bool{}, hasFile: err == nil, fileSize: int64(len(recorded))}
	for line := range strings.Lines(string(recorded)) {
		name, hasFailed := strings.CutPrefix(strings.TrimSuffix(line, "\n"), failureMark)
		p.isVerified[name] = !hasFailed
	}
	return p
}

// Reset makes the next pass skip nothing. No call of ResumePass may be running or interrupted.
func (p *Progress) Reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.isVerified)
}

// ResumePass calls run with a pass that skips the verified names. The file stays only if run returns context.Canceled, or the
// process ends first.
func (p *Progress) ResumePass(pace ReadPacer, run func(Pass) error) error {
	p.mutex.Lock()
	p.hasFile = true
	p.mutex.Unlock()
	err := run(Pass{Pace: pace, progress: p, skipsVerified: true})
	if errors.Is(err, context.Canceled) {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasFile, p.fileSize = false, 0
	if removeErr := p.fileSystem.Remove(p.path); !errors.Is(removeErr, fs.ErrNotExist) {
		return errors.Join(err, removeErr)
	}
	return err
}

// NewFullPass returns a pass that skips nothing. The next ResumePass repeats what fails in it, even after a restart.
func (p *Progress) NewFullPass(pace ReadPacer) Pass { return Pass{Pace: pace, progress: p} }

func (p *Progress) contains(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isVerified[name]
}

func (p *Progress) recordResult(name string, isVerified bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isVerified[name] == isVerified {
		return nil
	}
	if p.isVerified[name] = isVerified; !p.hasFile {
		return nil
	}
	file, err := p.fileSystem.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !isVerified {
		name = failureMark + name
	}
	size, err := io.WriteString(io.NewOffsetWriter(file, p.fileSize), name+"\n")
	if err == nil {
		p.fileSize += int64(size)
	}
	if !isVerified {
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}

// A Pass is one verification of many files. Unless Progress.ResumePass has made it, it skips nothing.
type Pass struct {
	Pace ReadPacer
	// Selection, unless it is nil, holds the base names of the only history segments and archives to verify.
	Selection map[string]bool
	// progress may be nil.
	progress      *Progress
	skipsVerified bool
}

// IsSelected takes the name of a history segment or an archive.
func (p Pass) IsSelected(name string) bool {
	return p.Selection == nil || p.Selection[filepath.Base(name)]
}

// VerifyOnce calls verify, unless the pass skips name. verify must return an error for damage too.
func (p Pass) VerifyOnce(name string, verify func() error) error {
	if p.skipsVerified && p.progress.contains(name) {
		return nil
	}
	err := verify()
	if p.progress != nil && (p.skipsVerified || err != nil) {
		_ = p.progress.recordResult(name, err == nil) // At worst, the next full pass finds the damage again.
	}
	return err
}

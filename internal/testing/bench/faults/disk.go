package faults

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// replaceDirectory makes destination a copy of source. Pebble never modifies a finished table file,
// and never reuses the name of an unfinished one, so those are hard-linked.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(destination, path[len(source):])
		switch extension := filepath.Ext(path); {
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case extension == ".sst" || extension == ".blob":
			return os.Link(path, target)
		}
		return copyFile(target, path)
	})
}

// deleteFiles keeps the directories, to which a running node may add files. It fails if root does not exist.
func deleteFiles(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.RemoveAll(path)
	})
}

func copyFile(destination, source string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err := io.Copy(output, input); err != nil {
		_ = output.Close()
		return err
	}
	return output.Close()
}

// waitUntilStopped waits until SIGSTOP has reached every thread of a process. A thread first finishes
// its write or fsync, so only then is no write in progress.
func waitUntilStopped(ctx context.Context, pid int) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		isStopped := true
		for _, thread := range threads {
			// A thread without statistics has exited.
			if stat, err := thread.Stat(); err == nil && stat.State != "T" {
				isStopped = false
			}
		}
		if isStopped {
			return nil
		}
		if err := SleepUntil(ctx, time.Now().Add(time.Millisecond)); err != nil {
			return fmt.Errorf("process %d did not stop: %w", pid, err)
		}
	}
}

// Package devclustertest provides the cuvane executable to tests.
package devclustertest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// BuildBinary returns the path of a cuvane executable built from the current source. It builds once
// for each test process into bin/test, where the go command finds it up to date for the next one. With -short, it skips the test.
func BuildBinary(tb testing.TB) string {
	tb.Helper()
	slowtest.SkipIfShort(tb)
	path, err := buildOnce()
	if err != nil {
		tb.Fatalf("build cuvane: %v", err)
	}
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	if err := registerSources(root); err != nil {
		return "", err
	}
	outputDirectory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	// The tests of several packages run in parallel processes.
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "cuvane")
	if output, err := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-o", path, "./cmd/cuvane").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
})

// registerSources reads the source directories, because `go test` discards a cached result only
// if something changed that the test process itself imported or opened.
func registerSources(root string) error {
	for _, name := range []string{"api", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}

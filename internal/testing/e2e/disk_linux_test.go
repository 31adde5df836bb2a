package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

// runDiskFailure makes node 1 one of only three voters, so every payment before its failure depends on its disk.
func runDiskFailure(t *testing.T, expectedError string, prepare func(*fixture), breakDisk func(*fixture) (repair func())) {
	exits := make(chan error, 16)
	f := startFixture(t, devcluster.Options{HandleExit: func(node cluster.NodeID, err error) {
		if node.Operator() == 1 && !strings.Contains(err.Error(), "signal: killed") {
			exits <- err
		}
	}})
	prepare(f)
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	f.payMany(20)
	stopLoad := f.startLoad()
	repair := breakDisk(f)
	f.waitUntil("node 1.1 exits", func() bool { return len(exits) > 0 })
	if err := <-exits; !strings.Contains(err.Error(), "exit status 1") || !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("%v\nexpected exit status 1 and %q", err, expectedError)
	}
	repair()
	f.startNodes(1)
	stopLoad()
	if count := f.countQuarantined(1); count != 0 {
		t.Errorf("the node quarantined %d directories, expected none", count)
	}
	f.checkWithOnly(1, 2, 3)
}

func TestFullDiskStopsNodeAndLosesNothing(t *testing.T) {
	mountPoint := t.TempDir()
	prerequisite.Require(t, "a tmpfs", unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() {
		if err := unix.Unmount(mountPoint, unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
	moveToTmpfs := func(f *fixture) {
		f.wipeNode(1)
		f.check(os.Symlink(mountPoint, f.nodes[0].DataDir))
		f.startNodes(1)
	}
	runDiskFailure(t, unix.ENOSPC.Error(), moveToTmpfs, func(f *fixture) func() {
		path := filepath.Join(mountPoint, "filler")
		if err := os.WriteFile(path, make([]byte, 16<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("filling the file system returned %v, expected ENOSPC", err)
		}
		return func() { f.check(os.Remove(path)) }
	})
}

func TestFileSizeLimitStopsNodeAndLosesNothing(t *testing.T) {
	runDiskFailure(t, unix.EFBIG.Error(), func(*fixture) {}, func(f *fixture) func() {
		const limit = 64 << 10 // above the size of the node's log file, so that the error is recorded
		f.check(unix.Prlimit(f.nodes[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		return func() {}
	})
}

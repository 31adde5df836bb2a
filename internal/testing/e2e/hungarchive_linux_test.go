package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

// hungFileSystem answers no statfs call until released is closed.
type hungFileSystem struct {
	fuse.RawFileSystem
	hasBlockedCall atomic.Bool
	released       chan struct{}
}

func (h *hungFileSystem) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	h.hasBlockedCall.Store(true)
	<-h.released
	return fuse.EIO
}

func TestNodeIsReplacedWhileItsArchiveMountHangs(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	fileSystem := &hungFileSystem{RawFileSystem: fs.NewNodeFS(must(fs.NewLoopbackRoot(t.TempDir())), &fs.Options{}), released: make(chan struct{})}
	mountPoint := f.nodes[0].DataDir + "-archive"
	f.check(os.MkdirAll(mountPoint, 0o700))
	server, err := fuse.NewServer(fileSystem, mountPoint, &fuse.MountOptions{DirectMountStrict: true})
	prerequisite.Require(t, "a FUSE mount", err)
	go server.Serve()
	defer func() {
		close(fileSystem.released)
		f.check(unix.Unmount(mountPoint, unix.MNT_DETACH))
	}()
	f.waitUntil("node 1.1 waits for the mount", fileSystem.hasBlockedCall.Load)
	f.check(f.Signal(1, unix.SIGTERM))
	statusPath := fmt.Sprintf("/proc/%d/status", f.nodes[0].PID)
	f.waitUntil("the main thread of node 1.1 exits", func() bool {
		status, err := os.ReadFile(statusPath)
		return err != nil || strings.Contains(string(status), "zombie")
	})

	// The new process needs the ports and the locks, and the payments need the new process.
	successor := exec.Command(f.binary, "node", "--config", f.nodes[0].ConfigFile)
	f.check(successor.Start())
	t.Cleanup(func() { _, _ = successor.Process.Kill(), successor.Wait() })
	f.check(errors.Join(f.Stop(4), f.Stop(5)))
	f.payMany(8)

	var violation error
	if _, err := os.Stat(statusPath); err == nil {
		violation = errors.New("the previous process is still a zombie")
	}
	knownbug.ExpectFailure(t, violation)
}

package node

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

type syncCountingFileSystem struct {
	fuse.RawFileSystem
	directorySyncCount atomic.Int32
}

func (s *syncCountingFileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	s.directorySyncCount.Add(1)
	return fuse.OK
}

func TestDrainMarkerChangesSyncTheDirectory(t *testing.T) {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	fileSystem, mountPoint := &syncCountingFileSystem{RawFileSystem: fs.NewNodeFS(root, &fs.Options{})}, t.TempDir()
	server, err := fuse.NewServer(fileSystem, mountPoint, &fuse.MountOptions{DirectMountStrict: true})
	prerequisite.Require(t, "a FUSE mount", err)
	go server.Serve()
	defer func() { _ = server.Unmount() }()
	if err := server.WaitMount(); err != nil {
		t.Fatal(err)
	}
	for index, changeMarker := range []func(*config.Node) error{StartDrain, CancelDrain} {
		err := changeMarker(&config.Node{AnchorFile: filepath.Join(mountPoint, "anchor")})
		if count := fileSystem.directorySyncCount.Swap(0); err != nil || count == 0 {
			t.Errorf("change %d: error %v after %d syncs of the directory, expected a sync", index, err, count)
		}
	}
}

// Package diskimage gives a node a disk of its own, which can be slow or lose power. It needs Linux, root, loop devices and /dev/fuse.
package diskimage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
)

const (
	imageName = "ext4.img"
	// imageSize is the size of the sparse file that holds a disk.
	imageSize = "32G"
	// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH of <linux/ext4.h>.
	ext4Shutdown, ext4NoLogFlush = 0x8004587d, 2
	detachTimeout                = 10 * time.Second
)

// Mode says which faults a disk supports beside DropUnsyncedWrites.
type Mode uint8

// The modes.
const (
	ModePlain Mode = iota
	// ModeWriteCache supports SetLimit, and also loses writes that were completed but not flushed.
	ModeWriteCache
	// ModeSyncDelay supports SetSyncDelay. Since Linux 6.9, reads and writes do not pass through this process.
	ModeSyncDelay
)

// An Image is an ext4 file system on a loop device, which holds one node's data directory, anchor and key files.
type Image struct {
	directory string
	// device keeps the loop device attached. The kernel detaches it once it is neither open nor mounted.
	device               *os.File
	isMounted, hasBootID bool
	// Except in ModePlain, the loop device reaches the image through server.
	server  *fuse.Server
	limiter *rate.Limiter
	cache   *writeCache
	delayer *syncDelayer
}

// New returns the disk of a node, in a subdirectory of parentDirectory that CreateForNode creates.
func New(parentDirectory string, node int) *Image {
	return &Image{directory: filepath.Join(parentDirectory, fmt.Sprintf("disk-%d", node))}
}

func (d *Image) getMountPoint() string { return filepath.Join(d.directory, "mount") }

// CreateForNode mounts a new disk, moves the node's data directory and anchor to it, copies its key file, and updates settings.
func (d *Image) CreateForNode(settings *config.Node, mode Mode) error {
	if err := d.attachDevice(mode); err != nil {
		return err
	}
	if err := d.mount(); err != nil {
		return err
	}
	for _, path := range []*string{&settings.DataDir, &settings.AnchorFile} {
		// Only an operator's first node has these before its first start.
		if _, err := os.Stat(*path); !errors.Is(err, os.ErrNotExist) {
			if err := subprocess.Run("mv", *path, d.getMountPoint()); err != nil {
				return err
			}
		}
		*path = filepath.Join(d.getMountPoint(), filepath.Base(*path))
	}
	err := subprocess.Run("cp", settings.KeyFile, d.getMountPoint())
	settings.KeyFile = filepath.Join(d.getMountPoint(), filepath.Base(settings.KeyFile))
	return errors.Join(err, d.Sync())
}

func (d *Image) attachDevice(mode Mode) error {
	imageDirectory, limitedDirectory := filepath.Join(d.directory, "image"), filepath.Join(d.directory, "limited")
	for _, path := range []string{imageDirectory, limitedDirectory, d.getMountPoint()} {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	if err := subprocess.Run("mkfs.ext4", "-q", "-T", "largefile", "-E", "lazy_itable_init=0,lazy_journal_init=1", filepath.Join(imageDirectory, imageName), imageSize); err != nil {
		return err
	}
	if mode != ModePlain {
		if err := d.serve(imageDirectory, limitedDirectory, mode); err != nil {
			return err
		}
		imageDirectory = limitedDirectory
	}
	// With direct I/O, each request to the device is one operation on the image.
	path, err := subprocess.ReadOutput("losetup", "--find", "--show", "--direct-io=on", filepath.Join(imageDirectory, imageName))
	if err != nil {
		return err
	}
	d.device, err = os.Open(path)
	return errors.Join(err, subprocess.Run("losetup", "--detach", path))
}

// serve shows the files of source at mountPoint, where d.limiter or d.delayer slows their operations.
func (d *Image) serve(source, mountPoint string, mode Mode) error {
	root, err := fs.NewLoopbackRoot(source)
	if err != nil {
		return err
	}
	fileSystem := fs.NewNodeFS(root, &fs.Options{})
	mountOptions := fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableSplice: true}
	if mode == ModeSyncDelay {
		d.delayer = &syncDelayer{RawFileSystem: fileSystem}
		fileSystem = d.delayer
	} else {
		image, err := os.OpenFile(filepath.Join(source, imageName), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		d.cache, d.limiter = &writeCache{RawFileSystem: fileSystem, image: image, flushedBlocks: map[int64][]byte{}}, rate.NewLimiter(rate.Inf, 1)
		fileSystem, mountOptions.DisabledCapabilities = limitedFileSystem{d.cache, d.limiter}, fuse.CAP_PASSTHROUGH
	}
	if d.server, err = fuse.NewServer(fileSystem, mountPoint, &mountOptions); err != nil {
		return err
	}
	go d.server.Serve()
	return d.server.WaitMount()
}

// SetLimit allows operationRate operations a second, or any number if it is 0.
func (d *Image) SetLimit(operationRate int) {
	limit := rate.Inf
	if operationRate > 0 {
		limit = rate.Limit(operationRate)
	}
	d.limiter.SetLimit(limit)
}

func (d *Image) mount() error {
	err := subprocess.Run("mount", "-t", "ext4", d.device.Name(), d.getMountPoint())
	d.isMounted = err == nil
	return err
}

func (d *Image) unmount() error {
	err := subprocess.Run("umount", d.getMountPoint())
	d.isMounted = err != nil
	return err
}

// Sync makes all files durable.
func (d *Image) Sync() error { return subprocess.Run("sync", "--file-system", d.getMountPoint()) }

// DropUnsyncedWrites stops the file system without writing its cached data or its journal, and mounts it again.
func (d *Image) DropUnsyncedWrites() error {
	unmount := func() error { return errors.Join(d.shutDown(), d.unmount()) }
	if d.cache != nil {
		return errors.Join(d.cache.cutPower(unmount), d.mount())
	}
	return errors.Join(unmount(), d.mount())
}

func (d *Image) shutDown() error {
	// A child process that inherited the descriptor would keep the mount busy until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	root, err := os.Open(d.getMountPoint())
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4NoLogFlush), root.Close())
}

// Close keeps the image's file. It may be called again.
func (d *Image) Close() (err error) {
	if d.isMounted {
		err = d.unmount()
	}
	if d.device != nil {
		err = errors.Join(err, d.device.Close())
	}
	if d.server != nil {
		err = errors.Join(err, d.stopServer())
	}
	if d.cache != nil {
		err = errors.Join(err, d.cache.image.Close())
	}
	d.device, d.server, d.cache = nil, nil, nil
	return err
}

// stopServer waits for the loop device, which can hold the image for a moment after its last user has closed it.
func (d *Image) stopServer() error {
	deadline := time.Now().Add(detachTimeout)
	for {
		// Unmount itself sleeps between its attempts.
		if err := d.server.Unmount(); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}

type limitedFileSystem struct {
	fuse.RawFileSystem
	limiter *rate.Limiter
}

// waitForToken polls, so that the end of a limit also releases the operations that are waiting.
func (f limitedFileSystem) waitForToken() {
	for !f.limiter.Allow() {
		time.Sleep(time.Millisecond)
	}
}

func (f limitedFileSystem) Read(cancel <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	f.waitForToken()
	return f.RawFileSystem.Read(cancel, input, buffer)
}

func (f limitedFileSystem) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	f.waitForToken()
	return f.RawFileSystem.Write(cancel, input, data)
}

func (f limitedFileSystem) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	f.waitForToken()
	return f.RawFileSystem.Fsync(cancel, input)
}

package wal

import (
	"bytes"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadBootID returns a value that changes whenever the kernel starts.
func ReadBootID() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(text)), err
}

// bypassPageCache turns on O_DIRECT. A file system that refuses it takes the same writes through the
// page cache, so the error does not matter.
func bypassPageCache(file vfs.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) }

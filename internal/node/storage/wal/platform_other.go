//go:build !linux

package wal

import (
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadBootID returns a new value on each call, so outside Linux every start counts as a reboot.
func ReadBootID() (string, error) { return rand.Text(), nil }

func bypassPageCache(vfs.File) {}

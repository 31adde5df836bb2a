//go:build !linux

package storage

import "crypto/rand"

// readBootID returns a new value on each call, so outside Linux every start counts as a reboot.
func readBootID() (string, error) { return rand.Text(), nil }

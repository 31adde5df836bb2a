package storage

import (
	"bytes"
	"os"
)

// readBootID returns a value that changes whenever the kernel starts.
func readBootID() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(text)), err
}

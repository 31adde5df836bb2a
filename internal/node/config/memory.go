package config

import (
	"errors"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// Pebble's caches do not shrink with the memory, so a node could exceed a smaller size (journal/check-of-early-shares.md).
	minNodeMemorySize, maxNodeMemorySize = 4e9, 1 << 40
	// fallbackMemorySize stands in for the memory of a machine that does not report it.
	fallbackMemorySize = 4 << 30
)

// DetectMemorySize returns the bytes of memory that the machine has, or the limit of the process's cgroup if that is lower.
func DetectMemorySize() int64 {
	size, err := memlimit.FromSystem()
	if err != nil {
		size = fallbackMemorySize
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		size = min(size, limit)
	}
	return int64(size)
}

// ComputeHeapLimit returns the soft limit of the Go runtime for a process with memorySize bytes. The rest is for the program,
// the sockets' buffers, the page cache, and Pebble's caches in a build with cgo.
func ComputeHeapLimit(memorySize int64) int64 {
	return memorySize - max(min(memorySize/4, 1<<30), memorySize/8)
}

// GetMemoryBytes returns MemorySize in bytes, or the result of DetectMemorySize if it is empty or larger.
func (n *Node) GetMemoryBytes() int64 {
	if n.MemorySize == "" {
		return DetectMemorySize()
	}
	return min(int64(parseSize(n.MemorySize)), DetectMemorySize())
}

func checkNodeMemorySize(text string) error {
	if size := parseSize(text); size < minNodeMemorySize || size > maxNodeMemorySize {
		return errors.New(`expected a size from 4GB to 1024GiB with its unit, such as "8GiB"`)
	}
	return nil
}

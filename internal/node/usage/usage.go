// Package usage measures the CPU time, memory and disk space of nodes.
package usage

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const sampleInterval = 250 * time.Millisecond

// Sample is one reading of a node, with the field names of GET /v1/status. A nil field is unknown.
type Sample struct {
	// CPUSeconds counts from the start of the node's process.
	CPUSeconds *float64 `json:"cpu_seconds"`
	RSSBytes   *int64   `json:"rss_bytes"`
	DiskBytes  *int64   `json:"disk_bytes"`
	// ProcessID tells a restart from a slow process; 0 if unknown.
	ProcessID int `json:"-"`
}

// ReadProcess returns a local process's CPU time and peak resident memory, or an empty sample if the
// process has ended or the system has no /proc.
func ReadProcess(pid int) Sample {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Sample{}
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	if statError != nil || statusError != nil {
		return Sample{}
	}
	return Sample{CPUSeconds: new(stat.CPUTime()), RSSBytes: new(int64(max(status.VmHWM, status.VmRSS))), ProcessID: pid}
}

// MeasureDirectory returns the allocated bytes of all files under a directory, or nil if it cannot be
// read. Files that disappear during the walk count as empty. A file with several hard links, as in a
// shard that was quarantined, counts once.
func MeasureDirectory(directory string) *int64 {
	const blockSize = 512
	var total int64
	linkedInodes := make(map[uint64]bool)
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		var stat syscall.Stat_t
		if err == nil {
			err = syscall.Lstat(path, &stat)
		}
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		if stat.Nlink > 1 && stat.Mode&syscall.S_IFMT == syscall.S_IFREG {
			if linkedInodes[stat.Ino] {
				return nil
			}
			linkedInodes[stat.Ino] = true
		}
		total += stat.Blocks * blockSize
		return err
	})
	if err != nil {
		return nil
	}
	return &total
}

// Meter adds up the nodes' CPU time across restarts, and keeps their peak memory.
type Meter struct {
	read  func(node int) Sample
	nodes []nodeUsage
}

type nodeUsage struct {
	mutex      sync.Mutex
	last       Sample
	cpuSeconds float64
	maxRSS     *int64
}

// NewMeter takes the first sample of nodes 1 to nodeCount.
func NewMeter(nodeCount int, read func(node int) Sample) *Meter {
	m := &Meter{read: read, nodes: make([]nodeUsage, nodeCount)}
	m.sampleAll()
	return m
}

// Watch samples all nodes until ctx ends, so that little is lost if a process dies.
func (m *Meter) Watch(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.sampleAll()
		}
	}
}

func (m *Meter) sampleAll() {
	var group sync.WaitGroup
	for i := range m.nodes {
		group.Go(func() { m.Sample(i + 1) })
	}
	group.Wait()
}

// Sample reads one node now. Call it before ending the node's process.
func (m *Meter) Sample(node int) {
	usage := &m.nodes[node-1]
	usage.mutex.Lock()
	defer usage.mutex.Unlock()
	sample := m.read(node)
	if sample.RSSBytes != nil && (usage.maxRSS == nil || *sample.RSSBytes > *usage.maxRSS) {
		usage.maxRSS = sample.RSSBytes
	}
	if sample.CPUSeconds == nil {
		return
	}
	if last := usage.last; last.CPUSeconds != nil {
		usage.cpuSeconds += *sample.CPUSeconds
		if sample.ProcessID == last.ProcessID && *sample.CPUSeconds >= *last.CPUSeconds {
			usage.cpuSeconds -= *last.CPUSeconds
		}
	}
	usage.last = sample
}

// Totals is the use of resources since NewMeter. A nil field could not be read from any node.
type Totals struct {
	// CPUSeconds is the sum over all nodes.
	CPUSeconds *float64
	// MaxRSSBytes is the peak of the largest node.
	MaxRSSBytes *int64
}

// GetTotals samples all nodes and returns the totals.
func (m *Meter) GetTotals() (totals Totals) {
	m.sampleAll()
	var cpuSeconds float64
	for i := range m.nodes {
		usage := &m.nodes[i]
		usage.mutex.Lock()
		if usage.last.CPUSeconds != nil {
			cpuSeconds += usage.cpuSeconds
			totals.CPUSeconds = &cpuSeconds
		}
		if usage.maxRSS != nil && (totals.MaxRSSBytes == nil || *usage.maxRSS > *totals.MaxRSSBytes) {
			totals.MaxRSSBytes = usage.maxRSS
		}
		usage.mutex.Unlock()
	}
	return totals
}

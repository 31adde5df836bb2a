package sim

import (
	"time"

	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/crypto/supply/supplytest"
)

// correlationDiskDelay is the longest time that a task of the correlation pool's disk takes.
const correlationDiskDelay = 30 * time.Millisecond

// correlationDisk requires that no file is read twice, by any process of its node (S9).
type correlationDisk struct {
	*supplytest.Disk
	process *process
}

// openCorrelationDisk returns nil unless the world has such disks. The files of the node's earlier processes stay.
func (p *process) openCorrelationDisk() supply.Disk {
	if p.world.correlationDiskBytes == 0 {
		return nil
	}
	if p.poolFiles == nil {
		p.poolFiles = supplytest.NewDisk(p.world.correlationDiskBytes, nil)
	}
	return correlationDisk{p.poolFiles, p}
}

// StartTask implements supply.Disk.
func (d correlationDisk) StartTask(task func()) {
	d.process.schedule(d.process.world.drawDuration(correlationDiskDelay), task)
}

// ReadFile implements supply.Disk.
func (d correlationDisk) ReadFile(name string, data []byte) error {
	if d.ReadCounts[name] > 0 {
		d.process.world.fail("correlation reuse: node %v read file %s again", d.process.id, name)
	}
	return d.Disk.ReadFile(name, data)
}

package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// maxQueuedDiskReads bounds Service.DiskReads. Beyond it, the event loop reads the disk itself.
const maxQueuedDiskReads = 1 << 17

// A diskRead loads what the precheck of a submission needs, such as the final payment that it repeats.
type diskRead struct {
	coordinator *Coordinator
	submission  *SubmittedRequest
	read        func()
}

// startDiskRead reports whether a worker has taken over submission. It does so at most once.
func (c *Coordinator) startDiskRead(submission *SubmittedRequest, clusterTime int64) bool {
	if submission.hasReadDisk {
		return false
	}
	read := c.config.Ledger.NewDiskRead(submission.GetPrepared(), clusterTime)
	submission.hasReadDisk = read != nil
	return read != nil && c.service.DiskReads.Push(diskRead{c, submission, read})
}

// runDiskReads runs on a worker, and returns the submissions to their prechecks, with one call for those of one block.
func runDiskReads(jobs []diskRead) {
	var finished []*SubmittedRequest
	for i, job := range jobs {
		job.read()
		if finished = append(finished, job.submission); i+1 == len(jobs) || jobs[i+1].coordinator != job.coordinator {
			c, submissions := job.coordinator, finished
			c.config.Post(func() { c.intake.unchecked = append(c.intake.unchecked, submissions...) })
			finished = nil
		}
	}
}

// recheckAfterLoad repeats the precheck once a history segment has been read. If that fails, only this submission does.
func (c *Coordinator) recheckAfterLoad(submission *SubmittedRequest, pending disk.PendingRead) {
	pending.Notify(func(err error) {
		if err != nil {
			submission.finish(ledger.Outcome{}, err)
		} else {
			c.config.Post(func() { c.intake.unchecked = append(c.intake.unchecked, submission) })
		}
	})
}

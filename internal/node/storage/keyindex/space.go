package keyindex

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// A merge writes a copy of its input runs, and a full disk would stop all shards. So a merge that does not fit is postponed.
// Lookups then read more runs. The newer runs still merge with each other.

// A spaceReservation counts the bytes that one merge has yet to write in Budget.pendingSize.
type spaceReservation struct {
	budget            *Budget
	size, pendingSize int64
}

// newSpaceReservation returns one that is empty without inputs, because buffers only replace their journal values.
func (b *Budget) newSpaceReservation(buffers []keyBuffer, inputs []filteredRun) *spaceReservation {
	r := &spaceReservation{budget: b}
	for _, input := range inputs {
		r.size += input.getFilterOffset() + max(input.FilterSize, planeCount*input.estimatePlaneSize())
	}
	if len(inputs) > 0 {
		r.size += countBufferedRecords(buffers) * RecordSize
	}
	return r
}

// update returns disk.ErrNoSpace unless the rest of all running merges fits, after writtenSize bytes of this one.
func (r *spaceReservation) update(writtenSize int64) error {
	pendingSize := max(r.size-writtenSize, 0)
	totalSize := r.budget.pendingSize.Add(pendingSize - r.pendingSize)
	if r.pendingSize = pendingSize; r.size == 0 || r.budget.CheckFreeSpace == nil {
		return nil
	}
	return r.budget.CheckFreeSpace(uint64(totalSize), uint64(r.size))
}

func (r *spaceReservation) release() { r.budget.pendingSize.Add(-r.pendingSize) }

// postponeIfFull takes the error of writing the merge of inputs. It returns nil if that is a lack of space that can wait.
func (r *spaceReservation) postponeIfFull(inputs []filteredRun, err error) error {
	if len(inputs) == 0 || !errors.Is(err, disk.ErrNoSpace) && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	inputs[0].postponedSize.Store(r.size)
	return nil
}

// countPostponedRuns returns the number of oldest runs that no merge may take.
func countPostponedRuns(runs []filteredRun) int {
	for i, r := range slices.Backward(runs) {
		if r.postponedSize.Load() > 0 {
			return i + 1
		}
	}
	return 0
}

// ResumeMerges allows the postponed merges that fit now. It returns disk.ErrNoSpace if another remains.
func (x *Index) ResumeMerges() (err error) {
	for _, r := range slices.Backward(x.view.Load().runs) {
		reservation := spaceReservation{budget: x.directory.Budget, size: r.postponedSize.Load()}
		if spaceErr := reservation.update(0); spaceErr != nil {
			err = fmt.Errorf("a merge of %d bytes of the index in %s waits: %w", reservation.size, x.directory.path, spaceErr)
		} else if reservation.size > 0 {
			r.postponedSize.Store(0)
		}
		reservation.release()
	}
	return err
}

package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// segmentsPerScrubStep is the number of segments that share a line in the scrubber's progress file.
const segmentsPerScrubStep = 64

// errStepFailed keeps a step with a damaged or unreadable segment out of the progress.
var errStepFailed = errors.New("a segment is damaged or unreadable")

// newStateWatcher returns a function that reports whether a state has arrived or been replaced since its last call. Such a
// state can refer to objects that no pass has read.
func newStateWatcher(store *storage.Store) func() bool {
	var known map[cluster.Shard]disk.State
	return func() bool {
		previous := known
		known = map[cluster.Shard]disk.State{}
		for _, shard := range store.ListShards() {
			known[shard], _ = store.GetState(shard) // It is nil if the shard has just left.
		}
		return !maps.Equal(known, previous)
	}
}

// verifySegments reads every segment of the stored shards. A running replica replaces what this finds.
func (s *scrubber) verifySegments(pass storefs.Pass) (found []storage.Damage, err error) {
	failures := storefs.ReadFailures{Subject: "history segments"}
	for _, shard := range s.store.ListShards() {
		replica := s.getHistory(shard)
		if replica == nil {
			continue
		}
		segments, err := replica.ListSegments()
		if err != nil && !errors.Is(err, disk.ErrClosed) {
			cause := fmt.Errorf("the segments are unchecked until the state is repaired, because it holds their catalog: %w", err)
			found = append(found, storage.Damage{Shard: shard, Part: storage.PartHistory, Cause: cause})
		}
		causes, isFinished := verifyShardSegments(replica, segments, pass, &failures)
		if len(causes) > 0 {
			cause := fmt.Errorf("%d of %d segments are missing or damaged, such as %w", len(causes), len(segments), causes[0])
			s.logger.Warn("history segments will be copied from other nodes", "shard", shard, "reason", cause)
			found = append(found, storage.Damage{Shard: shard, Part: storage.PartHistory, Cause: cause})
		}
		if !isFinished {
			return found, errors.Join(failures.GetError(), pass.Pace(0))
		}
	}
	return found, failures.GetError()
}

// verifyShardSegments returns the damage of segments, and adds their other errors to failures. It does not finish if the pass is
// canceled, or the whole store fails.
func verifyShardSegments(replica *history.State, segments []history.Segment, pass storefs.Pass, failures *storefs.ReadFailures) (causes []error, isFinished bool) {
	verifyStep := func(step []history.Segment) (stepErr error) {
		for _, segment := range step {
			if !pass.IsSelected(replica.FormatName(segment)) {
				continue
			}
			if err := pass.Pace(segment.Size); err != nil {
				return err
			}
			switch damage, err := replica.VerifySegment(segment); {
			case damage != nil:
				causes, stepErr = append(causes, damage), errStepFailed
			case err == nil:
				if err := replica.VerifyIndexes(segment, pass.Pace); err != nil {
					return err
				}
			case failures.Add(err, func() error { return replica.CheckListing(segment) }):
				stepErr = errStepFailed
			default:
				return err
			}
		}
		return stepErr
	}
	for step := range slices.Chunk(segments, segmentsPerScrubStep) {
		if err := pass.VerifyOnce(replica.FormatName(step[len(step)-1]), func() error { return verifyStep(step) }); err != nil && !errors.Is(err, errStepFailed) {
			return causes, false
		}
	}
	return causes, true
}

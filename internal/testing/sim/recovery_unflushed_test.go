package sim

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The only survivor has a committed seal after an entry that reads a segment. Only another operator has that segment.
func TestInspectionNeedsNoSegmentThatAnUnflushedEntryReads(t *testing.T) {
	requireOrdinaryRounds(t)
	runScript(t, func(s *scenario) {
		old, last := s.signOldPayment(), s.newValidPayment()
		s.submitOnce(old, old.requestID)
		s.runFor(time.Second)
		s.submitOnce(old, "duplicate")
		s.runFor(200 * time.Millisecond)
		survivor := s.nodes[4]
		s.putPayment(last, nil)
		hasCommittedSeal := func() bool {
			index := must(survivor.storage.disks[0].Log().Load()).HardState.Commit
			return slices.ContainsFunc(survivor.readCommands(index), func(command logformat.Command) bool {
				_, isSeal := command.(*logformat.Seal)
				return isSeal
			})
		}
		for deadline := s.now + completionTimeout; !hasCommittedSeal() && s.now < deadline; {
			s.runFor(100 * time.Microsecond)
		}
		s.killAll()
		s.monitor.references = nil
		complete := s.inspectNodes(nil)[4].Logs[0]
		survivor.storage.segments.DeleteAll()
		wipeNodes(s.nodes[:3]...)
		s.nodes[3].storage.disks = make(diskImage, 1)

		reports := s.inspectNodes(nil)
		described := reports[4].Logs[0]
		s.require(described.Heads[0].Index < complete.CommitIndex && len(complete.OpenSeals) == 1, "the log is %+v, expected an open seal after an entry that cannot be applied", described)
		s.require(described.CommitIndex == complete.CommitIndex && described.CommitTime == complete.CommitTime && reflect.DeepEqual(described.OpenSeals, complete.OpenSeals),
			"the report without segments is %+v, expected the commit and the seals of %+v", described, complete)
		_, err := survivor.newParticipant().InspectStore(stoppedStore{survivor.storage}, reports)
		s.require(errors.Is(err, disk.ErrNotLoaded), "a comparison of heads returns %v, expected that it needs the segment", err)

		s.recoverFromReports(reports)
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
		s.pay(last, api.StatusSigned)
	})
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// evictOldRecords leaves the last signed payment and the first hashes only in segments, and stops all nodes.
func (s *scenario) evictOldRecords() {
	s.pay(s.newValidPayment(), api.StatusSigned)
	for range 400 {
		s.addWallet(dailyCap)
	}
	s.runFor(10 * time.Second)
	s.killAll()
	s.monitor.references = nil
}

func TestInspectionNeedsNoSegment(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.evictOldRecords()
		complete := s.inspectNodes(nil)[4].Logs[0]
		s.nodes[4].storage.segments.DeleteAll()
		for _, n := range s.nodes[:3] {
			n.storage.wipe()
		}
		reports := s.inspectNodes(s.inspectNodes(nil))
		described := reports[4].Logs[0]
		s.require(len(described.Heads) < len(complete.Heads) && described.CommitIndex == complete.CommitIndex,
			"the report without segments is %+v, expected fewer heads and the commit index of %+v", described, complete)
		s.recoverFromReports(reports)
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

func TestDamagedSegmentOfOneCopyIsReadFromAnother(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, holder, importing := s.nodes[4], s.nodes[3], s.nodes[0]
		s.payUntilSegmentIsWritten(source)
		s.rebuildNode(source)
		s.runFor(5 * time.Second)
		s.killAll()
		for _, n := range s.nodes[:3] {
			n.storage.wipe()
		}
		holder.storage.disks = make(diskImage, 1)
		for _, name := range source.storage.segments.ListNames() {
			object := slices.Clone(source.storage.segments.GetObject(name))
			object[len(object)-1] ^= 1
			mustSucceed(source.storage.segments.Put(name, object))
		}
		copied := copiedStore{stoppedStore{source.storage}, history.AddFallback(&source.storage.segments, &holder.storage.segments)}
		approvals := s.approvePlans(s.inspectNodes(nil))
		result := must(importing.newParticipant().ApplyWithCopies(stoppedStore{importing.storage}, []recovery.Store{copied}, approvals))
		s.require(result.SegmentErr == nil && len(importing.storage.ListShards()) == 1, "result = %+v, expected an imported shard", result)
	})
}

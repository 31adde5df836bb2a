package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

func (s *storage) openSegments(objects history.Store) *history.Service {
	return history.NewOfflineService(s.node.world.credentials.manifest.ComputeClusterID(), historyLimits, objects)
}

// copiedStore is a copy of a node's storage that reads the segments of all copies.
type copiedStore struct {
	stoppedStore
	objects history.Store
}

func (s copiedStore) OpenShard(id cluster.Shard) (disk.Log, disk.State, error) {
	log, _, err := s.stoppedStore.OpenShard(id)
	return log, s.openSegments(s.objects).OpenBlocking(id, s.disks[id].State()), err
}

// collectCopies returns the copies that approve names for plan.
func (w *world) collectCopies(plan recovery.Plan, gaps []recovery.SegmentGap) (copies []recovery.Store) {
	named := []cluster.NodeID{plan.GetSourceNode()}
	for _, gap := range gaps {
		if gap.Plan.Shard == plan.Shard {
			named = append(named, gap.Holders...)
		}
	}
	var objects history.Store = new(segmentStore)
	var stores []stoppedStore
	for _, id := range named {
		stored := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id })].storage
		objects, stores = history.AddFallback(objects, &stored.segments), append(stores, stoppedStore{stored})
	}
	for _, stored := range stores {
		copies = append(copies, copiedStore{stored, objects})
	}
	return copies
}

// These seeds once gave sources that lacked a segment. Any change of timing alters their runs, so the next two tests script both cases.
func TestRecoveryFromSourcesThatLackSegments(t *testing.T) {
	for _, seed := range []uint64{4000473, 4001581} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) { (&recoveryRun{world: w, backups: map[*node]diskImage{}}).run() })
		})
	}
}

func TestMissingSegmentOfOneShardBlocksNoOther(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0, 2)
		importing, source := s.nodes[0], s.nodes[4]
		s.payUntilSegmentIsWritten(source)
		s.rebuildNode(source)
		s.killAll()
		for _, n := range s.nodes[:4] {
			n.storage.wipe()
		}
		source.storage.segments.DeleteAll()
		result := must(importing.newParticipant().ApplyToStore(stoppedStore{importing.storage}, stoppedStore{source.storage}, s.approvePlans(s.inspectNodes(nil))))
		imported := importing.storage.ListShards()
		s.require(slices.Equal(result.MissingShards, []cluster.Shard{0}) && slices.Equal(imported, []cluster.Shard{1}), "result = %+v, and the shards are %v", result, imported)
	})
}

func (s *scenario) payUntilSegmentIsWritten(n *node) {
	for len(must(history.ListSegments(n.storage.disks[0].State()))) == 0 {
		s.wallet = s.addWallet(dailyCap)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
	}
}

func TestCopiesSupplyEachOthersSegments(t *testing.T) {
	runScript(t, func(s *scenario) {
		holder, source := s.nodes[3], s.nodes[4]
		s.payUntilSegmentIsWritten(source)
		s.rebuildNode(source)
		s.killAll()
		s.monitor.references = nil
		for _, n := range s.nodes[:3] {
			n.storage.wipe()
		}
		reports := s.inspectNodes(nil)
		s.require(len(recovery.ListSegmentGaps(reports, s.approvePlans(reports)[0])) == 0, "a complete source has a gap")
		holder.storage.disks = make(diskImage, 1)
		segments, _ := history.ListSegments(source.storage.disks[0].State())
		source.storage.segments.DeleteAll()
		reports = s.inspectNodes(nil)
		approvals := s.approvePlans(reports)
		gaps := recovery.ListSegmentGaps(reports, approvals[0])
		s.require(len(gaps) == 1 && gaps[0].MissingCount == len(segments) && slices.Equal(gaps[0].Holders, []cluster.NodeID{holder.id}), "gaps = %+v", gaps)
		result := must(s.nodes[0].newParticipant().ApplyToStore(stoppedStore{s.nodes[0].storage}, stoppedStore{source.storage}, approvals))
		s.require(len(result.MissingShards) == 1 && errors.Is(result.SegmentErr, disk.ErrNotLoaded), "with the source's copy alone, result = %+v", result)
		s.recoverFromReports(reports)
		for _, n := range s.nodes {
			n.start()
		}
		s.waitForRecovery(cluster.AllOperators)
	})
}

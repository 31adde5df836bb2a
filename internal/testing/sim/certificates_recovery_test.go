package sim

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/operator/certified"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

// certifiedStore is a recovery.CertifiedStore that the node of importing verifies.
type certifiedStore struct {
	stoppedStore
	importing *storage
}

func (s certifiedStore) OpenCopy(id cluster.Shard) (certified.Copy, error) {
	return certified.Copy{Shard: id, Log: s.disks[id].Log(), State: s.disks[id].State(), Segments: s.openSegments(&s.segments), Certificates: s.openCertificates()}, nil
}

func (s certifiedStore) AdoptSegments(copied certified.Copy) error {
	tasks := new(errgroup.Group)
	tasks.SetLimit(1)
	return s.openSegments(&s.importing.segments).AdoptSegments(copied.Shard, copied.State, copied.Segments, tasks)
}

func (certifiedStore) GetTemporaryPrefix() string { return "" }

// loseAllButCertifiedSource leaves only node 5, whose log starts at its certificate and has later payments.
func (s *scenario) loseAllButCertifiedSource() (source *node, approvals []*recovery.SignedPlan) {
	source = s.nodes[4]
	s.startCertifying()
	s.wallet = s.addWallet(100 * paymentAmount)
	s.payAndFlush(10)
	s.waitForCertificates(source)
	s.payAndFlush(10)
	source.storage.disks[0].FlushState()
	source.archiveLog(0, source.readCertificate().Index)
	s.runFor(time.Second)
	s.killAll()
	s.monitor.references = nil
	wipeNodes(s.nodes[:4]...)
	return source, s.approvePlans(s.inspectNodes(nil))
}

func (n *node) importCertified(source *node, approvals []*recovery.SignedPlan) (recovery.Result, error) {
	return n.newParticipant().ApplyToStore(stoppedStore{n.storage}, certifiedStore{stoppedStore{source.storage}, n.storage}, approvals)
}

func TestRecoveryImportsNoForgeryBesideACertificate(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, approvals := s.loseAllButCertifiedSource()
		original := source.storage.disks
		for expected, edit := range map[string]func(*stateForger){
			"its total of the day is 0.000000": func(f *stateForger) { f.wallet.Spending = policy.Spending{} },
			"leads to event 0":                 editIndexKey(state.PrefixRequestID, false, func(f *stateForger, key []byte) { f.Delete(key) }),
		} {
			source.storage.disks = original.clone()
			s.forgeState(source.storage.openHistory(0), edit)
			_, err := s.nodes[0].importCertified(source, approvals)
			s.requireError(err, expected)
		}
	})
}

// An import with a certificate takes the catalog and the objects. One without takes the events.
func TestCertifiedImportNeedsEverySegment(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, approvals := s.loseAllButCertifiedSource()
		segments := must(history.ListSegments(source.storage.disks[0].State()))
		name := source.storage.openHistory(0).(*history.State).FormatName(segments[1])
		var object []byte
		for length := 1; ; length++ {
			data, err := source.storage.segments.ReadRange(name, 0, length)
			if err != nil {
				break
			}
			object = data
		}
		mustSucceed(source.storage.segments.Put(name, append(object[:len(object)-1:len(object)-1], ^object[len(object)-1])))
		result := must(s.nodes[0].importCertified(source, approvals))
		s.require(errors.Is(result.SegmentErr, disk.ErrNotLoaded) && len(result.MissingShards) == 1, "a damaged segment gives the result %+v", result)
		mustSucceed(source.storage.segments.Put(name, object))

		for i, n := range s.nodes[:4] {
			expectedCount := len(segments)
			if i == 3 {
				source.storage.certificateFiles, expectedCount = nil, 0
			}
			must(n.importCertified(source, approvals))
			count := len(must(history.ListSegments(n.storage.disks[0].State())))
			s.require(count == expectedCount, "node %v has imported %d segments, expected %d", n.id, count, expectedCount)
		}
		must(source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals))
		source.storage.segments.DeleteAll()
		for _, n := range s.nodes {
			n.storeApproval(approvals[0])
			n.start()
		}
		s.waitUntil(setupTimeout, "all replicas have converged", s.hasConverged)
		for _, p := range s.payments {
			s.pay(p, api.StatusSigned)
		}
	})
}

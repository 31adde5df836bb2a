package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// recoverWithoutCopies wipes three operators, and returns an error unless they replay the survivors' entries from index 1.
func (s *scenario) recoverWithoutCopies() error {
	s.killAll()
	s.monitor.references = nil
	for _, n := range s.nodes[2:] {
		n.storage.wipe()
	}
	approvals := s.approvePlans(s.inspectNodes(nil))
	for _, n := range s.nodes {
		must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
		n.storeApproval(approvals[0])
		n.start()
	}
	if s.runFor(2 * recoveryTimeout); s.listCaughtUp(cluster.AllOperators) != cluster.AllOperators {
		return errors.New("the empty nodes have not caught up, although the source has all entries")
	}
	return nil
}

func TestRecoveryNeedsNoCopyOfASourceWithItsWholeLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		mustSucceed(s.recoverWithoutCopies())
	})
}

func TestRecoveryNeedsNoCopyOfASourceWithAllItsArchives(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		for _, n := range s.nodes {
			n.archiveLog(0, n.getStatus(0).Applied)
		}
		s.runFor(time.Second)
		knownbug.ExpectFailure(t, s.recoverWithoutCopies())
	})
}

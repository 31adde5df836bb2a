package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (s *scenario) createKeyBatches(count int) {
	for range count {
		s.createWallets(s.businesses[0], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
		s.waitForCalls(setupTimeout)
	}
	s.runFor(recoveryTimeout) // The states are flushed.
}

func TestKeySharesLoadBeforeTheFirstElection(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.createKeyBatches(10)
		for _, n := range s.nodes {
			n.stopCleanly()
		}
		restarted := s.nodes[0]
		restarted.passDelay = 10 * time.Millisecond
		restarted.start()
		s.waitUntil(time.Second, "the shares are loading", func() bool { return restarted.getStatus(0).IsLoadingShares })
		s.waitUntil(time.Second, "the shares are loaded", func() bool { return !restarted.getStatus(0).IsLoadingShares })
	})
}

func TestRestartedNodeIsReadyOnlyWithItsKeyShares(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.createKeyBatches(60)
		restarted := s.nodes[4]
		restarted.kill()
		restarted.passDelay = 30 * time.Millisecond
		restarted.start()
		s.waitUntil(recoveryTimeout, "only the shares are missing", func() bool {
			reason := restarted.process.set.CheckReady()
			s.require(reason != nil, "the node is ready before it has loaded its shares")
			return strings.Contains(reason.Error(), "verifying its key shares")
		})
		s.waitUntil(recoveryTimeout, "the node is ready", restarted.process.set.IsReady)
		s.require(!restarted.getStatus(0).IsLoadingShares, "the node is ready while it loads its shares")
	})
}

// The state of the backup is older than the entries' preparations may be, and each pass of its replica takes 300 ms.
func TestReplayPreparesOutdatedEntriesTogether(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		for range 2000 {
			refused := s.newValidPayment()
			refused.body.Intent.Amount++
			submitCommand(s.nodes[0].process.set, 0, s.signPayment(refused), func(ledger.Outcome, error) {})
		}
		s.runFor(500 * time.Millisecond)
		applied, backup := lagging.getStatus(0).Applied, lagging.storage.disks.clone()
		lagging.kill()
		lagging.storage.disks, lagging.passDelay = backup, 300*time.Millisecond
		lagging.start()
		s.runFor(recoveryTimeout / 2)
		s.require(lagging.getStatus(0).Applied >= applied, "the replay applies one entry in each pass")
	})
}

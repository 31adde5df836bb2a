package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const defectiveAmount = 13

// defectiveChain has a runtime error for each transfer of defectiveAmount.
type defectiveChain struct{ chain.Chain }

func (c defectiveChain) Check(transaction []byte, transfer chain.Transfer, limits chain.Limits) (chain.Accepted, *api.Reason) {
	if transfer.Amount == defectiveAmount {
		transaction = transaction[:cap(transaction)+1]
	}
	return c.Chain.Check(transaction, transfer, limits)
}

func TestRuntimeErrorInTheLedgerStopsOnlyItsShard(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(4), func(w *world) {
		drawn := w.drawSettings()
		drawn.shardCount, drawn.largeOperators = 2, 0
		w.createCluster(drawn)
		for id := range cluster.Shard(drawn.shardCount) {
			w.createBusiness(id)
			w.waitForCalls(setupTimeout)
			w.createWallets(w.businesses[id], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
			w.waitForCalls(setupTimeout)
		}
		s := &scenario{world: w, wallet: w.wallets[0]}
		p := s.newPayment(w.wallets[1], history.Request{Payee: w.wallets[1].payees[0], Amount: defectiveAmount})
		s.putPayment(p, nil)
		for range 2 {
			s.killAll()
			for _, n := range s.nodes {
				n.expectsDefect = true
				n.start()
				n.process.chains[api.ChainSolana] = defectiveChain{n.process.chains[api.ChainSolana]}
			}
			s.runFor(3 * time.Second)
			s.require(p.answer == nil && s.hasAlarm(alarm.ReplicaFailed, s.nodes...), "expected an alarm and no answer, got %+v", p.answer)
			// A replica that never learns of the entry's commit only lacks a leader.
			s.require(slices.ContainsFunc(s.nodes, func(n *node) bool {
				return strings.Contains(fmt.Sprint(n.process.set.CheckReady()), string(alarm.ReplicaFailed))
			}), "no node's CheckReady names the alarm")
			other := s.newValidPayment()
			s.putPayment(other, nil)
			s.waitUntil(history.MaxWait, "the other shard signs", func() bool { return other.answer != nil && other.answer.Status == api.StatusSigned })
			s.require(!slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process == nil }), "a node has stopped")
		}
		s.killAll()
		s.healAll() // This start has no defect.
		s.pay(p, api.StatusSigned)
	})
}

package sim

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// The workload counts in micro-dollars. Caps are such that some runs reach them.
const (
	approvalThreshold = 90
	perPaymentLimit   = 100
	setupTimeout      = 5 * time.Second
	// shortTransactionLifetime exceeds history.MaxWait, and ends within most outages.
	shortTransactionLifetime = 3 * time.Second
)

// workload is the random traffic of agents, approvers and admins.
type workload struct {
	*world
	// maxGap bounds the time between two actions.
	maxGap    time.Duration
	isStopped bool
}

// startWorkload creates a business with two wallets in each shard, and then starts the traffic.
func (w *world) startWorkload() *workload {
	l := &workload{world: w, maxGap: drawItem(w, 40*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond)}
	for id := range cluster.Shard(w.shardCount) {
		w.createBusiness(id)
	}
	w.waitForCalls(setupTimeout)
	for _, owner := range w.businesses {
		l.createRandomWallets(owner, 2)
	}
	w.waitForCalls(setupTimeout)
	l.runAction()
	return l
}

func (l *workload) drawCap() api.Amount {
	return drawItem[api.Amount](l.world, 1000, 4000, 100_000, 100_000, 100_000, 100_000)
}

func (l *workload) createRandomWallets(owner *business, count int) {
	id := api.ChainSolana
	if l.hasBaseWallets && (len(l.wallets) == 0 || l.drawPercent(50)) {
		id = api.ChainBase
	}
	l.createWallets(owner, id, count, api.WalletPolicy{
		PerPaymentLimit: perPaymentLimit, DailyCap: l.drawCap(),
		Approvals: []api.ApprovalTier{{Above: approvalThreshold, Required: 1}}, ApprovalTimeoutSeconds: new(uint32(2)),
	})
}

func (l *workload) runAction() {
	if l.isStopped {
		return
	}
	w := l.world
	w.schedule(w.drawDuration(l.maxGap), l.runAction)
	chosen := drawItem(w, w.wallets...)
	switch choice := w.random.IntN(100); {
	case chosen.policy.Frozen && w.drawPercent(60):
		w.editWallet(chosen, func(policy *api.WalletPolicy) { policy.Frozen = false })
	case choice < 55 || len(w.payments) == 0:
		for range drawItem(w, 1, 1, 1, 1, 1, 2, 6) {
			l.startPayment(chosen)
		}
	case choice < 64:
		w.putPayment(l.drawRecentPayment(), nil)
	case choice < 76:
		w.getPayment(l.drawRecentPayment())
	case choice < 79:
		l.startConflict(l.drawRecentPayment())
	case choice < 95:
		w.editWallet(chosen, func(policy *api.WalletPolicy) { l.changePolicy(chosen, policy) })
	case choice < 98:
		w.editBusinessCap(chosen.business, 2*l.drawCap())
	default:
		l.createRandomWallets(chosen.business, 1)
	}
}

func (l *workload) drawRecentPayment() *payment {
	return l.payments[len(l.payments)-1-l.random.IntN(1+l.random.IntN(min(len(l.payments), 12)))]
}

func (l *workload) startPayment(paying *wallet) {
	request := history.Request{Payee: drawItem(l.world, paying.payees...), Amount: api.Amount(1 + l.random.IntN(perPaymentLimit+2))}
	if l.drawPercent(3) {
		request.Defect = api.ReasonTransactionMismatch
	}
	p := l.newPayment(paying, request)
	if p.id%2 == 0 && request.Defect == "" {
		p.validUntil = l.getUnixMilli() + shortTransactionLifetime.Milliseconds()
	}
	l.completePayment(p)
}

// startConflict sends another amount under the request ID of first.
func (l *workload) startConflict(first *payment) {
	request := l.history.GetRequest(first.id)
	if request.ConflictsWith == 0 && !first.hasRival {
		first.hasRival = true
		l.completePayment(l.newPayment(first.wallet, history.Request{Payee: request.Payee, Amount: request.Amount + 1, ConflictsWith: first.id}))
	}
}

func (l *workload) changePolicy(edited *wallet, policy *api.WalletPolicy) {
	switch choice := l.random.IntN(4); {
	case policy.Frozen || choice == 0:
		policy.Frozen = !policy.Frozen
	case choice == 1:
		policy.Payees = edited.payees[l.random.IntN(2):]
	case choice == 2:
		policy.PerPaymentLimit = drawItem[api.Amount](l.world, perPaymentLimit, perPaymentLimit, perPaymentLimit/2)
	default:
		policy.DailyCap = l.drawCap()
	}
}

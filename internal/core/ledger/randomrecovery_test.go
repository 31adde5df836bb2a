package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// recoveryHistory draws payments, recoveries and lists from few names, so that they collide.
type recoveryHistory struct {
	*fixture
	*rand.Rand
	hasPayloadHashes bool
}

func (h recoveryHistory) drawLine() api.LostPayment {
	id := newTransactionID(fmt.Sprint(h.IntN(3)))
	line := api.LostPayment{
		Agent:  listKeys(agent1, agent2, actor{})[h.IntN(3)],
		Wallet: fmt.Sprint("w", h.IntN(2)), RequestID: fmt.Sprint("r", h.IntN(4)+len(h.entries)/8), Payee: newPayee(h.IntN(2)),
		Amount: api.Amount(100 * h.IntN(4)), Fee: 5000 * h.Uint64N(3), TransactionID: id,
	}
	if h.hasPayloadHashes {
		line.PayloadHash[0] = byte(h.IntN(3))
	}
	return line
}

func (h recoveryHistory) applyRandomRecovery() {
	recovery := logformat.Recovery{HoldsSeals: h.IntN(2) == 0, Votes: h.drawVotes()}
	for _, p := range h.ListOpenPayments() {
		if p.Seal != nil && h.IntN(2) == 0 {
			recovery.CommittedSeals = append(recovery.CommittedSeals, getSealID(p))
		}
	}
	for range h.IntN(4) {
		line := h.drawLine()
		recovery.DroppedSeals = append(recovery.DroppedSeals, logformat.DroppedSeal{
			ID: api.Hash(line.TransactionID), Business: "acme", Wallet: line.Wallet, RequestID: line.RequestID, Payee: line.Payee, Amount: line.Amount, Fee: line.Fee,
			Agent: line.Agent, PayloadHash: line.PayloadHash,
		})
	}
	h.recoverShard(recovery)
}

func (h recoveryHistory) sendRandomList() {
	h.call(admin1, "POST", "/freeze", nil)
	list := api.Reconciliation{PolicyVersion: h.store.LoadBusiness("acme").Policy.Version, Payments: []api.LostPayment{}}
	for range h.IntN(4) {
		line := h.drawLineWithWallet()
		line.TransactionID = line.TransactionID[:32*h.IntN(3)]
		line.IsDropped = len(line.TransactionID) < 64 && h.IntN(3) == 0
		line.Agent = cmp.Or(line.Agent, map[bool]api.Key{true: admin1.key}[line.Wallet == "w0"])
		if h.hasPayloadHashes && len(line.TransactionID) == 0 {
			line.PayloadHash[0] = max(line.PayloadHash[0], 1) // Otherwise the line may be ambiguous.
		}
		list.Payments = append(list.Payments, line)
	}
	list.HasMore = h.IntN(5) == 0
	list.CountsOnlyListed = !list.HasMore && h.IntN(4) == 0
	if !h.usesOffsets() {
		h.expect(h.sendPart(list), "ok")
	} else if plan, err := h.planList(list.Payments, reconcile.Options{CountsOnlyListed: list.CountsOnlyListed}); err == nil {
		plan.Parts[0].HasMore = list.HasMore
		h.expect(h.sendPart(plan.Parts[0]), "ok")
	} else if !strings.Contains(err.Error(), "lacks agent") { // A reported seal of drawLine can lack one.
		h.t.Fatal(err)
	}
	h.unfreezeBusiness()
}

func (h recoveryHistory) drawLineWithWallet() api.LostPayment {
	line := h.drawLine()
	if h.store.LoadWallet(h.store.LoadBusiness("acme"), line.Wallet) == nil {
		document := newWalletPolicy()
		document.DailyCap = 1_000_000
		if line.Wallet == "w0" {
			document.AgentLimits = map[api.Key]api.AgentLimits{agent1.key: {TotalCap: &document.DailyCap}, agent2.key: {TotalCap: &document.DailyCap}}
		}
		h.createWallets(document, line.Wallet)
	}
	return line
}

func (h recoveryHistory) sendRandomPayment() {
	line := h.drawLineWithWallet()
	body := h.newPayment(line.Wallet, line.RequestID, h.IntN(2), line.Amount+1)
	p := h.call(agent1, "PUT", "/wallets/"+line.Wallet+"/payments/"+line.RequestID, body).Open
	if p == nil || p.Phase != record.PhaseSigning || h.IntN(4) == 0 {
		return
	}
	seal := newSeal(p)
	if h.apply(logformat.AppendSeal(nil, seal)); h.IntN(3) == 0 {
		h.recordSeals(seal)
	}
}

// A recovery imports a copy only if its totals follow from its events, so every honest state must pass that check.
func TestRandomRecoveriesLeaveAnImportableState(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := recoveryHistory{newEmptyFixture(t, seed), rand.New(rand.NewPCG(seed, 1)), seed >= 200}
			if seed >= 100 && seed < 250 {
				h.entryVersion = logformat.EntryVersion4
			} else if seed >= 300 {
				h.entryVersion = logformat.EntryVersion5
			}
			for range h.IntN(3) {
				h.applyRandomRecovery()
			}
			h.expect(h.call(platform, "PUT", "", newBusinessPolicy()), "ok")
			for range 40 {
				if h.IntN(20) == 0 {
					h.entryVersion = 0
				}
				switch h.IntN(8) {
				case 0:
					h.applyRandomRecovery()
				case 1, 2:
					h.sendRandomList()
				case 3:
					h.advance([]time.Duration{time.Second, 6 * time.Minute, 23 * time.Hour}[h.IntN(3)])
				default:
					h.sendRandomPayment()
				}
				h.check(h.Flush())
				h.check(checkDerivedState(h.Ledger))
			}
		})
	}
}

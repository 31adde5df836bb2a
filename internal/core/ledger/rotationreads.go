package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// MaxRotationReads bounds the stored rotations that one change may cross, which keeps its entry below an election timeout. A
// change of one wallet or one line may exceed it, so that splitting always helps.
const MaxRotationReads = 20_000

// checkRotationReads returns a problem if rotation would cross too many earlier ones. A key that no rotation has involved crosses none.
func (l *Ledger) checkRotationReads(b *state.Business, rotation *api.AgentRotation) *api.Problem {
	if rotation.NewKey == nil || len(rotation.Wallets) == 1 {
		return nil
	}
	readCount := 0
	for i, id := range rotation.Wallets {
		w := l.store.LoadWallet(b, id)
		if w.CountRotations() == 0 {
			continue
		}
		countReads := func(yield func(policy.Rotation) bool) {
			for earlier := range l.store.ListRotations(w) {
				if readCount++; readCount > MaxRotationReads || !yield(earlier) {
					return
				}
			}
		}
		l.store.NewAgentLoader(w).ComputeExactRotation(&policy.Rotation{OldKey: rotation.OldKey, NewKey: *rotation.NewKey}, countReads, l.meta.Head.Time)
		//guard:reject I7 TestChangeCrossesABoundedNumberOfRotations
		if readCount > MaxRotationReads {
			return api.NewProblem(api.ProblemInvalidRequest,
				"wallets[%d]: new_key is an earlier agent, and the wallets up to %q have had over %d rotations since: use a new key, or rotate fewer wallets at once, as with --prefix", i, id, MaxRotationReads)
		}
	}
	return nil
}

// checkListReads returns a problem if the charges and the refunds of lines would cross too many rotations.
func (l *Ledger) checkListReads(b *state.Business, lines []api.LostPayment) *api.Problem {
	if len(lines) == 1 || !l.hasRule(rule.RotationOverlap) {
		return nil
	}
	readCount := 0
	countReads := func(w *state.Wallet, agent api.Key, version uint64) {
		readCount += len(l.listFirstOwners(w, agent, version)) - 1 + len(l.listLaterRotations(w, version))
	}
	for i, line := range lines {
		w := l.store.LoadWallet(b, line.Wallet)
		if w == nil {
			continue
		}
		if line.Agent != (api.Key{}) {
			countReads(w, line.Agent, l.findLostChargeVersion(b, w, line.Agent))
		}
		earlier, _ := l.store.LoadLostRequest(w.WalletKey, line.RequestID)
		for _, charge := range earlier.Charges {
			if charge.Scope.Has(policy.ScopeAgentCaps) {
				countReads(w, charge.Agent, charge.WalletVersion)
			}
		}
		listed, _ := l.store.LoadListedRequest(w.WalletKey, line.RequestID)
		for _, offset := range listed.Offsets {
			if offset.Kind.IsAgent() {
				countReads(w, offset.Agent, offset.WalletVersion)
			}
		}
		//guard:reject I7 TestChangeCrossesABoundedNumberOfRotations
		if readCount > MaxRotationReads {
			return api.NewProblem(api.ProblemInvalidRequest,
				"payments[%d]: the agents of the lines up to request ID %q have had over %d later rotations in all: send fewer lines in one list", i, line.RequestID, MaxRotationReads)
		}
	}
	return nil
}

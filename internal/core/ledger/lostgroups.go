package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The lost log may have changed a wallet's group, and the admins repeat such an edit before or after their list (lostedits.go).
// So a lost payment counts in its wallet's group at the recovery, and in each one that the wallet has until the unfreeze.

// maxLostGroups bounds the groups that edits add to a state.LostGroups, each of which every lost payment updates.
const maxLostGroups = 16

// mayRepeatLostEdits reports whether b is still under the freeze of a recovery or of a later list.
func (l *Ledger) mayRepeatLostEdits(b *state.Business) bool {
	return l.mayHaveLostPayments(b) || b.Fields.GetUint(record.TagFirstLostCharge) != 0
}

// addLostGroups makes w's lost payments, both earlier and later ones, count in each of names.
func (l *Ledger) addLostGroups(b *state.Business, w *state.Wallet, names ...string) {
	baseline := b.Fields.GetUint(record.TagPayeeBaseline)
	groups := l.store.LoadLostGroups(w, baseline)
	for _, name := range names {
		//guard:reject I4 TestLostPaymentCountsInEachGroupOfItsWallet
		if slices.Contains(groups.Names, name) {
			continue
		}
		if groups.Names = append(groups.Names, name); name != "" {
			//guard:effect I4 TestLostPaymentCountsInEachGroupOfItsWallet
			l.store.EditGroup(b, name).AddCharges(&groups.Charges, l.meta.Head.Time)
			l.markBusinessDirty(b)
		}
	}
	l.store.SaveLostGroups(w, baseline, &groups)
}

// updateLostGroups applies update to the state.LostGroups of w and to each of its groups. The caller marks b as dirty.
func (l *Ledger) updateLostGroups(b *state.Business, w *state.Wallet, baseline uint64, update func(policy.Counters)) {
	groups := l.store.LoadLostGroups(w, baseline)
	update(policy.Counters{policy.OwnerGroup: &groups.Charges})
	for _, name := range groups.Names {
		if name != "" {
			update(policy.Counters{policy.OwnerGroup: &l.store.EditGroup(b, name).Counter})
		}
	}
	l.store.SaveLostGroups(w, baseline, &groups)
}

// chargeLostGroups follows classifyLostCharge, which sets the baseline.
func (l *Ledger) chargeLostGroups(b *state.Business, w *state.Wallet, charge *record.Charge) {
	if !l.hasRule(rule.SharedCaps) {
		return
	}
	charge.Baseline = b.Fields.GetUint(record.TagPayeeBaseline)
	fee := charge.Scope.SelectFee(policy.ScopeSharedFees, policy.ConvertFee(charge.Fee, w.ChainID))
	l.addLostGroups(b, w, w.Policy.Group)
	l.updateLostGroups(b, w, charge.Baseline, func(counters policy.Counters) { counters.Charge(api.Amount(charge.Amount), fee, charge.Time) })
}

// recordGroupEdit follows the replacement of w's policy, which had the group previous.
func (l *Ledger) recordGroupEdit(b *state.Business, w *state.Wallet, previous string) {
	switch baseline := b.Fields.GetUint(record.TagPayeeBaseline); {
	case baseline == 0 || w.Policy.Group == previous:
	case l.mayRepeatLostEdits(b):
		//guard:effect I4 TestLostPaymentCountsInEachGroupOfItsWallet
		l.addLostGroups(b, w, previous, w.Policy.Group)
	case len(l.store.LoadLostGroups(w, baseline).Names) == 0: // A later list may name a payment of w.
		//guard:effect I4 TestLaterListCountsInTheGroupAtTheRecovery
		l.addLostGroups(b, w, previous)
	}
}

// checkLostGroupCount returns a problem if next would exceed maxLostGroups.
func (l *Ledger) checkLostGroupCount(b *state.Business, w *state.Wallet, next *api.WalletPolicy) *api.Problem {
	if next.Group == w.Policy.Group || !l.mayRepeatLostEdits(b) {
		return nil
	}
	//guard:reject I7 TestWalletJoinsBoundedGroupsBeforeTheUnfreeze
	if names := l.store.LoadLostGroups(w, b.Fields.GetUint(record.TagPayeeBaseline)).Names; len(names) >= maxLostGroups && !slices.Contains(names, next.Group) {
		return api.NewProblem(api.ProblemInvalidRequest, "wallet %q has had %d groups since a loss of data: lift the business's freeze before you give it another", w.ID, len(names))
	}
	return nil
}

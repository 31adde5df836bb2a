package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds rule.RotationOverlap. A key's totals sum a set of payments, and a rotation adds the old key's set to the new key's.

// rotateAgentSpending must precede the change of w's policy.
func (l *Ledger) rotateAgentSpending(w *state.Wallet, oldKey, newKey api.Key) {
	load, empty, now := l.store.NewAgentLoader(w), policy.AgentSpending{}, l.meta.Head.Time
	if !w.Policy.HasAgentLimits(oldKey) && !w.Policy.HasAgentLimits(newKey) && load(oldKey) == empty && load(newKey) == empty {
		return
	}
	previous, next := load.ComputeRotation(oldKey, newKey, now)
	if l.hasRule(rule.RotationOverlap) {
		rotation := policy.Rotation{OldKey: oldKey, NewKey: newKey, Version: w.Policy.Version + 1, LogIndex: l.meta.Head.Index}
		previous, next = load.ComputeExactRotation(&rotation, l.store.ListRotations(w), now)
		l.markUnstoredSuccessors(w, oldKey)
		l.store.AppendRotation(w, &rotation)
		l.markWalletDirty(w)
	}
	l.store.SaveAgentSpending(w, oldKey, previous)
	//guard:effect I4 TestAgentLimitsAndTotalsFollowRotations
	l.store.SaveAgentSpending(w, newKey, next)
}

// markUnstoredSuccessors sets MayOverlap for the keys that entry version 4 has given payments of oldKey.
func (l *Ledger) markUnstoredSuccessors(w *state.Wallet, oldKey api.Key) {
	successors, _ := l.store.NewAgentLoader(w).ListUnstoredSuccessors(oldKey)
	for _, key := range successors {
		spending := l.store.LoadAgentSpending(w, key)
		spending.MayOverlap = true
		l.store.SaveAgentSpending(w, key, spending)
	}
}

// findLostChargeVersion returns the earliest version of w's policy that a lost payment of agent counts under. The payment may
// have preceded the rotations since the latest recovery, and those since the agent's last seal.
func (l *Ledger) findLostChargeVersion(b *state.Business, w *state.Wallet, agent api.Key) uint64 {
	version, recoveryIndex := w.Policy.Version, b.Fields.GetUint(record.TagRecoveryIndex)
	// An unstored rotation has no log index, so it may follow any recovery before entry version 5.
	isEarlierRecovery := l.meta.Fields.GetUint(record.TagMayHaveLostBusinesses) == 0
	switch spending := l.store.LoadAgentSpending(w, agent); {
	case spending.HasUnstoredRotation() || spending.Unstored.NewKey != api.Key{} && (isEarlierRecovery || !spending.HasSealedSinceUnstoredRotation()):
		return 0
	case spending.RotatedVersion != 0:
		version = spending.RotatedVersion - 1
	}
	for rotation := range l.store.ListRotations(w) {
		if recoveryIndex == 0 || rotation.LogIndex < recoveryIndex {
			break
		}
		version = min(version, rotation.Version-1)
	}
	return version
}

func (l *Ledger) refundAgentCharge(w *state.Wallet, charge *record.Charge, amount, fee api.Amount) {
	if !l.hasRule(rule.RotationOverlap) {
		l.refundSuccessors(w, charge, amount)
		return
	}
	l.adjustAgentTotals(w, charge, func(totals *policy.AgentTotals) { totals.Refund(amount, fee, charge.Time) })
}

// listFirstOwners returns agent, and the successors to which rotations that w has not stored pass a charge with version.
func (l *Ledger) listFirstOwners(w *state.Wallet, agent api.Key, version uint64) []api.Key {
	load := l.store.NewAgentLoader(w)
	keys, isListed := []api.Key{agent}, map[api.Key]bool{agent: true, {}: true} // Only a forged copy of a state has a cycle.
	if spending := load(agent); version != 0 && !spending.HasUnstoredRotation() {
		return keys
	}
	for key := load(agent).GetUnstoredRotation().NewKey; !isListed[key]; key = load(key).GetUnstoredRotation().NewKey {
		keys, isListed[key] = append(keys, key), true
	}
	return keys
}

// listLaterRotations returns w's stored rotations after version, newest first.
func (l *Ledger) listLaterRotations(w *state.Wallet, version uint64) (rotations []policy.Rotation) {
	for rotation := range l.store.ListRotations(w) {
		if rotation.Version <= version {
			break
		}
		rotations = append(rotations, rotation)
	}
	return rotations
}

// adjustAgentTotals calls adjust for each sum that would have charge, had it been sealed under charge.WalletVersion.
func (l *Ledger) adjustAgentTotals(w *state.Wallet, charge *record.Charge, adjust func(*policy.AgentTotals)) {
	isOwner := make(map[api.Key]bool) // It has an entry for each key with the charge.
	adjustKey := func(key api.Key, isInherited, isPassed bool) {
		spending := l.store.LoadAgentSpending(w, key)
		if adjust(&spending.AgentTotals); isInherited {
			adjust(&spending.Inherited)
		}
		if isPassed && !spending.HasUnstoredRotation() {
			adjust(&spending.Unstored.Passed)
		}
		l.store.SaveAgentSpending(w, key, spending)
		isOwner[key] = !isInherited
	}
	owners := l.listFirstOwners(w, charge.Agent, charge.WalletVersion)
	for index, key := range owners {
		adjustKey(key, false, index+1 < len(owners))
	}
	for age, rotation := range slices.Backward(l.listLaterRotations(w, charge.WalletVersion)) {
		isFromOwner, hasCharge := isOwner[rotation.OldKey]
		if isFromOwner {
			adjust(&rotation.Own)
			l.store.ReplaceRotation(w, age, &rotation)
		}
		if _, isAdjusted := isOwner[rotation.NewKey]; hasCharge && !isAdjusted {
			//guard:effect I4 TestLostPaymentCountsForEveryKeyOfALongChain
			adjustKey(rotation.NewKey, true, false)
		}
	}
}

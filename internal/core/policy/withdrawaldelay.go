package policy

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

// The withdrawal delay keeps a stolen admin key from emptying a business at once. It holds each change that moves money to a new
// address, lifts the business's caps, or would keep the other admins from seeing or stopping those.
// journal/withdrawal-delay.md has the design.

// minRemovalVoters is the number of people who remove admins without the delay, so that a stolen key cannot cancel its own removal.
const minRemovalVoters = 2

// GetWithdrawalDelay returns withdrawal_delay_seconds in milliseconds.
func (b *Business) GetWithdrawalDelay() int64 { return int64(b.WithdrawalDelaySeconds) * 1000 }

// DelaysChange reports whether change waits for the withdrawal delay after voterCount people have voted for it.
// wallet is the policy in force of the wallet that change names, or nil.
func (b *Business) DelaysChange(change *api.Change, wallet *Wallet, voterCount int) bool {
	switch {
	case b.WithdrawalDelaySeconds == 0:
	case change.Withdrawal != nil:
		return b.delaysWithdrawal(change.Withdrawal)
	case change.Batch != nil:
		//guard:reject I1 ledger.TestBatchWaitsForItsUnlistedPayee
		return slices.ContainsFunc(change.Batch.Withdrawals, func(item api.BatchWithdrawal) bool { return b.delaysWithdrawal(&item.Withdrawal) })
	case change.BusinessPolicy != nil:
		return b.delaysEdit(change.BusinessPolicy, voterCount)
	case change.WalletPolicy != nil && wallet != nil:
		return raisesFeeLimits(&wallet.WalletPolicy, change.WalletPolicy)
	}
	return false
}

// raisesFeeLimits reports whether next lets an agent spend SOL or ETH beyond the business's caps. Those do not count the fees of a
// wallet with an explicit fee cap, and their allowance grows with its limit for one payment. A new wallet holds neither coin.
func raisesFeeLimits(current, next *api.WalletPolicy) bool {
	// Even the other chain's key exempts a wallet, which then has a default cap to itself.
	loosens := func(next, current *uint64) bool {
		return (next == nil) != (current == nil) || next != nil && *next > *current
	}
	exceeds := func(next, current *uint64, floor uint64) bool {
		return getOrDefault(next, 0) > max(getOrDefault(current, 0), floor)
	}
	//guard:reject I1 ledger.TestRaisedFeeLimitsOfAWalletWait audit.TestVerifyChecksTheWithdrawalDelay
	if SetsFeeCap(next) && (loosens(next.DailyFeeCapLamports, current.DailyFeeCapLamports) || loosens(next.DailyFeeCapWei, current.DailyFeeCapWei)) {
		return true
	}
	//guard:reject I1 ledger.TestRaisedFeeLimitsOfAWalletWait audit.TestVerifyChecksTheWithdrawalDelay
	return exceeds(next.MaxFeeLamports, current.MaxFeeLamports, DefaultWithdrawalFeeLamports) || exceeds(next.MaxFeeWei, current.MaxFeeWei, DefaultMaxFeeWei)
}

// delaysWithdrawal also holds a raised fee, which could go to a block's builder instead of the payee.
func (b *Business) delaysWithdrawal(withdrawal *api.Withdrawal) bool {
	//guard:reject I1 ledger.TestWithdrawalWaitsForTheDelay
	return !slices.Contains(b.WithdrawalPayees, withdrawal.Payee) || withdrawal.MaxFee > GetDefaultWithdrawalFee(withdrawal.Payee.Chain)
}

func (b *Business) delaysEdit(next *api.BusinessPolicy, voterCount int) bool {
	isRaised := func(current, next *api.Amount) bool { return current != nil && (next == nil || *next > *current) }
	addsPayee := !containsAll(b.WithdrawalPayees, next.WithdrawalPayees)
	//guard:reject I1 ledger.TestEditsThatAvoidTheDelayWait
	if next.WithdrawalDelaySeconds < b.WithdrawalDelaySeconds || addsPayee || isRaised(b.DailyCap, next.DailyCap) || isRaised(b.MonthlyCap, next.MonthlyCap) {
		return true
	}
	// The other admins sweep to a listed payee, and learn of a change from a reader's webhooks. An admin's key has the rule below.
	//guard:reject I1 ledger.TestStolenKeyCannotStopTheSweepOrTheWebhooks
	if !containsAll(next.WithdrawalPayees, b.WithdrawalPayees) || !containsAll(slices.Concat(next.Readers, b.Admins), b.Readers) {
		return true
	}
	isSubset, isEqual := b.compareAdmins(next)
	//guard:reject I1 ledger.TestEditsThatAvoidTheDelayWait
	return !isSubset || !isEqual && voterCount < minRemovalVoters
}

func containsAll[T comparable](list, items []T) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !slices.Contains(list, item) })
}

// RestartsDelays reports whether the changes that wait under b must wait anew under next.
func (b *Business) RestartsDelays(next *api.BusinessPolicy) bool {
	if b.WithdrawalDelaySeconds == 0 {
		return false
	}
	_, isEqual := b.compareAdmins(next)
	//guard:reject I1 ledger.TestDelayRestartsWithOtherAdminsOrAnotherLength
	return !isEqual || next.WithdrawalDelaySeconds != b.WithdrawalDelaySeconds
}

// An adminKey is what decides whether a key can vote, and for whom.
type adminKey struct {
	// person is a name in people, or else the key after a space, which no name has.
	person       string
	credentialID []byte
}

func indexAdmins(document *api.BusinessPolicy) map[api.Key]adminKey {
	admins := make(map[api.Key]adminKey)
	for _, key := range document.Admins {
		admins[key] = adminKey{person: "key " + key.String()}
	}
	for name, person := range document.People { // No key occurs twice, so the order is immaterial.
		if person.Key != nil && slices.Contains(document.Admins, *person.Key) {
			admins[*person.Key] = adminKey{person: name}
		}
		for i := 0; i < len(person.Passkeys) && slices.Contains(person.Roles, api.RoleAdmin); i++ {
			admins[person.Passkeys[i].ComputeKey()] = adminKey{name, person.Passkeys[i].CredentialID}
		}
	}
	return admins
}

// compareAdmins reports whether next has b's quorum and only admin keys of b, of which the same ones share a person.
// isEqual also requires all of them.
func (b *Business) compareAdmins(next *api.BusinessPolicy) (isSubset, isEqual bool) {
	currentAdmins, nextAdmins := indexAdmins(b.BusinessPolicy), indexAdmins(next)
	nextNames, currentNames := make(map[string]string), make(map[string]string)
	for key, admin := range nextAdmins { // The result does not depend on the order.
		current, exists := currentAdmins[key]
		if nextNames[current.person] == "" && currentNames[admin.person] == "" {
			nextNames[current.person], currentNames[admin.person] = admin.person, current.person
		}
		//guard:reject I1 ledger.TestEditsThatAvoidTheDelayWait ledger.TestChangesOfAdminsPasskeysWait
		if !exists || !bytes.Equal(current.credentialID, admin.credentialID) || nextNames[current.person] != admin.person {
			return false, false
		}
	}
	//guard:require I1 ledger.TestEditsThatAvoidTheDelayWait
	isSubset = max(next.AdminQuorum, DefaultAdminQuorum) == b.GetQuorum()
	return isSubset, isSubset && len(nextAdmins) == len(currentAdmins)
}

func validateWithdrawalDelay(document *api.BusinessPolicy) error {
	const maxSeconds = uint32(api.MaxWithdrawalDelay / time.Second)
	switch seconds := document.WithdrawalDelaySeconds; {
	case seconds > maxSeconds:
		return fmt.Errorf("withdrawal_delay_seconds is %d: expected at most %d, which is 30 days", seconds, maxSeconds)
	case seconds == 0 && len(document.WithdrawalPayees) > 0:
		return errors.New("withdrawal_payees restricts nothing without withdrawal_delay_seconds: set the delay, or remove both")
	}
	return checkLength("withdrawal_payees", len(document.WithdrawalPayees), api.MaxWithdrawalPayees)
}

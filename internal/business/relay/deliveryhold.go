package relay

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// An open delivery in no known block has a hold, which updateHold derives from its record and its latest attempts. That hold
// ends through releaseHold, or maxInclusionAge after the payment could last execute. An unchecked, blocked delivery has none.
// The queue's mutex guards both.

const (
	// noBlock says that no block has executed a payment.
	noBlock = 0
	// These are parts of USDC's reasons for reverting a transfer that no later block can execute.
	usedAuthorizationReason    = "authorization is used"
	expiredAuthorizationReason = "authorization is expired"
	// unknownBlockhashReason is a part of a Solana server's reason if a blockhash has expired, or is too new for it.
	unknownBlockhashReason = "Blockhash not found"
)

func (d *delivery) getHoldKey() holdKey { return holdKey{d.Wallet, d.Payment.RequestID} }

// deriveRent returns the lamports that record's message can take from its wallet, or 0 if it is no valid Solana message.
func (q *queue) deriveRent(record *deliveryRecord) uint64 {
	if q.chain != api.ChainSolana {
		return 0
	}
	limits := chain.Limits{MaxFeeLamports: math.MaxUint64, AllowsUnexecutable: true}
	accepted, _ := q.solanaNetwork.Check(record.Payment.Transaction, record.getTransfer(), limits)
	return accepted.Fee
}

// hasFinalRejection reports whether the block of the latest simulation, or an earlier one, has ended d's authorization.
func (d *delivery) hasFinalRejection() bool {
	return d.rejectionCount >= minRejectionCount &&
		(strings.Contains(d.rejection, usedAuthorizationReason) || strings.Contains(d.rejection, expiredAuthorizationReason))
}

// updateHold must follow each change of d.Block, d.rejectionCount and d.HasPassedPreflight. It never ends a hold that a balance may need.
func (d *delivery) updateHold() {
	if d.Block != noBlock || d.hasFinalRejection() {
		return
	}
	if d.isBlocked && !d.HasPassedPreflight { // The relay has not sent it, so no balance needs its hold.
		d.setHold(time.Time{}, true)
		return
	}
	expiresAt := d.ExpiresAt
	if d.rejectionCount >= minRejectionCount && strings.Contains(d.rejection, unknownBlockhashReason) {
		// ExpiresAt counts from the payment's arrival, which can be long after its signature.
		signedAt := cmp.Or(d.SentDecidedAt, d.Payment.DecidedAt)
		expiresAt = slices.MinFunc([]time.Time{expiresAt, signedAt.Add(chainrpc.MaxConfirmationAge)}, time.Time.Compare)
	}
	d.setHold(expiresAt.Add(maxInclusionAge), !d.HasPassedPreflight)
}

// releaseHold takes a block that is no earlier than any that has executed d, or noBlock.
func (q *queue) releaseHold(d *delivery, block uint64) {
	if block != noBlock {
		q.inclusions.addInclusion(d.Wallet, block, time.Now())
	}
	if d.isAmountHeld() {
		d.setHold(time.Now(), !d.HasPassedPreflight)
	}
}

func (d *delivery) setHold(releaseTime time.Time, mayBeUnfunded bool) {
	key, holds := d.getHoldKey(), d.account.holds
	previous := holds.getHold(key)
	held := hold{
		account: d.account, amount: uint64(d.Payment.Intent.Amount), rent: d.rent, releaseTime: releaseTime,
		mayBeUnfunded: mayBeUnfunded, isDelivered: true, isStored: previous.isStored,
	}
	if held != previous {
		holds.setHold(key, held)
	}
}

func (d *delivery) isAmountHeld() bool {
	return d.account.holds.getHold(d.getHoldKey()).releaseTime.After(time.Now())
}

package relay

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// An open delivery in no known block has a hold, which updateHold derives from its record and its latest attempts. That hold
// ends through releaseHold, or maxInclusionAge after the payment could last execute. The hold of an unchecked delivery, which
// lacks HasPassedPreflight, also ends with rejections that no deposit can end. The queue's mutex guards both.

const (
	// noBlock says that no block has executed a payment.
	noBlock = 0
	// These are parts of USDC's reasons for reverting a transfer that no later block can execute.
	usedAuthorizationReason    = "authorization is used"
	expiredAuthorizationReason = "authorization is expired"
	// unknownBlockhashReason is a part of a Solana server's reason if a blockhash has expired, or is too new for it.
	unknownBlockhashReason = "Blockhash not found"
	// processedReason is a part of a Solana server's reason if a block already has the transaction.
	processedReason = "already been processed"
)

// insufficientFundsPattern matches the reasons that name a balance, and error 0x1 of Solana's token and system programs.
var insufficientFundsPattern = regexp.MustCompile(`balance|custom program error: 0x1\b`)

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

// updateHold must follow each change of d.Block and of d.rejectionCount.
func (d *delivery) updateHold() {
	if d.Block != noBlock || d.hasFinalRejection() {
		return
	}
	expiresAt, isRejected := d.ExpiresAt, d.rejectionCount >= minRejectionCount
	hasUnknownBlockhash := isRejected && strings.Contains(d.rejection, unknownBlockhashReason)
	if hasUnknownBlockhash { // ExpiresAt counts from the payment's arrival, which can be long after its signature.
		signedAt := cmp.Or(d.SentDecidedAt, d.Payment.DecidedAt)
		expiresAt = slices.MinFunc([]time.Time{expiresAt, signedAt.Add(chainrpc.MaxConfirmationAge)}, time.Time.Compare)
	}
	switch releaseTime := expiresAt.Add(maxInclusionAge); {
	case d.HasPassedPreflight || !isRejected:
		d.setHold(releaseTime, false)
	case hasUnknownBlockhash && d.definiteRejection == "": // Until expiresAt, the blockhash may be too new for the server.
		d.setHold(releaseTime, time.Now().After(expiresAt))
	case insufficientFundsPattern.MatchString(d.rejection) || strings.Contains(d.definiteRejection, processedReason):
		d.setHold(releaseTime, true)
	default:
		d.endHold()
	}
}

// releaseHold takes a block that is no earlier than any that has executed d, or noBlock.
func (q *queue) releaseHold(d *delivery, block uint64) {
	if block != noBlock {
		q.inclusions.addInclusion(d.Wallet, block, time.Now())
	}
	d.endHold()
}

// endHold leaves the hold to count against the balances that were read before now, and in full if a block has executed d.
func (d *delivery) endHold() {
	if d.isAmountHeld() {
		isProcessed := strings.Contains(d.definiteRejection, processedReason)
		d.setHold(time.Now(), d.account.holds.getHold(d.getHoldKey()).mayBeUnfunded && !isProcessed)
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

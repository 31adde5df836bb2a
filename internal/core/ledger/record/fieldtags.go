package record

import (
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The tags of the codec.Fields of all stored records. A record gains a field only through a new tag here, which
// only a rule of entry version 4 or later sets. Its positional fields, optional ones included, precede any tagged one.
const (
	_ codec.FieldTag = iota
	// TagDecisionIDs holds, in an open payment, each approver's key and the ID of its latest decision.
	TagDecisionIDs
	// TagDecisionCount holds, in an open payment, the number of decisions that have set an ID.
	TagDecisionCount
	// TagInterruptedAt is the log time of the first evaluation of a payment's current bytes whose signing timed out.
	TagInterruptedAt
	// TagReplacementSteps is the number of steps that an approved payment without an approval deadline still waits for fresh bytes.
	TagReplacementSteps
	// TagRecoveryIndex is the log index of a business's latest logformat.Recovery, and TagEventCountAtRecovery its number of events then.
	// A reconciliation that lists the request ID of a later verdict advances both.
	TagRecoveryIndex
	TagEventCountAtRecovery
	// TagIsReconciled is 1 in a business whose admins have sent a complete list since the latest logformat.FreezeAll.
	TagIsReconciled
	// TagDoubtfulCount and TagDoubtfulAmount are the length and the sum of a business's queue for its next reconciliation.
	TagDoubtfulCount
	TagDoubtfulAmount
	// TagIsChargedLater is 1 in an unsealed payment that a recovery has ended, and left for a reconciliation to charge.
	TagIsChargedLater
	// TagCapWarnings holds, in a charged payment, the name, limit and total of each api.CapWarning.
	TagCapWarnings
	// TagSigningKeys holds, in an open payment, the logformat.SigningKeys of its seal unless those are zero.
	TagSigningKeys
	// TagHasLostTransactions is 1 in a business that has a key with state.PrefixLostTransaction.
	TagHasLostTransactions
	// TagScope is the policy.Scope of the last evaluation that allowed a payment.
	TagScope
	// TagUnlistedTotal holds, in a wallet's counters, the policy.DayTotal of its payments with policy.ScopeUnlistedCap.
	TagUnlistedTotal
	// TagUsage holds, in a business's counters, the DayUsage of its latest day with a final payment.
	TagUsage
	// TagUsageStart is, in the metadata, the log time of the switch to rule.UsageCounts, and TagUncountedBusinesses the number of businesses then.
	TagUsageStart
	TagUncountedBusinesses
	// TagUnconfirmedRecovery is, in the metadata, api.DeniedPayees.UnconfirmedRecovery.
	TagUnconfirmedRecovery
	// TagUnlistedFees holds, in a wallet's counters, the policy.DayTotal of the fees with policy.ScopeUnlistedFees, in micro-dollars.
	TagUnlistedFees
	// TagMonthFees holds, in a wallet's counters, the policy.MonthTotal of the fees with policy.ScopeMonthFees, in micro-dollars.
	TagMonthFees
	// TagBusinessFees holds, in a business's counters, the policy.DayTotal of the fees with policy.ScopeSharedFees, in micro-dollars.
	TagBusinessFees
	// TagMayBeLost is 1 in a business that may have been created again after a recovery, until its first complete list.
	TagMayBeLost
	// TagQueueMode says, in a business, whether a list has told the ledger to charge or to waive its doubtful requests.
	// TagSettlingBusinesses holds, in the metadata, the four-byte numbers of the businesses for which that needs more steps.
	TagQueueMode
	TagSettlingBusinesses
	// TagIsLapsed is 1 in a payment that an edit has returned to pending_approval, until its next PUT.
	TagIsLapsed
	// TagRotationCount is, in a wallet's counters, the number of its stored values of policy.Rotation.
	TagRotationCount
	// TagEditors holds, in a wallet's record or a business's counters, the Editors of its policy.
	TagEditors
	// TagFreezeCount is, in a wallet's or a business's counters, the number of the admins' freezes, and TagFreezeTime the log time of the latest.
	TagFreezeCount
	TagFreezeTime
	// TagMayHaveLostBusinesses is 1 in the metadata from the first recovery that freezes the shard under rule.PlatformConfirmations.
	TagMayHaveLostBusinesses
	// TagPayeeBaseline is, in a business, the log index of the recovery or lost charge from which it stores when each payee was listed.
	TagPayeeBaseline
	// TagFirstLostCharge is, in a business, the log index of the first lost charge of its current freeze.
	TagFirstLostCharge
	// TagDeferredBytes is, in an unsealed payment, the SHA-256 of fresh bytes that got 202 without replacing its own.
	TagDeferredBytes
	// TagRecoveryHash is, in the metadata, the result of ledger.Ledger.GetRecoveryHash.
	TagRecoveryHash
	// TagHasRequestDigest is 1 in an open payment with OpenPayment.HasRequestDigest.
	TagHasRequestDigest
	// TagPin holds, in an open payment, its Pin.
	TagPin
	// TagWasPinned is 1 in a payment that was charged while it was pinned, unless its DecidedAt is its EvaluatedAt.
	TagWasPinned
	// TagGroup is the wallet's group at the last evaluation that allowed a payment. The payment is reserved and charged in that group.
	TagGroup
	// TagEarlierDays and TagEarlierFees are, in a business's counters, the EarlierDays of its policy.Counter's Signed and Fees.
	TagEarlierDays
	TagEarlierFees
	// TagMonthCountStart is, in the metadata, the log time of the switch to rule.SharedCaps, if the shard had a business then.
	TagMonthCountStart
	// TagPayeeWallet is the payee_wallet of a payment's first request.
	TagPayeeWallet
	// TagUnreconciledHash is, in a business, api.Budget.UnreconciledHash.
	TagUnreconciledHash
	// TagOffsetState says, in a business, whether a list of its current freeze has lines, and whether an edit has followed the last list.
	TagOffsetState
	// TagWalletEditCount is, in a business, api.Budget.WalletEditCount.
	TagWalletEditCount

	// TagLimit exceeds every tag.
	TagLimit
)

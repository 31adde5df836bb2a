// Package rule is the table of the ledger's rules that an entry version introduced. Every verdict or stored byte
// that differs between versions depends on one of them, through logformat.EntryVersion.Has.
//
// A released version never gains, loses or changes a rule, so that replaying a log gives the same verdicts.
package rule

// Rule is the first entry version under which a rule applies.
type Rule uint8

// The rules of entry version 2.
const (
	// A new dealing has version 2, and key batches take acceptances, complaints and timeouts. A repair request replaces a
	// complete repair only if its sender saw that repair.
	KeyAcceptances Rule = 2
	// The hash of each admin request that took effect is stored, and replicas sign its receipt from that.
	Acknowledgements Rule = 2
	// A wallet policy may set a daily fee cap.
	FeeCaps Rule = 2
	// An open payment keeps its transaction's fee and expiry.
	TransactionTerms Rule = 2
	// The hash after each entry is stored.
	HeadHistory Rule = 2
	// A business's changes have a daily quota of bytes.
	ChangeQuota Rule = 2
	// Businesses share a shard's pending approvals fairly.
	FairAwaitingQuota Rule = 2
	// The metadata counts new wallets, for placement.
	WalletCount Rule = 2
	// A transaction that can never execute is refused.
	ExecutableTransactions Rule = 2
	// A payment whose memo is its request ID stores no payload key.
	MemoIndex Rule = 2
	// A reservation ends when its agent is removed or expires and, while it is signing, when its authorization expires.
	ReservationDeadlines Rule = 2
	// A rejected request is stored, and never takes effect. The command Rejection adds one that the leader kept out of the
	// log.
	RememberedRejections Rule = 2
	// New keys must be points, and a business policy needs a quorum of proven admins.
	LockoutProtection Rule = 2
	// An approver may retract its approval.
	Retractions Rule = 2
	// A request with a list or a map beyond its limit is malformed, and is not parsed further.
	ItemLimits Rule = 2
	// An abort without its objector's signature is a no-op.
	SignedAborts Rule = 2
	// Admins may withdraw, close a wallet and rotate an agent.
	WalletLifecycle Rule = 2
	// A platform key may freeze a business.
	PlatformFreeze Rule = 2
	// A vote that does not complete its quorum is an event.
	PendingChangeEvents Rule = 2
)

// The rules of entry version 3.
const (
	// An admin's freeze of a frozen target ends authorized withdrawals and earlier votes to lift it.
	FreezeRenewal Rule = 3
	// An edit that removes a policy key must name a schema that has the key.
	PolicySchema Rule = 3
	// A withdrawal with the default max_fee equals one without it.
	EquivalentWithdrawals Rule = 3
	// A SOL transfer that can never execute is refused.
	ExecutableSOLTransfers Rule = 3
	// Stored bytes count against the sender's key, and a copy of a charged request passes the quota.
	SenderQuota Rule = 3
	// Removals and unfreezes are exempt from the change quota, or have their own totals.
	UrgentChanges Rule = 3
	// A repeated vote does not store its change again.
	IdempotentVotes Rule = 3
	// Beyond the change quota, a policy that follows from a revocation is stored as the revoked key.
	CompactRevocations Rule = 3
	// A signature that is recorded more than 30 s after its seal is indexed.
	DelayedRecordIndex Rule = 3
	// An entry ends all overdue reservations, not only 1,000.
	UnboundedExpiry Rule = 3
	// An open payment stores the order of each approver's decisions, and a stop that found it signing.
	DecisionOrder Rule = 3
	// A payment's stored retractions are bounded.
	BoundedRetractions Rule = 3
	// An open payment stores the latest timestamp of a PUT that found it pending or had other bytes.
	ConflictTimestamps Rule = 3
	// Expired bytes cost a payment no approval, and no request ID if they were valid when they were sent.
	ReplaceableExpiredBytes Rule = 3
	// An abort may carry a digest that holds for all of a payment's evaluations.
	ObjectionDigests Rule = 3
	// A record without a valid signature is a no-op. The command Failure needs four signed mask shares that prove the seal
	// bad.
	VerifiedRecords Rule = 3
	// From a recovery's freeze until it is lifted, unsealed payments fail as outcome_unknown, and count in full.
	UnknownOutcomes Rule = 3
	// The command Divergence supersedes the refusals and discards the open seals since a log time.
	Divergences Rule = 3
	// A business without a daily_cap refuses a payment only if its reservations would overflow.
	SaturatingTotals Rule = 3
	// The nonce of a FreezeAll or a Renumbering raises the offset of all events' sequence numbers.
	SequenceOffsets Rule = 3
	// The state holds the lag of the last timestamp behind log time, and the number of entries since it.
	TimestampTracking Rule = 3
	// A checkpoint command may name the index after which the checkpoint includes the log.
	CheckpointLogs Rule = 3
)

// The rules of entry version 4.
const (
	// The request kinds from ReconcileBusiness on are known.
	Version4Requests Rule = 4
	// A request with valid_until gets a rejection for invalid or late bytes, and is not sealed from that time on. A payment or
	// withdrawal whose signing times out, or whose bytes fail a new evaluation, becomes approved.
	ReplaceableBytes Rule = 4
	// The commands SealBlock and RecordBlock are known, and a seal names its keys.
	SigningBlocks Rule = 4
	// The commands ChangeChunk and ChunkedChange are known.
	ChunkedChanges Rule = 4
	// Stored records may have codec.Fields, and the metadata always has them.
	TaggedFields Rule = 4
	// A pending change that ends without effect leaves its reason in the state.
	DiscardedChanges Rule = 4
	// Old events and entry hashes may move to history segments. A seal that evaluates its payment again reads no event.
	HistorySegments Rule = 4
	// A business policy may have readers.
	Readers Rule = 4
	// A wallet policy may have unlisted_payees and agent_limits.
	ScopedCaps Rule = 4
	// A passkey may sign a request. A business policy may have people and payee names, and an approval tier may name its approvers.
	Passkeys Rule = 4
	// An edit may name the hash of the policy that it replaces.
	BaseHashes Rule = 4
	// A payment stores the caps that it took to api.CapWarningPercent.
	CapWarnings Rule = 4
	// A business counts its signed and refused payments of each day.
	UsageCounts Rule = 4
	// A decision names the one that it replaces, and timestamps order none. A payment takes a bounded number of them.
	DecisionIDs Rule = 4
	// An edit may name the freeze that it lifts, and must name a repeated one. Timestamps order no freeze.
	FreezeIDs Rule = 4
	// The hash of each executed decision, cancellation and withdrawal transaction is stored.
	ExecutedCommands Rule = 4
	// From a recovery's freeze until it is lifted, a new request ID is rejected. The command Recovery replaces Divergence, and the
	// admins' list of lost payments must precede the unfreeze. No other request ID can have their bytes.
	Reconciliations Rule = 4
	// The log switches the manifest in force, and deals the seeds and shares of each key epoch after the first.
	KeyEpochs Rule = 4
)

// The rules of entry version 5.
const (
	// A seal of a retired key epoch that fewer than three operators can open fails as seal_lost, not as bad_share.
	LostSeals Rule = 5
	// A reconciliation's line replaces its transaction's amount, payee and agent, and what the recovery knew of them. A list that a
	// later one has replaced is rejected, and the unlisted payments are charged in steps.
	ReplacingLists Rule = 5
	// A FreezeAll or a Renumbering is a no-op unless the next command is a Recovery that three operators have signed for that entry.
	ApprovedRecoveryFreezes Rule = 5
	// Each recovery that freezes a shard stops its payments until the platform confirms its restrictions. A business that is
	// created before then needs a reconciliation, and so does a later one that is not stated to be new.
	PlatformConfirmations Rule = 5
	// A failed seal of a request with an invalid signature is a refusal, and counts against no cap.
	ForgedRequestRefunds Rule = 5
	// Every edit that lifts a freeze must name it, and only the sender of a freeze can predict its ID.
	NamedFreezes Rule = 5
	// A key's freezes of one target with one call ID take effect once, whatever their timestamps.
	FreezeCallIDs Rule = 5
	// An edit that removes all readers must name a schema that has them.
	ReaderSchema Rule = 5
	// An admin's freeze discards the pending withdrawals of its target, which then take no further vote.
	FrozenWithdrawalVotes Rule = 5
	// Only its admins' requests use a business's change quota, and only a former admin may repeat the business policy.
	AdminOnlyQuota Rule = 5
	// A rotation must not replace an agent that expires with a listed one that does not.
	RotationKeepsExpiry Rule = 5
	// A passkey cannot list a new agent, whatever its expiry.
	PasskeyAddsNoAgent Rule = 5
	// The dollar caps of an agent, of unlisted payees, of a month and of a business also bound the sum of their payments' fees.
	ScopedFeeCaps Rule = 5
	// A wallet stores its rotations, so that each payment counts once for every key that they have passed it to.
	RotationOverlap Rule = 5
	// Two payees share no payee_daily_cap, even if their fingerprints are equal.
	DistinctPayees Rule = 5
	// A PUT of a waiting payment counts its approvals under the current policies, as a read does.
	CurrentApprovals Rule = 5
	// An edit returns the payments that it leaves without enough approvals to pending_approval.
	LapsedApprovals Rule = 5
	// A retraction also drops the approvals of keys that are no longer approvers.
	RetractionDropsRemovedKeys Rule = 5
	// Expired bytes cost no request ID, whatever the request's timestamp.
	AllExpiredBytes Rule = 5
	// A step of the wait for fresh bytes that ends late restarts that wait.
	RestartedReplacementWait Rule = 5
	// A repeated approval must name the decision that it replaces.
	NamedRepeatedApprovals Rule = 5
	// The rejections of platform keys have their own group. A request that only the rejection of its interval stops gets 429.
	RejectionGroups Rule = 5
	// An edit must name the policy that it replaces, unless its sender's key has voted for that policy.
	NamedBases Rule = 5
	// A vote for a withdrawal that may predate an admin's freeze must name the number of such freezes.
	FreezeCounts Rule = 5
	// A payment that payments_per_minute allows at its own timestamp, but not at log time, gets 429 and keeps its request ID.
	LaggingRateLimits Rule = 5
	// A lost payment counts for unlisted_payees as its line says, or else unless its payee has been listed ever since the recovery.
	// Until the unfreeze, a wallet with a lost payment of no agent cannot gain agent_limits.
	LostPolicyEdits Rule = 5
	// The fee of a lost payment counts for its month and its business even if its wallet has an explicit daily fee cap.
	LostFeeScopes Rule = 5
	// A wallet whose key is abandoned takes no payment or withdrawal.
	AbandonedWallets Rule = 5
	// A dropped seal without an ID is a request that may have been signed, unless this log has decided its request ID.
	DroppedRequests Rule = 5
	// A discarded seal that is reconciled on a later day counts once in the totals of its month and its agent.
	MovedSeals Rule = 5
	// A line with the bytes of a held seal is rejected without a signature of the wallet. A fee payer's signature is none.
	ListedSignatures Rule = 5
	// The payload hashes of a request ID's lines and dropped seals decide which of them describe one transaction.
	ListedPayloads Rule = 5
	// A USDC transfer on Base is refused if its gas limit does not cover the storage accesses of that contract and its proxy.
	USDCGasFloor Rule = 5
	// The proof of a passkey's freeze may be a renewal, which the key in its call ID has signed.
	FreezeRenewalProofs Rule = 5
	// Solana bytes without a valid_until are not signed again from one signing timeout after their first evaluation.
	ShortBlockhashes Rule = 6
)

// The rules of entry version 6.
const (
	// The digest that signers approve and a seal names also covers the agent's signed request.
	RequestDigests Rule = 6
	// The commands OpenRound, CloseRound, VoidRound and SealRound are known. A Failure and a Recovery may have votes.
	DirectRounds Rule = 6
	// A payment may refer to the fields of earlier ones in its entry, and a seal may hold only a prefix of its digest.
	ShortCommands Rule = 6
	// A business policy may have monthly_cap and groups, and a wallet policy group. Every business counts its month.
	SharedCaps Rule = 6
	// A wallet policy may have internal_transfers, and a payment payee_wallet.
	InternalTransfers Rule = 6
	// A Checkpoint may ask for a certified state.
	CertifiedStates Rule = 6
	// An edit that fails both the check of its schema and that of its base hash gets the problem of the first.
	SchemaBeforeBaseHash Rule = 6
	// A business policy may have withdrawal_delay_seconds and withdrawal_payees.
	WithdrawalDelays Rule = 6
	// The request kind SendWalletBatch is known.
	WalletBatches Rule = 6
	// Each admin's latest freeze of a frozen target is stored.
	RepeatedFreezes Rule = 6
	// A discarded change keeps its proposer and a small policy. A discarded edit is forgotten when it is sent again.
	DiscardedContent Rule = 6
	// A reconciliation's lines have offsets, which replace those of their request IDs. Nothing else counts, and the last part names
	// the hash of the payments that were open or reported. After a later edit, the unfreeze needs another list.
	Offsets Rule = 6
)

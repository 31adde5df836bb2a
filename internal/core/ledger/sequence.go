package ledger

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A recovery can lose events whose sequence numbers consumers hold as cursors. So the nonce of its freeze is its
// time in Unix microseconds, and is added to the sequence numbers of all events in the shard, earlier ones included. Those exceed
// every lost one, even after two recoveries from one backup, because no business has an event in each microsecond.
const (
	// minSequenceOffset excludes the nonces from before logformat.EntryVersion3, which were log indexes.
	minSequenceOffset = 1 << 48
	// maxNonceTime and nonceDivisor keep the offset below (1 + 5/8)·2^52, whatever nonces the operators sign. That
	// leaves 10^15 events before a sequence number is no longer exact in a float64.
	maxNonceTime = 1 << 52
	nonceDivisor = 8
)

// raiseSequenceOffset takes an operator's previous and new nonce. If a false time has put the offset ahead of
// nonce, it grows with the time between the two, so that each operator can exhaust only its own part of the range.
func raiseSequenceOffset(m *record.Metadata, previous, nonce uint64) {
	switch previous, nonce = min(previous, maxNonceTime), min(nonce, maxNonceTime); {
	case !m.Version.Has(rule.SequenceOffsets) || nonce < minSequenceOffset:
	case nonce > m.SequenceOffset:
		m.SequenceOffset = nonce
	default:
		m.SequenceOffset += (nonce - previous) / nonceDivisor
	}
}

// acceptRecoveryNonce stores the nonce of signed and returns true, if its operator has signed statement and it is no replay.
// An approval is valid for one entry only. It replaces the order of the nonces, which the source cannot know before it has
// applied its uncommitted entries.
func (l *Ledger) acceptRecoveryNonce(signed logformat.FreezeAll, statement []byte) bool {
	//guard:reject I1 TestFreezeAll only=l.
	if !signed.Operator.IsValid() || signed.Nonce <= l.meta.FreezeNonces[signed.Operator-1] && !l.hasRule(rule.ApprovedRecoveryFreezes) ||
		!l.store.Manifest.VerifyStatement(signed.Operator, statement, signed.Signature) {
		return false
	}
	previous := l.meta.FreezeNonces[signed.Operator-1]
	nonce := max(signed.Nonce, previous+1, previous) // The sum can overflow.
	raiseSequenceOffset(&l.meta, previous, nonce)
	l.meta.FreezeNonces[signed.Operator-1] = nonce
	return true
}

// ChooseFreezeNonce returns the nonce for operator's logformat.FreezeAll or logformat.Renumbering in a recovery at the time now.
func (l *Ledger) ChooseFreezeNonce(operator cluster.Operator, now time.Time) uint64 {
	// The last operand is for a newcomer, if the same entry switches the epoch and lowers a nonce that has no successor.
	previous := l.meta.FreezeNonces[operator-1]
	return max(uint64(max(now.UnixMicro(), minSequenceOffset)), previous+1, min(previous, maxNonceTime)+1)
}

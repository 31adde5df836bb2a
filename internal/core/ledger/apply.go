package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// The tags of the verdicts that the head's hash covers.
const (
	verdictMalformed = iota + 1
	verdictProblem   // the HTTP status, in one byte
	verdictEvent     // the head of the business's event chain
	verdictPhase     // a payment's phase and digest
	verdictProposal  // a change's ID and its number of votes
	verdictKeyBatch  // the kind of a key message that was accepted
	verdictKeyRoot   // the Merkle root of a key batch
	verdictRejection // the key of a rejection that is remembered
	verdictKeyEpoch  // nothing: the state.EpochProgress changed
)

// The bounds on the fields of commands that a coordinator chooses.
const (
	maxSealRSize        = 128
	maxSignatureSize    = 128
	maxAbortMessageSize = 256
)

// applyCommands executes the commands of entry, up to the first malformed one.
func (l *Ledger) applyCommands(entry []byte) {
	commands, err := l.decoder.DecodeCommands(entry)
	for window := range slices.Chunk(commands, PrefetchWindow) {
		l.prefetcher.prefetchCommands(window)
		l.applyWindow(window)
	}
	if err != nil {
		l.verdicts = append(l.verdicts, verdictMalformed)
	}
	l.decoder.Reset()
}

// applyWindow executes at most PrefetchWindow commands, and verifies their records together.
func (l *Ledger) applyWindow(window []logformat.Command) {
	signatures := l.windowSignatures[:len(window)]
	defer clear(signatures)
	for i, command := range window {
		record, isRecord := command.(*logformat.Record)
		if !isRecord {
			l.applyCommand(command)
			continue
		}
		if l.hasRule(rule.VerifiedRecords) && signatures[i].Wallet == nil && record.Signature != nil && l.findSealedPayment(record.Payment) != nil {
			l.verifyRecords(window[i:], signatures[i:])
		}
		l.applyRecord(record, signatures[i].IsValid)
	}
}

func (l *Ledger) applyCommand(command logformat.Command) {
	switch command := command.(type) {
	case *logformat.CompactPayment:
		l.applyCompactPayment(command)
	case *logformat.Seal:
		l.applySeal(command)
	case *logformat.Failure:
		l.applyFailure(command)
	case *logformat.SignedCall:
		l.applySignedCall(command)
	case *logformat.Abort:
		l.applyAbort(command)
	case *logformat.KeyMessage:
		l.applyKeyMessage(*command)
	case *logformat.ProposeEpoch:
		l.applyProposeEpoch(command)
	case *logformat.SwitchEpoch:
		l.applySwitchEpoch(command)
	case *logformat.DealSeeds:
		l.applyDealSeeds(command)
	case *logformat.Reshare:
		l.applyReshare(command)
	case *logformat.Rejection:
		l.applyRejection(command)
	case *logformat.FreezeAll:
		l.applyFreezeAll(*command)
	case *logformat.Renumbering:
		l.acceptRecoveryNonce(logformat.FreezeAll(*command), command.AppendStatement(nil, l.store.ClusterID, l.store.Shard))
	case *logformat.Recovery:
		l.applyRecovery(command)
	case *logformat.Divergence:
		l.applyDivergence(command)
	case *logformat.Checkpoint:
		if l.store.Err == nil {
			l.observer.HandleCheckpoint(*command)
		}
	}
}

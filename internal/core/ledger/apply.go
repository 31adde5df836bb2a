package ledger

import (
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
	verdictPins      // the members that an OpenRound has pinned
	verdictPin       // the next state of a pin, and its named signers
)

// The bounds on the fields of commands that a coordinator chooses.
const (
	maxSignatureSize    = 128
	maxAbortMessageSize = 256
)

// maxBatchStartsPerEntry bounds the DealSeeds and Reshare commands of one entry that are executed. Each has a few bytes,
// and can store a batch of 64 keys.
const maxBatchStartsPerEntry = 16

// applyCommands executes the commands of entry, up to the first malformed one.
func (l *Ledger) applyCommands(entry *PreparedEntry) {
	if !entry.isDecoded {
		entry.decode()
	}
	l.takeChunkedChange(entry)
	l.pinned, l.batchStartCount = entry.pinned.byKey, 0
	defer func() { l.pinned, l.createdPayments = nil, truncate(l.createdPayments) }()
	for i, command := range entry.commands {
		if i%PrefetchWindow == 0 {
			l.prefetchCommands(entry.commands[i:])
		}
		if record, isRecord := command.(*preparedRecord); isRecord {
			l.applyRecord(record.Record, l.hasRule(rule.VerifiedRecords) && l.isValidRecord(entry.commands[i:]))
		} else if !l.applyRecoveryCommand(entry.commands, i) {
			l.applyCommand(command)
		}
		l.prepared = nil
	}
	if entry.isMalformed {
		l.verdicts = append(l.verdicts, verdictMalformed)
	}
}

func (l *Ledger) applyCommand(command logformat.Command) {
	switch command := command.(type) {
	case *preparedPayment:
		l.createdPayments = append(l.createdPayments, nil)
		l.applyCompactPayment(command)
	case *logformat.OpenRound:
		l.applyOpenRound(command)
	case *logformat.CloseRound:
		l.applyCloseRound(command)
	case *logformat.VoidRound:
		l.applyVoidRound(command)
	case *logformat.SealRound:
		l.applySealRound(command)
	case *logformat.Seal:
		l.applySeal(command)
	case *logformat.Failure:
		l.applyFailure(command)
	case *preparedCall:
		if command.call.Kind == logformat.PutPayment {
			l.createdPayments = append(l.createdPayments, nil)
		}
		l.applySignedCall(command)
	case *logformat.ChangeChunk:
		l.applyChangeChunk(command)
	case *logformat.ChunkedChange: // takeChunkedChange found no call.
		l.verdicts = append(l.verdicts, verdictMalformed)
	case *logformat.Abort:
		l.applyAbort(command)
	case *logformat.KeyMessage:
		l.applyKeyMessage(*command)
	case *logformat.ProposeEpoch:
		l.applyProposeEpoch(command)
	case *logformat.SwitchEpoch:
		l.applySwitchEpoch(command)
	case *logformat.RecoverEpochs:
		l.applyRecoverEpochs(command)
	case *logformat.DealSeeds:
		if l.reserveBatchStart() {
			l.applyDealSeeds(command)
		}
	case *logformat.Reshare:
		if l.reserveBatchStart() {
			l.applyReshare(command)
		}
	case *logformat.Rejection:
		l.applyRejection(command)
	case *logformat.Divergence:
		l.applyDivergence(command)
	case *logformat.Checkpoint:
		if l.store.Err == nil {
			l.observer.HandleCheckpoint(*command)
		}
	}
}

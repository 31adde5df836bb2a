// Package logformat defines the permanent formats of a shard's log: entries, their commands, and the
// statements that operators sign about them.
package logformat

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// EntryVersion selects the commands that a log entry may hold and the rules that the ledger applies to
// them. A released version never changes, so that replaying a log gives the same verdicts.
type EntryVersion uint8

// The entry versions. Package rule lists what each one adds.
const (
	EntryVersion1 EntryVersion = iota + 1
	EntryVersion2
	EntryVersion3
	EntryVersion4
	EntryVersion5
	EntryVersion6

	// CurrentEntryVersion is the version that this release writes.
	CurrentEntryVersion = EntryVersion6
)

// Has reports whether r applies under version v.
func (v EntryVersion) Has(r rule.Rule) bool { return v >= EntryVersion(r) }

// An entry is a version byte, a timestamp of six big-endian bytes, and any number of commands. Each
// command is a tag followed by its fields. A new tag requires a new version.
const entryHeaderSize = 7

const (
	tagRequest = iota + 1
	tagCompactPayment
	tagSeal
	tagAbort
	tagRecord
	tagKeyMessage
	tagFreezeAll
	tagCheckpoint
	tagSignedAbort // from EntryVersion2 on
	tagRejection
	tagRenumbering // from EntryVersion3 on
	tagFailure
	tagDivergence
	tagCheckpointWithLog
	// The tags of EntryVersion4. One that readCommand does not decode is reserved, and malformed.
	tagCompactPaymentWithQuery
	tagPaymentBlock
	tagSealBlock
	tagRecordBlock
	tagChangeChunk
	tagChunkedChange
	tagCloseSegment
	tagProposeEpoch
	tagSwitchEpoch
	tagDealSeeds
	tagReshare
	tagRecoverEpochs
	tagPasskeyRequest
	tagRecovery
	// The tags of EntryVersion6.
	tagOpenRound
	tagCloseRound
	tagVoidRound
	tagSealRound
	tagFailureWithVotes
	tagRecoveryWithVotes
	tagCertifiedCheckpoint
	tagDeltaPayment
	tagShortSealBlock
)

// EncodeEntry returns the log entry for concatenated commands. timestamp is the leader's Unix time in
// milliseconds, below 2^48.
func EncodeEntry(timestamp int64, commands []byte) []byte {
	entry := append(make([]byte, 0, entryHeaderSize+len(commands)), byte(CurrentEntryVersion))
	entry = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(entry, uint16(timestamp>>32)), uint32(timestamp))
	return append(entry, commands...)
}

// ReadEntryVersion returns the version of entry, or zero if entry is shorter than a header.
func ReadEntryVersion(entry []byte) EntryVersion {
	if len(entry) < entryHeaderSize {
		return 0
	}
	return EntryVersion(entry[0])
}

// ReadEntryTimestamp returns the timestamp of entry, and false if entry lacks the header of a known version.
func ReadEntryTimestamp(entry []byte) (int64, bool) {
	if version := ReadEntryVersion(entry); version < EntryVersion1 || version > CurrentEntryVersion {
		return 0, false
	}
	return int64(binary.BigEndian.Uint16(entry[1:]))<<32 | int64(binary.BigEndian.Uint32(entry[3:])), true
}

// CheckVersion returns codec.ErrUnknownVersion if entry has a later version than this release reads.
func CheckVersion(entry []byte) error {
	if version := ReadEntryVersion(entry); version > CurrentEntryVersion {
		return fmt.Errorf("%w: entry has version %d, expected %d", codec.ErrUnknownVersion, version, CurrentEntryVersion)
	}
	return nil
}

// Command is a pointer to a SignedCall, CompactPayment, Seal, Abort, Record, Failure, KeyMessage, FreezeAll,
// Checkpoint, Rejection, Renumbering, Divergence, Recovery, or a command in chunk.go, keyepoch.go, directround.go or void.go.
// A block is decoded to its members.
type Command any

// CommandDecoder decodes entries, and reuses its memory for the commands that every payment has.
// Its zero value is ready to use.
type CommandDecoder struct {
	commands []Command
	seals    []Seal
	records  []Record
	// deltaPayments holds the commands of PaymentEncoder so far.
	deltaPayments []*CompactPayment
}

// Reset invalidates the result of DecodeCommands, and drops all references to its entry.
func (c *CommandDecoder) Reset() {
	clear(c.commands)
	clear(c.seals)
	clear(c.records)
	clear(c.deltaPayments)
	c.commands, c.seals, c.records, c.deltaPayments = c.commands[:0], c.seals[:0], c.records[:0], c.deltaPayments[:0]
}

// DecodeCommands returns the commands of entry, up to the first malformed one, for which it returns
// codec.ErrMalformed. Byte slices in the commands alias entry. The result, and each Seal and Record in it, is
// valid until the next call.
func (c *CommandDecoder) DecodeCommands(entry []byte) ([]Command, error) {
	c.Reset()
	if _, ok := ReadEntryTimestamp(entry); !ok {
		return nil, fmt.Errorf("%w: invalid entry header", codec.ErrMalformed)
	}
	for d := codec.NewDecoder(entry[entryHeaderSize:]); d.Len() > 0; {
		command := c.readCommand(&d, ReadEntryVersion(entry))
		if err := d.Err(); err != nil {
			return c.commands, err
		}
		switch block := command.(type) {
		case SealBlock:
			c.commands = appendMembers(c.commands, block)
		case RecordBlock:
			c.commands = appendMembers(c.commands, block)
		default:
			c.commands = append(c.commands, command)
		}
	}
	return c.commands, nil
}

func (c *CommandDecoder) readCommand(d *codec.Decoder, version EntryVersion) Command {
	switch tag := d.ReadUint8(); tag {
	case tagRequest:
		if call := ReadSignedCall(d); call.Kind.IsKnownAt(version) && call.Assertion == "" {
			return &call
		}
	case tagPasskeyRequest:
		if call := ReadSignedCall(d); version.Has(rule.Passkeys) && call.Kind.IsKnownAt(version) && call.Assertion != "" {
			return &call
		}
	case tagCompactPayment:
		return readCompactPayment(d)
	case tagCompactPaymentWithQuery:
		if version.Has(rule.ReplaceableBytes) {
			return readCompactPaymentWithQuery(d)
		}
	case tagSeal:
		c.seals = append(c.seals, readSeal(d))
		return &c.seals[len(c.seals)-1]
	case tagSealBlock:
		if version.Has(rule.SigningBlocks) {
			return c.readSealBlock(d, false)
		}
	case tagShortSealBlock:
		if version.Has(rule.ShortCommands) {
			return c.readSealBlock(d, true)
		}
	case tagDeltaPayment:
		if version.Has(rule.ShortCommands) {
			return c.readDeltaPayment(d)
		}
	case tagRecordBlock:
		if version.Has(rule.SigningBlocks) {
			return c.readRecordBlock(d)
		}
	case tagAbort:
		return ReadAbort(d, false)
	case tagSignedAbort:
		if version.Has(rule.SignedAborts) {
			return ReadAbort(d, true)
		}
	case tagRecord:
		c.records = append(c.records, readRecord(d))
		return &c.records[len(c.records)-1]
	case tagKeyMessage:
		return new(readKeyMessage(d))
	case tagFreezeAll:
		return new(ReadFreezeAll(d))
	case tagRenumbering:
		if version.Has(rule.SequenceOffsets) {
			return new(Renumbering(ReadFreezeAll(d)))
		}
	case tagDivergence:
		if version.Has(rule.Divergences) && !version.Has(rule.Reconciliations) {
			return readDivergence(d)
		}
	case tagRecovery:
		if version.Has(rule.Reconciliations) {
			return readRecovery(d, false)
		}
	case tagFailure:
		if version.Has(rule.VerifiedRecords) {
			return readFailure(d, false)
		}
	case tagOpenRound, tagCloseRound, tagVoidRound, tagSealRound, tagFailureWithVotes, tagRecoveryWithVotes:
		//guard:require I8 TestDirectRoundCommandsNeedEntryVersion6
		if version.Has(rule.DirectRounds) {
			return readDirectRoundCommand(d, tag)
		}
	case tagCheckpoint:
		return new(Checkpoint)
	case tagCertifiedCheckpoint:
		if version.Has(rule.CertifiedStates) {
			return &Checkpoint{IsCertified: true}
		}
	case tagCheckpointWithLog:
		if version.Has(rule.CheckpointLogs) {
			return &Checkpoint{HasLog: true, BaseIndex: d.ReadUvarint()}
		}
	case tagProposeEpoch, tagSwitchEpoch, tagDealSeeds, tagReshare, tagRecoverEpochs:
		if version.Has(rule.KeyEpochs) {
			return readKeyEpochCommand(d, tag)
		}
	case tagChangeChunk:
		if version.Has(rule.ChunkedChanges) {
			return readChangeChunk(d)
		}
	case tagChunkedChange:
		if version.Has(rule.ChunkedChanges) && len(c.commands) == 0 {
			return readChunkedChange(d)
		}
	case tagRejection:
		if version.Has(rule.RememberedRejections) {
			return readRejection(d)
		}
	}
	d.Fail("unknown command tag")
	return nil
}

package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An entry is a version byte, a stamp of six big-endian bytes, and any number of commands. Each
// command is a tag followed by its fields. A new tag requires a new version.
const (
	entryVersion    = 1
	entryHeaderSize = 7
)

const (
	tagRequest = iota + 1
	tagCompactPayment
	tagSeal
	tagAbort
	tagRecord
	tagKeyMessage
	tagFreezeAll
	tagCheckpoint
)

// ErrUnknownVersion reports data that a later release wrote. It must not be skipped like malformed
// data, because replicas that understand it would then diverge from those that do not.
var ErrUnknownVersion = errors.New("unknown format version")

// EncodeEntry returns the log entry for concatenated commands. stamp is the leader's Unix time in
// milliseconds, below 2^48.
func EncodeEntry(stamp int64, commands []byte) []byte {
	entry := append(make([]byte, 0, entryHeaderSize+len(commands)), entryVersion)
	entry = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(entry, uint16(stamp>>32)), uint32(stamp))
	return append(entry, commands...)
}

// ReadStamp returns the stamp of entry, and false if entry is not one that EncodeEntry produces.
func ReadStamp(entry []byte) (int64, bool) {
	if len(entry) < entryHeaderSize || entry[0] != entryVersion {
		return 0, false
	}
	return int64(binary.BigEndian.Uint16(entry[1:]))<<32 | int64(binary.BigEndian.Uint32(entry[3:])), true
}

// CheckVersion returns ErrUnknownVersion if entry has a later version than this release reads.
func CheckVersion(entry []byte) error {
	if len(entry) >= entryHeaderSize && entry[0] > entryVersion {
		return fmt.Errorf("%w: entry has version %d, expected %d", ErrUnknownVersion, entry[0], entryVersion)
	}
	return nil
}

// CommandHandler receives the commands of an entry. Byte slices in its arguments alias the entry.
type CommandHandler interface {
	HandleRequest(SignedCall)
	HandleCompactPayment(CompactPayment)
	HandleSeal(Seal)
	HandleAbort(Abort)
	HandleRecord(Record)
	HandleKeyMessage(KeyMessage)
	HandleFreezeAll(FreezeAll)
	HandleCheckpoint(Checkpoint)
}

// DecodeCommands passes the commands of entry to handler in order. It stops at the first malformed
// one and returns ErrMalformed.
func DecodeCommands(entry []byte, handler CommandHandler) error {
	if _, ok := ReadStamp(entry); !ok {
		return fmt.Errorf("%w: invalid entry header", ErrMalformed)
	}
	d := NewDecoder(entry[entryHeaderSize:])
	for d.Len() > 0 {
		switch d.ReadUint8() {
		case tagRequest:
			dispatchCommand(&d, d.ReadSignedCall(), handler.HandleRequest)
		case tagCompactPayment:
			dispatchCommand(&d, d.readCompactPayment(), handler.HandleCompactPayment)
		case tagSeal:
			dispatchCommand(&d, d.readSeal(), handler.HandleSeal)
		case tagAbort:
			dispatchCommand(&d, d.readAbort(), handler.HandleAbort)
		case tagRecord:
			dispatchCommand(&d, d.readRecord(), handler.HandleRecord)
		case tagKeyMessage:
			dispatchCommand(&d, d.readKeyMessage(), handler.HandleKeyMessage)
		case tagFreezeAll:
			dispatchCommand(&d, d.ReadFreezeAll(), handler.HandleFreezeAll)
		case tagCheckpoint:
			handler.HandleCheckpoint(Checkpoint{})
		default:
			d.Fail("unknown command tag")
		}
	}
	return d.Err()
}

func dispatchCommand[T any](d *Decoder, command T, handle func(T)) {
	if d.Err() == nil {
		handle(command)
	}
}

package wal

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// A record starts with the size and the checksum of its payload.
	recordHeaderSize = 8
	maxRecordSize    = 1 << 30
	// flagVotes is set in the encoded kind of a record whose votes follow its metadata.
	flagVotes = 0x40
)

// RecordKind says what a Record changes.
type RecordKind uint8

const (
	// RecordAppend applies Write to the generation's log.
	RecordAppend RecordKind = iota + 1
	// RecordCreate makes the generation the shard's current one, with the given base and with the
	// hard state, the metadata and the votes of Write. It deletes the shard's previous generation.
	RecordCreate
	// RecordDelete deletes the generation.
	RecordDelete
	// RecordMoveBase drops the generation's entries up to BaseIndex.
	RecordMoveBase
	// RecordPrepare creates the generation's log with the given base, for appends that precede its RecordCreate.
	// Without that record, the next Open drops the log.
	RecordPrepare
)

// A Record is one atomic change to the logs of a store.
type Record struct {
	Kind                RecordKind
	Generation          Generation
	Shard               cluster.Shard
	BaseIndex, BaseTerm uint64
	Write               disk.LogWrite
}

// computeRecordChecksum includes the position, so that a valid record is invalid anywhere else.
func computeRecordChecksum(payload []byte, position uint64) uint32 {
	return storefs.UpdateChecksum(uint32(position), payload)
}

// AppendRecord appends the encoding of r, which will be stored at position, to buffer.
func AppendRecord(buffer []byte, r *Record, position uint64) []byte {
	return appendEncoding(buffer, r, position, true)
}

// appendEncoding encodes the data of each entry as empty unless includesData is set.
func appendEncoding(buffer []byte, r *Record, position uint64, includesData bool) []byte {
	start := len(buffer)
	var firstIndex, metadataTag, flags uint64
	if len(r.Write.Entries) > 0 {
		firstIndex = r.Write.Entries[0].Index
	}
	if r.Write.Metadata != nil {
		metadataTag = 1 + uint64(len(r.Write.Metadata))
	}
	if len(r.Write.Votes) > 0 {
		flags = flagVotes
	}
	buffer = append(buffer, make([]byte, recordHeaderSize)...)
	for _, field := range [...]uint64{
		uint64(r.Kind) | flags, uint64(r.Generation), uint64(r.Shard), r.BaseIndex, r.BaseTerm,
		r.Write.HardState.Term, r.Write.HardState.Vote, r.Write.HardState.Commit, firstIndex, metadataTag,
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if buffer = append(buffer, r.Write.Metadata...); flags == flagVotes {
		buffer = binary.AppendUvarint(buffer, uint64(len(r.Write.Votes)))
	}
	for _, vote := range r.Write.Votes {
		buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, vote.Key), uint64(len(vote.Data))), vote.Data...)
	}
	for i := range r.Write.Entries {
		entry := &r.Write.Entries[i]
		buffer = binary.AppendUvarint(buffer, entry.Term)
		buffer = binary.AppendUvarint(buffer, uint64(entry.Type))
		var data []byte
		if includesData {
			data = entry.Data
		}
		buffer = append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
	}
	payload := buffer[start+recordHeaderSize:]
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(payload)))
	binary.BigEndian.PutUint32(buffer[start+4:], computeRecordChecksum(payload, position))
	return buffer
}

// boundRecordSize returns an upper bound of the encoded size of a record that holds write.
func boundRecordSize(write *disk.LogWrite) int {
	size := recordHeaderSize + 11*binary.MaxVarintLen64 + len(write.Metadata)
	for _, vote := range write.Votes {
		size += 2*binary.MaxVarintLen64 + len(vote.Data)
	}
	for i := range write.Entries {
		size += 3*binary.MaxVarintLen64 + len(write.Entries[i].Data)
	}
	return size
}

// decodeRecordSize returns the size, with the header, of the record that starts with header.
func decodeRecordSize(header []byte) int {
	return recordHeaderSize + int(binary.BigEndian.Uint32(header))
}

// decodeRecord decodes the record at the start of data, which was read from position. The record,
// except for its votes, aliases data. The size is 0 if data does not start with a complete and valid record.
func decodeRecord(data []byte, position uint64) (r Record, size int) {
	if len(data) < recordHeaderSize || len(data) < decodeRecordSize(data) {
		return Record{}, 0
	}
	size = decodeRecordSize(data)
	d := payloadDecoder{rest: data[recordHeaderSize:size]}
	if computeRecordChecksum(d.rest, position) != binary.BigEndian.Uint32(data[4:]) {
		return Record{}, 0
	}
	kind := d.readInteger(math.MaxUint8)
	r.Kind = RecordKind(kind &^ flagVotes)
	r.Generation = Generation(d.readInteger(math.MaxUint32))
	r.Shard = cluster.Shard(d.readInteger(math.MaxUint16))
	var index uint64
	for _, field := range [...]*uint64{
		&r.BaseIndex, &r.BaseTerm, &r.Write.HardState.Term, &r.Write.HardState.Vote, &r.Write.HardState.Commit, &index,
	} {
		*field = d.readInteger(math.MaxUint64)
	}
	if metadataTag := d.readInteger(maxRecordSize); metadataTag > 0 {
		r.Write.Metadata = d.readBytes(metadataTag - 1)
	}
	if kind&flagVotes != 0 {
		r.Write.Votes = d.readVotes()
	}
	for ; len(d.rest) > 0; index++ {
		r.Write.Entries = append(r.Write.Entries, disk.Entry{
			Index: index,
			Term:  d.readInteger(math.MaxUint64),
			Type:  uint8(d.readInteger(math.MaxUint8)),
			Data:  d.readBytes(d.readInteger(maxRecordSize)),
		})
	}
	if d.hasFailed {
		return Record{}, 0
	}
	return r, size
}

// probeRecord is decodeRecord for a position at which no record need start. It checks the kind first, because a checksum may
// cover all of data.
func probeRecord(data []byte, position uint64) (r Record, size int) {
	if len(data) <= recordHeaderSize {
		return Record{}, 0
	}
	if kind := RecordKind(data[recordHeaderSize] &^ flagVotes); kind < RecordAppend || kind > RecordPrepare {
		return Record{}, 0
	}
	return decodeRecord(data, position)
}

// A payloadDecoder consumes a payload. After a fault it is empty and returns zeros.
type payloadDecoder struct {
	rest      []byte
	hasFailed bool
}

func (d *payloadDecoder) readInteger(limit uint64) uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 || value > limit {
		d.rest, d.hasFailed = nil, true
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

// readVotes copies the data, which the catalog retains.
func (d *payloadDecoder) readVotes() (votes []disk.VoteRecord) {
	for count := d.readInteger(maxRecordSize); count > 0 && !d.hasFailed; count-- {
		votes = append(votes, disk.VoteRecord{Key: d.readInteger(math.MaxUint64), Data: bytes.Clone(d.readBytes(d.readInteger(maxRecordSize)))})
	}
	return votes
}

func (d *payloadDecoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.rest)) {
		d.rest, d.hasFailed = nil, true
		return nil
	}
	data := d.rest[:length:length]
	d.rest = d.rest[length:]
	return data
}

package archive

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// A compressed record has no entries. Its metadata is a zstd frame of the record with the entries, which is encoded for position zero.

// maxCompressedRecordSize bounds the size of such a record after its decompression, and so a reader's memory. A larger one is stored as it is.
const maxCompressedRecordSize = 2 * maxRecordSize

// A higher level saves 3% for twice the CPU, because most of a payment is keys and signatures (journal/log-growth.md).
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxRecordSize))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxCompressedRecordSize))
)

// A recordEncoder appends a record to the bytes of a file.
type recordEncoder func(file []byte, record *wal.Record) []byte

func appendPlainRecord(file []byte, record *wal.Record) []byte {
	return wal.AppendRecord(file, record, uint64(len(file)))
}

// newCompressingEncoder returns an encoder that never appends more bytes than appendPlainRecord.
func newCompressingEncoder() recordEncoder {
	var plain, frame []byte
	return func(file []byte, record *wal.Record) []byte {
		if plain = wal.AppendRecord(plain[:0], record, 0); len(plain) <= maxCompressedRecordSize {
			frame = compressor.EncodeAll(plain, frame[:0])
			compressed := wal.Record{Kind: record.Kind, Shard: record.Shard}
			compressed.Write.Metadata = frame
			if extended := appendPlainRecord(file, &compressed); len(extended) < len(file)+len(plain) {
				return extended
			}
		}
		return appendPlainRecord(file, record)
	}
}

// decompressRecord returns stored itself unless it is compressed. Errors name path and position.
func decompressRecord(stored wal.Record, path string, position uint64) (wal.Record, error) {
	if stored.Write.Metadata == nil {
		return stored, nil
	}
	plain, err := decompressor.DecodeAll(stored.Write.Metadata, nil)
	if err == nil {
		stored, _, err = wal.NewRecordReader(bytes.NewReader(plain), "its content", uint64(len(plain))).ReadRecord(0)
	}
	if err != nil {
		return wal.Record{}, storefs.NewCorruptionError("%s has an invalid compressed record at position %d: %v", path, position, err)
	}
	return stored, nil
}

// Package codec has the primitives of all binary encodings: log entries, stored records and peer messages.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cuvane/cuvane/api"
)

// ErrMalformed reports bytes that no encoder produces.
var ErrMalformed = errors.New("malformed encoding")

// ErrUnknownVersion reports data that a later release wrote. It must not be skipped like malformed
// data, because replicas that understand it would then diverge from those that do not.
var ErrUnknownVersion = errors.New("unknown format version")

// AppendBytes appends value with its length as a prefix.
func AppendBytes[T ~[]byte | ~string](destination []byte, value T) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(value))), value...)
}

// AppendUvarints appends each of values as a varint.
func AppendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

// AppendBool appends one byte, 1 for true and 0 for false.
func AppendBool(destination []byte, value bool) []byte {
	if value {
		return append(destination, 1)
	}
	return append(destination, 0)
}

// AppendAddress appends the chain and the significant bytes of address, which may be zero.
func AppendAddress(destination []byte, address api.Address) []byte {
	return append(append(destination, byte(address.Chain)), address.Bytes[:address.Chain.AddressSize()]...)
}

// Decoder consumes a byte slice. After the first error every read returns a zero value, so a caller
// reads all its fields and then checks Finish once.
type Decoder struct {
	data []byte
	err  error
	// copiesBytes makes ReadBytes return copies.
	copiesBytes bool
}

// NewDecoder returns a Decoder that reads from data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// NewCopyingDecoder returns a Decoder whose ReadBytes does not alias data.
func NewCopyingDecoder(data []byte) Decoder { return Decoder{data: data, copiesBytes: true} }

// Len returns the number of unread bytes, which is zero after an error.
func (d *Decoder) Len() int { return len(d.data) }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Finish returns the first error, or an error if bytes are left unread.
func (d *Decoder) Finish() error {
	if len(d.data) > 0 {
		d.Fail("trailing bytes")
	}
	return d.err
}

// Fail records an ErrMalformed with the given detail, unless an earlier error exists.
func (d *Decoder) Fail(detail string) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, detail)
	}
	d.data = nil
}

func (d *Decoder) consume(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.Fail("unexpected end of data")
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.consume(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// ReadBool reads what AppendBool wrote.
func (d *Decoder) ReadBool() bool {
	value := d.ReadUint8()
	if value > 1 {
		d.Fail("boolean is neither 0 nor 1")
	}
	return value == 1
}

// ReadUvarint reads what binary.AppendUvarint wrote. It rejects an encoding that is not minimal.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 || size > 1 && d.data[size-1] == 0 {
		d.Fail("invalid varint")
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadKeyEpoch reads a key epoch after the first, which encodings omit.
func (d *Decoder) ReadKeyEpoch() api.KeyEpoch {
	epoch := d.ReadUvarint()
	if epoch == 0 || epoch > math.MaxUint32 {
		d.Fail("key epoch is not in the range 1 to 2^32-1")
	}
	return api.KeyEpoch(epoch)
}

// ReadVarint reads what binary.AppendVarint wrote.
func (d *Decoder) ReadVarint() int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads the length of a list whose items take at least minItemSize bytes each. It fails
// if the remaining bytes cannot hold them, so the result is safe to allocate.
func (d *Decoder) ReadCount(minItemSize int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.data)/minItemSize) {
		d.Fail("list is longer than the remaining data")
		return 0
	}
	return int(count)
}

// ReadFixed fills destination.
func (d *Decoder) ReadFixed(destination []byte) {
	copy(destination, d.consume(uint64(len(destination))))
}

// ReadBytes reads what AppendBytes wrote. The result is nil if it is empty. It aliases the input of
// NewDecoder.
func (d *Decoder) ReadBytes() []byte {
	if d.copiesBytes {
		return bytes.Clone(d.ReadAliasedBytes())
	}
	return d.ReadAliasedBytes()
}

// ReadAliasedBytes is ReadBytes with a result that always aliases the input.
func (d *Decoder) ReadAliasedBytes() []byte {
	if value := d.consume(d.ReadUvarint()); len(value) > 0 {
		return value
	}
	return nil
}

// ReadString reads what AppendBytes wrote, as a copy.
func (d *Decoder) ReadString() string { return string(d.ReadAliasedBytes()) }

// ReadAddress reads what AppendAddress wrote.
func (d *Decoder) ReadAddress() api.Address {
	address := api.Address{Chain: api.Chain(d.ReadUint8())}
	size := address.Chain.AddressSize()
	if size == 0 && address.Chain != 0 {
		d.Fail("address has an unknown chain")
		return api.Address{}
	}
	d.ReadFixed(address.Bytes[:size])
	return address
}

// AppendKeys appends keys with their count as a prefix.
func AppendKeys(destination []byte, keys []api.Key) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(keys)))
	for i := range keys {
		destination = append(destination, keys[i][:]...)
	}
	return destination
}

// ReadKeys reads what AppendKeys wrote. The result is not nil.
func (d *Decoder) ReadKeys() []api.Key {
	keys := make([]api.Key, d.ReadCount(len(api.Key{})))
	for i := range keys {
		d.ReadFixed(keys[i][:])
	}
	return keys
}

// ReadVersion reads a format's version byte, and fails with ErrUnknownVersion unless it is from 1 to latest.
func (d *Decoder) ReadVersion(latest uint8) uint8 {
	version := d.ReadUint8()
	if d.err == nil && (version == 0 || version > latest) {
		d.data, d.err = nil, fmt.Errorf("%w: got %d, expected %d", ErrUnknownVersion, version, latest)
	}
	return version
}

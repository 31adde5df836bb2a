package codec

import (
	"encoding/binary"
	"fmt"
)

// FieldTag identifies an optional field of a stored record, from 1.
type FieldTag uint8

// Fields is an immutable set of optional fields, whose zero value is empty. It holds its only encoding: in
// ascending order, each tag with a length-prefixed value that is not empty.
type Fields string

// findField returns the offsets of the field with tag and of its value. If there is none, all three are the
// offset at which it belongs.
func (f Fields) findField(tag FieldTag) (start, valueStart, end int) {
	for ; start < len(f) && FieldTag(f[start]) <= tag; start = end {
		size, prefixSize := binary.Uvarint([]byte(f[start+1 : min(len(f), start+1+binary.MaxVarintLen64)]))
		valueStart = start + 1 + prefixSize
		if end = valueStart + int(size); FieldTag(f[start]) == tag {
			return start, valueStart, end
		}
	}
	return start, start, start
}

// Get returns a copy of the value of tag, or nil.
func (f Fields) Get(tag FieldTag) []byte {
	_, start, end := f.findField(tag)
	return append([]byte(nil), f[start:end]...)
}

// GetString is Get without a copy.
func (f Fields) GetString(tag FieldTag) string {
	_, start, end := f.findField(tag)
	return string(f[start:end])
}

// With returns f with the value of tag replaced. An empty value removes the field.
func (f Fields) With(tag FieldTag, value []byte) Fields {
	start, _, end := f.findField(tag)
	if len(value) == 0 {
		return f[:start] + f[end:]
	}
	return f[:start] + Fields(AppendBytes([]byte{byte(tag)}, value)) + f[end:]
}

// GetUint returns what WithUint stored, or zero.
func (f Fields) GetUint(tag FieldTag) uint64 {
	_, start, end := f.findField(tag)
	value, _ := binary.Uvarint([]byte(f[start:end]))
	return value
}

// WithUint is With for a number. Zero removes the field.
func (f Fields) WithUint(tag FieldTag, value uint64) Fields {
	if value == 0 {
		return f.With(tag, nil)
	}
	return f.With(tag, binary.AppendUvarint(nil, value))
}

// ReadFields reads all remaining bytes as Fields. It fails with ErrUnknownVersion for a tag from tagLimit on.
func (d *Decoder) ReadFields(tagLimit FieldTag) Fields {
	return d.parseFields(d.consume(uint64(d.Len())), tagLimit)
}

// ReadSizedFields is ReadFields for Fields that AppendBytes wrote.
func (d *Decoder) ReadSizedFields(tagLimit FieldTag) Fields {
	return d.parseFields(d.ReadAliasedBytes(), tagLimit)
}

// DecodeField passes the value of tag, if fields has one, to read. d fails unless read consumes exactly that value.
func (d *Decoder) DecodeField(fields Fields, tag FieldTag, read func(*Decoder)) {
	if field := NewDecoder(fields.Get(tag)); field.Len() > 0 {
		if read(&field); field.Finish() != nil {
			d.Fail(fmt.Sprintf("field %d is invalid", tag))
		}
	}
}

func (d *Decoder) parseFields(data []byte, tagLimit FieldTag) Fields {
	fields := NewDecoder(data)
	for previous := FieldTag(0); fields.Len() > 0; {
		tag := FieldTag(fields.ReadUint8())
		if len(fields.ReadAliasedBytes()) == 0 || tag <= previous {
			d.Fail("field is empty, truncated or out of order")
			return ""
		}
		if previous = tag; tag >= tagLimit {
			d.data, d.err = nil, fmt.Errorf("%w: got field tag %d, expected one below %d", ErrUnknownVersion, tag, tagLimit)
			return ""
		}
	}
	return Fields(data)
}

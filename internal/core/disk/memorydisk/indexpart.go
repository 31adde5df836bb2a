package memorydisk

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// ReadIndexPart returns each key and value with its length.
func (s snapshot) ReadIndexPart(lower, upper []byte, maxSize int) (part, next []byte, err error) {
	err = s.Scan(lower, upper, false, func(key, value []byte) bool {
		if !disk.IsHashedKey(key) { // A shorter key can precede upper.
			return false
		}
		if extended := codec.AppendBytes(codec.AppendBytes(part, key), value); len(part) == 0 || len(extended) <= maxSize {
			part = extended
		} else {
			next = bytes.Clone(key)
		}
		return next == nil
	})
	return part, next, err
}

// DecodeIndexPart calls set for each key of a result of ReadIndexPart.
func DecodeIndexPart(part []byte, set func(key, value []byte) error) error {
	decoder := codec.NewDecoder(part)
	for decoder.Len() > 0 {
		if err := set(decoder.ReadBytes(), decoder.ReadBytes()); err != nil {
			return err
		}
	}
	return decoder.Finish()
}

func (i *installation) AddIndexPart(part []byte) error { return DecodeIndexPart(part, i.Set) }

func (s stagedState) AddIndexPart(part []byte) error {
	batch := s.NewBatch()
	if err := DecodeIndexPart(part, func(key, value []byte) error {
		batch.Set(key, value)
		return nil
	}); err != nil {
		return err
	}
	return batch.Commit()
}

func (stagedState) FinishIndex() error { return nil }

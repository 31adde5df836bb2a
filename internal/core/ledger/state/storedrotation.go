package state

import (
	"encoding/binary"
	"iter"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func (s *Store) makeRotationKey(w *Wallet, serial uint64) []byte {
	return s.CopyIndexKey(MakeWalletIndexKey(prefixRotation, w.WalletKey, binary.BigEndian.AppendUint64(nil, serial)))
}

// CountRotations returns the number of w's stored rotations.
func (w *Wallet) CountRotations() uint64 { return w.CounterFields.GetUint(record.TagRotationCount) }

// ListRotations yields w's stored rotations, newest first.
func (s *Store) ListRotations(w *Wallet) iter.Seq[policy.Rotation] {
	return func(yield func(policy.Rotation) bool) {
		for serial := w.CountRotations(); serial > 0; serial-- {
			var rotation policy.Rotation
			if !s.DecodeRequired(s.makeRotationKey(w, serial), rotation.Read) || !yield(rotation) {
				return
			}
		}
	}
}

// AppendRotation requires that the caller marks w as dirty.
func (s *Store) AppendRotation(w *Wallet, rotation *policy.Rotation) {
	w.CounterFields = w.CounterFields.WithUint(record.TagRotationCount, w.CountRotations()+1)
	s.ReplaceRotation(w, 0, rotation)
}

// ReplaceRotation replaces the rotation at index in the order of ListRotations.
func (s *Store) ReplaceRotation(w *Wallet, index int, rotation *policy.Rotation) {
	s.SetShared(s.makeRotationKey(w, w.CountRotations()-uint64(index)), rotation.Append(nil))
}

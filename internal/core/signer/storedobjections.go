package signer

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// An objection must outlive a restart of all nodes that comes before its abort commits. A replica therefore stores those that it holds.

// maxStoredObjections bounds the stored form, which each change rewrites.
const maxStoredObjections = 64

// ObjectionStorage holds the stored form of a replica's objections.
type ObjectionStorage interface {
	GetAttachment() []byte
	SaveAttachment(data []byte)
}

// SyncObjections loads the objections of storage at its first call, and stores the replica's oldest ones after each change.
func (s *ShardSigner) SyncObjections(storage ObjectionStorage) error {
	o := &s.objections
	if !o.isLoaded {
		d := codec.NewDecoder(storage.GetAttachment())
		for o.isLoaded = true; d.Len() > 0 && d.Err() == nil; {
			o.restored = append(o.restored, peerproto.ReadObjection(&d))
		}
		if err := d.Finish(); err != nil {
			return fmt.Errorf("decode the stored objections: %w", err)
		}
	}
	if o.isChanged {
		var data []byte
		objections := slices.Concat(o.restored, s.ListObjections())
		for _, objection := range objections[:min(len(objections), maxStoredObjections)] {
			data = peerproto.AppendObjection(data, objection)
		}
		storage.SaveAttachment(data)
		o.isChanged = false
	}
	return nil
}

// refreshObjections must precede each use of the objections after an entry.
func (s *ShardSigner) refreshObjections() {
	if s.renewObjections(); len(s.objections.restored) > 0 {
		s.objections.restored = slices.DeleteFunc(s.objections.restored, s.adoptObjection)
	}
}

// adoptObjection holds a restored objection again, or drops it if its payment is decided. It returns false if it must wait.
func (s *ShardSigner) adoptObjection(objection *peerproto.Objection) bool {
	if objection.Index > s.ledger.GetHead().Index || s.findKeyFile() == nil {
		return false
	}
	s.objections.isChanged = true
	payment := s.ledger.GetOpenPayment(objection.Payment)
	if payment == nil || !payment.Phase.IsReserved() || s.ledger.ComputeObjectionDigest(payment) != objection.Digest {
		return true
	}
	if !objection.IsAuthentic(s.ledger.GetManifest()) {
		objection = s.signObjectionAgain(objection)
	}
	if payment.Phase == record.PhaseSigning {
		objection.Index = payment.Evaluation.Index
	}
	//guard:effect I1 sim.TestObjectionOutlivesARestartOfAllNodes
	s.objections.add(objection)
	return true
}

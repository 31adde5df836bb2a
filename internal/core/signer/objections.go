package signer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// maxWaitingObjections bounds each operator's objections that wait for the replica to apply their index.
const maxWaitingObjections = 1 << 10

// objectionStore holds the objections that a replica knows of. They belong to payments, so they outlive
// rounds and leaders.
type objectionStore struct {
	// byPayment holds one authentic objection for each payment that has any, until it is sealed or final.
	byPayment map[logformat.PaymentID]*peerproto.Objection
	// epoch is the key epoch of the signatures in byPayment.
	epoch api.KeyEpoch
	// added holds the objections that TakeNewObjections has not returned yet.
	added []*peerproto.Objection
	// restored holds the objections from the disk whose evaluations the replica has not applied again.
	restored []*peerproto.Objection
	// isLoaded says that SyncObjections has run, and isChanged that byPayment or restored has changed since.
	isLoaded, isChanged bool
	// waiting is indexed by the sender's operator.
	waiting [cluster.OperatorCount][]waitingObjection
}

type waitingObjection struct {
	*peerproto.Objection
	deadline time.Duration
}

func (o *objectionStore) add(objection *peerproto.Objection) {
	o.byPayment[objection.Payment], o.added, o.isChanged = objection, append(o.added, objection), true
}

// HandleObjection takes an objection that from has made or forwarded.
func (s *ShardSigner) HandleObjection(now time.Duration, from cluster.Operator, objection *peerproto.Objection) {
	if waiting := &s.objections.waiting[from-1]; !s.decideObjection(objection) && len(*waiting) < maxWaitingObjections {
		*waiting = append(*waiting, waitingObjection{objection, now + applyTimeout})
	}
}

// decideObjection accepts or drops an objection. It reports false if that must wait for a later entry.
func (s *ShardSigner) decideObjection(objection *peerproto.Objection) (isDecided bool) {
	if objection.Index > s.ledger.GetHead().Index {
		return false
	}
	payment, known := s.ledger.GetOpenPayment(objection.Payment), s.FindObjection(objection.Payment)
	if payment == nil || payment.Phase != record.PhaseSigning || known != nil {
		return true
	}
	//guard:reject I7 sim.TestUnnamedOperatorCannotFailAVoidedPayment
	if payment.Pin.HoldsReservation() && !payment.Pin.GetNamedSigners().Contains(objection.Objector) {
		return false
	}
	config := &s.signer.config
	//guard:require I1 sim.TestUnaskedObjectionNeedsAnUnbannedOperatorsSignatureOnTheDigest
	if s.ledger.ComputeObjectionDigest(payment) == objection.Digest && !config.Bans.Get().Contains(objection.Objector) && objection.IsAuthentic(s.ledger.GetManifest()) {
		s.objections.add(&peerproto.Objection{Index: payment.Evaluation.Index, Abort: objection.Abort})
	}
	return true
}

// MakeObjection returns this operator's objection to a payment, and holds it. It returns nil without the key file in force.
func (s *ShardSigner) MakeObjection(payment *ledger.Payment, message string) *peerproto.Objection {
	if s.findKeyFile() == nil {
		return nil
	}
	abort := s.signer.signObjection(s.ledger.GetManifest(), payment.ID, s.ledger.ComputeObjectionDigest(payment), message)
	objection := &peerproto.Objection{Index: payment.Evaluation.Index, Abort: abort}
	//guard:effect I1 sim.TestObjectionAfterAnAbstentionRefusesPayment
	s.objections.add(objection)
	return objection
}

// updateObjection follows a change of a payment. Replicas accept an objection only while the payment is signing,
// so each new evaluation sends it again.
func (s *ShardSigner) updateObjection(payment *ledger.Payment) {
	switch known := s.objections.byPayment[payment.ID]; {
	case known == nil:
	case payment.Phase == record.PhaseSealed || payment.Phase == record.PhaseFinal:
		delete(s.objections.byPayment, payment.ID)
		s.objections.isChanged = true
	case payment.Phase == record.PhaseSigning && known.Index != payment.Evaluation.Index:
		//guard:effect I1 sim.TestObjectorObjectsAgainToANewEvaluation
		s.objections.add(&peerproto.Objection{Index: payment.Evaluation.Index, Abort: known.Abort})
	}
}

// TakeNewObjections returns the objections that this replica has made or accepted since the last call.
func (s *ShardSigner) TakeNewObjections() (added []*peerproto.Objection) {
	added, s.objections.added = s.objections.added, nil
	return added
}

func (s *ShardSigner) processWaitingObjections(now time.Duration) {
	for i, queue := range s.objections.waiting {
		s.objections.waiting[i] = slices.DeleteFunc(queue, func(waiting waitingObjection) bool {
			return s.decideObjection(waiting.Objection) || now >= waiting.deadline
		})
	}
}

// FindObjection returns an authentic objection to the current or an earlier evaluation of an unsealed payment, or nil.
func (s *ShardSigner) FindObjection(id logformat.PaymentID) *peerproto.Objection {
	s.refreshObjections()
	return s.objections.byPayment[id]
}

// renewObjections signs all objections again after a switch of the key epoch, which has made their signatures invalid. It signs
// another operator's in its own name, because that one may have left or be down.
func (s *ShardSigner) renewObjections() {
	manifest := s.ledger.GetManifest()
	if manifest.Epoch == s.objections.epoch || s.findKeyFile() == nil {
		return
	}
	s.objections.epoch = manifest.Epoch
	for _, stale := range s.ListObjections() {
		//guard:effect K3 sim.TestObjectionOutlivesASwitch
		s.objections.add(s.signObjectionAgain(stale))
	}
}

// signObjectionAgain requires the key file of the manifest in force.
func (s *ShardSigner) signObjectionAgain(stale *peerproto.Objection) *peerproto.Objection {
	message := stale.Message
	if stale.Objector != s.signer.config.Self.Operator() {
		message = fmt.Sprintf("operator %d: %s", stale.Objector, message)
	}
	return &peerproto.Objection{Index: stale.Index, Abort: s.signer.signObjection(s.ledger.GetManifest(), stale.Payment, stale.Digest, message)}
}

// ListObjections returns all results of FindObjection, in order of payment.
func (s *ShardSigner) ListObjections() (objections []*peerproto.Objection) {
	for _, id := range slices.Sorted(maps.Keys(s.objections.byPayment)) {
		objections = append(objections, s.objections.byPayment[id])
	}
	return objections
}

// Package alarm collects the conditions that need an operator's attention.
package alarm

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// Kind classifies an alarm.
type Kind string

// The kinds of alarm. The operator guide says what to do about each.
const (
	// HeadConflict means that another operator signed a hash chain head that differs from ours,
	// or that three signed a checkpoint that does not extend our state.
	HeadConflict Kind = "head_conflict"
	// ReplicaHalted means that two operators signed heads that are not on this replica's log, so it neither
	// signs nor opens until a recovery.
	ReplicaHalted Kind = "replica_halted"
	// ReplicaFailed means that a runtime error has stopped the replica until the next start.
	ReplicaFailed Kind = "replica_failed"
	// ForgedRequest means that the log holds a payment that its agent did not sign.
	ForgedRequest Kind = "forged_request"
	// ForgedRecord means that a leader appended an invalid signature or an unproven failure, which had no effect.
	ForgedRecord Kind = "forged_record"
	// BadKeyShare means that a dealer or a repair gave this operator a wrong key share.
	BadKeyShare Kind = "bad_key_share"
	// FaultySigner means that an operator sent a provably wrong value and is no longer chosen.
	FaultySigner Kind = "faulty_signer"
	// BadCorrelations means that a batch for the correlation pool of Base payments failed its check. Any of four operators may be the cause.
	BadCorrelations Kind = "bad_correlations"
	// PaymentFailed means that a seal did not open to a valid signature.
	PaymentFailed Kind = "payment_failed"
	// ReplicaRebuilt means that a replica's data was quarantined and is being copied again.
	ReplicaRebuilt Kind = "replica_rebuilt"
	// ManifestConflict means that the node has seen a certificate of another successor than the one that it has activated.
	ManifestConflict Kind = "manifest_conflict"
	// MissingKeyFile means that this operator was asked to use shares of a key epoch whose key file the node has not loaded.
	MissingKeyFile Kind = "missing_key_file"
)

// Kinds lists every Kind.
var Kinds = []Kind{HeadConflict, ReplicaHalted, ReplicaFailed, ForgedRequest, ForgedRecord, BadKeyShare, FaultySigner, BadCorrelations, PaymentFailed, ReplicaRebuilt, ManifestConflict, MissingKeyFile}

// Alarm is the latest occurrence of one kind of alarm in one shard.
type Alarm struct {
	Kind    Kind
	Shard   cluster.Shard
	Message string
	Count   uint64
}

// List holds the alarms raised since the node started. It is safe for concurrent use.
type List struct {
	logger *slog.Logger

	mutex  sync.Mutex
	alarms []Alarm
}

// NewList returns an empty list that logs the first occurrence of each alarm.
func NewList(logger *slog.Logger) *List { return &List{logger: logger} }

// Raise records an occurrence.
func (l *List) Raise(kind Kind, shard cluster.Shard, message string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.alarms, func(a Alarm) bool { return a.Kind == kind && a.Shard == shard })
	if index < 0 {
		l.logger.Error("alarm", "kind", kind, "shard", shard, "message", message)
		index = len(l.alarms)
		l.alarms = append(l.alarms, Alarm{Kind: kind, Shard: shard})
	}
	l.alarms[index].Message = message
	l.alarms[index].Count++
}

// GetAll returns a copy of the alarms, in the order of their first occurrence.
func (l *List) GetAll() []Alarm {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.alarms)
}

package logformat

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// These limits keep a Recovery within one entry.
const (
	MaxCommittedSeals = 100_000
	// MaxDroppedSealsSize bounds the sum of DroppedSeal.Measure and the size of Recovery.Votes.
	MaxDroppedSealsSize = 5 << 20
)

// Recovery follows the FreezeAll of a recovery. It says which of the log's unrecorded seals may open, and which request
// IDs another log has sealed. The ID of a seal is the first 32 bytes of its signature.
type Recovery struct {
	// Index is that of the only entry in which the command is valid.
	Index uint64
	// IsContinuation says that the command only adds DroppedSeals to the Recovery of the previous entry.
	IsContinuation bool
	// LossTime estimates the log time of the first entry that only another log has. No verdict depends on it.
	LossTime uint64
	// HoldsSeals says that DroppedSeals may lack a seal that was opened, so that no seal opens before its business's reconciliation.
	HoldsSeals bool
	// CommittedSeals holds the IDs of the seals that are known to have been committed before the recovery.
	CommittedSeals []api.Hash
	DroppedSeals   []DroppedSeal
	// Votes holds the sums that the reporting nodes have stored for direct rounds. A continuation's have no effect.
	Votes []SealRound
	// Signatures holds operator i's signature at index i-1, or zeros. At least cluster.Threshold must be valid.
	Signatures [cluster.OperatorCount][64]byte
}

// DroppedSeal is a seal in a log that a recovery drops. It rests on one operator's word, and the kept log may have it too.
type DroppedSeal struct {
	// ID is zero if only the request is known, as after a damaged entry.
	ID        api.Hash    `json:"id"`
	Business  string      `json:"business"`
	Wallet    string      `json:"wallet"`
	RequestID string      `json:"request_id"`
	Payee     api.Address `json:"payee"`
	Agent     api.Key     `json:"agent"`
	// Amount and Fee are zero for a withdrawal.
	Amount api.Amount `json:"amount"`
	Fee    uint64     `json:"fee,omitempty"`
	// PayloadHash is that of api.LostPayment.
	PayloadHash api.Hash `json:"payload_hash"`
}

// Append appends the encoding of s.
func (s *DroppedSeal) Append(data []byte) []byte {
	data = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(append(data, s.ID[:]...), s.PayloadHash[:]...), s.Business), s.Wallet), s.RequestID)
	return append(codec.AppendUvarints(codec.AppendAddress(data, s.Payee), uint64(s.Amount), s.Fee), s.Agent[:]...)
}

// ReadDroppedSeal inverts DroppedSeal.Append.
func ReadDroppedSeal(d *codec.Decoder) (s DroppedSeal) {
	d.ReadFixed(s.ID[:])
	d.ReadFixed(s.PayloadHash[:])
	s.Business, s.Wallet, s.RequestID = d.ReadString(), d.ReadString(), d.ReadString()
	s.Payee, s.Amount, s.Fee = d.ReadAddress(), api.Amount(d.ReadUvarint()), d.ReadUvarint()
	d.ReadFixed(s.Agent[:])
	return s
}

// Measure returns the number of bytes that s takes in an entry.
func (s *DroppedSeal) Measure() int { return len(s.Append(nil)) }

// AppendStatement appends the bytes that each of r.Signatures signs.
func (r *Recovery) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	statement = append(append(statement, "cuvane-recovery-seals-v1\n"...), clusterID[:]...)
	return r.appendSignedFields(binary.BigEndian.AppendUint16(statement, uint16(shard)))
}

// ExtendHash identifies all fields of r except Signatures, and the commands that r continues. previous is their result.
func (r *Recovery) ExtendHash(previous api.Hash) api.Hash {
	if !r.IsContinuation {
		previous = api.Hash{}
	}
	return sha256.Sum256(r.appendSignedFields(previous[:]))
}

func (r *Recovery) appendSignedFields(data []byte) []byte {
	data = codec.AppendUvarints(codec.AppendBool(codec.AppendBool(data, r.IsContinuation), r.HoldsSeals), r.Index, r.LossTime, uint64(len(r.CommittedSeals)))
	for _, id := range r.CommittedSeals {
		data = append(data, id[:]...)
	}
	data = codec.AppendUvarints(data, uint64(len(r.DroppedSeals)))
	for i := range r.DroppedSeals {
		data = r.DroppedSeals[i].Append(data)
	}
	if len(r.Votes) > 0 {
		data = codec.AppendUvarints(data, uint64(len(r.Votes)))
	}
	for i := range r.Votes {
		data = r.Votes[i].Append(data)
	}
	return data
}

// AppendRecovery appends the command for recovery.
func AppendRecovery(commands []byte, recovery *Recovery) []byte {
	tag := byte(tagRecovery)
	if len(recovery.Votes) > 0 {
		tag = tagRecoveryWithVotes
	}
	commands = recovery.appendSignedFields(append(commands, tag))
	for i := range recovery.Signatures {
		commands = append(commands, recovery.Signatures[i][:]...)
	}
	return commands
}

func readRecovery(d *codec.Decoder, hasVotes bool) *Recovery {
	r := &Recovery{IsContinuation: d.ReadBool(), HoldsSeals: d.ReadBool(), Index: d.ReadUvarint(), LossTime: d.ReadUvarint()}
	r.CommittedSeals = make([]api.Hash, d.ReadCount(len(api.Hash{})))
	for i := range r.CommittedSeals {
		d.ReadFixed(r.CommittedSeals[i][:])
	}
	r.DroppedSeals = make([]DroppedSeal, d.ReadCount(len(api.Hash{})))
	for i := range r.DroppedSeals {
		r.DroppedSeals[i] = ReadDroppedSeal(d)
	}
	if hasVotes {
		r.Votes = make([]SealRound, readMemberCount(d, 2*len(api.Hash{})))
	}
	for i := range r.Votes {
		r.Votes[i] = ReadSealRound(d)
	}
	for i := range r.Signatures {
		d.ReadFixed(r.Signatures[i][:])
	}
	return r
}

package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// AuditHead identifies a prefix of a business's history.
type AuditHead struct {
	// Count is the number of events.
	Count uint64 `json:"count"`
	// Hash is the head of the hash chain over their stored forms.
	Hash Hash `json:"hash"`
}

// AuditPage holds consecutive events of a business, in the stored form that the hash chain covers.
type AuditPage struct {
	// Head is that of the whole history when the page was read.
	Head    AuditHead `json:"head"`
	Records [][]byte  `json:"records"`
}

// AppendAuditStatement appends what an operator signs to attest that its own replica of a business's
// history starts with the events of head.
func AppendAuditStatement(statement []byte, clusterID Hash, business string, head AuditHead) []byte {
	statement = append(append(statement, "cuvane-audit-v1\n"...), clusterID[:]...)
	statement = append(binary.BigEndian.AppendUint64(statement, head.Count), head.Hash[:]...)
	return append(statement, business...)
}

// MaxAuditPageSize bounds the JSON of an [AuditPage], in bytes. Before log entry version 3, only the store's
// limit of 4 GiB bounded a payment's record.
const MaxAuditPageSize = 6 << 30

// AuditChanges holds consecutive changes of a business, newest first, in their stored form.
type AuditChanges struct {
	// Recovery identifies the shard's latest recovery, and is zero without one.
	Recovery Hash          `json:"recovery"`
	Changes  []AuditRecord `json:"changes"`
}

// AuditRecord is a stored event with its position in the history, from 1.
type AuditRecord struct {
	Sequence uint64 `json:"sequence"`
	Record   []byte `json:"record"`
}

// AuditExcerpt selects a business's events with positions in (After, Through].
type AuditExcerpt struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// HasOnlyChanges leaves out the payments and the pending changes.
	HasOnlyChanges bool `json:"only_changes,omitzero"`
}

// ComputeHead returns what operators sign, with [AppendAuditStatement], to attest that the events of e have recordHashes, oldest
// first. Its count is 0, which no attested history has. recovery is that of [AuditChanges], so that no export mixes the histories
// from before and after a recovery.
func (e AuditExcerpt) ComputeHead(recovery Hash, recordHashes []Hash) AuditHead {
	data := fmt.Appendf(nil, "cuvane-excerpt-v1\n%s %d %d %t\n", recovery, e.After, e.Through, e.HasOnlyChanges)
	for i := range recordHashes {
		data = append(data, recordHashes[i][:]...)
	}
	return AuditHead{Hash: sha256.Sum256(data)}
}

// BindNonce returns what operators sign instead of h, a result of [AuditExcerpt.ComputeHead], to attest that no change follows the
// excerpt. The caller draws nonce, so that no node can answer with earlier signatures.
func (h AuditHead) BindNonce(nonce Hash) AuditHead {
	return AuditHead{Hash: sha256.Sum256(fmt.Appendf(nil, "cuvane-latest-changes-v1\n%s %s", h.Hash, nonce))}
}

// ComputeHash returns the SHA-256 hash of the position, as 8 big-endian bytes, and the record.
func (r AuditRecord) ComputeHash() Hash {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(r.Record)), r.Sequence), r.Record...))
}

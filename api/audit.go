package api

import "encoding/binary"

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

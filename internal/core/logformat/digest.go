package logformat

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// SigningStatement is all that the three signers of a payment must agree on.
type SigningStatement struct {
	ClusterID                   cluster.ID
	Shard                       cluster.Shard
	Business, Wallet, RequestID string
	Intent                      api.Intent
	Transaction                 []byte
	PolicyVersion               api.PolicyVersion
	// Index and Time are the log index and the log time of the evaluation.
	Index uint64
	Time  int64
}

// ComputeDigest returns the digest of the statement: SHA-256 over an injective encoding of all fields.
func (a *SigningStatement) ComputeDigest() [32]byte {
	var buffer [1024]byte
	data := append(append(buffer[:0], "cuvane-approval-v1\n"...), a.ClusterID[:]...)
	data = binary.AppendUvarint(data, uint64(a.Shard))
	data = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(data, a.Business), a.Wallet), a.RequestID)
	data = AppendIntent(codec.AppendBytes(data, a.Intent.Asset), &a.Intent)
	data = codec.AppendBytes(data, a.Transaction)
	data = binary.AppendUvarint(binary.AppendUvarint(data, a.PolicyVersion.Business), a.PolicyVersion.Wallet)
	data = binary.AppendVarint(binary.AppendUvarint(data, a.Index), a.Time)
	return sha256.Sum256(data)
}

// ExtendDigest returns the approval digest under rule.RequestDigests. statementDigest is that of a SigningStatement with the
// IDs, the intent and the transaction of r. The result also covers all else that r's key has signed, and the signature.
//
// A ledger does not verify that signature. Without this digest, a leader could collect early shares for an authentic request,
// replace its entry, and seal them for a forged one: of another agent, or one whose failure is refunded.
func (r *Request) ExtendDigest(statementDigest *[32]byte) [32]byte {
	var buffer [256]byte
	data := append(append(buffer[:0], "cuvane-request-v1\n"...), statementDigest[:]...)
	data = append(append(append(data, r.Key[:]...), r.Signature[:]...), r.amountDecimals)
	data = binary.AppendVarint(binary.AppendVarint(data, r.Timestamp), r.ValidUntil)
	return sha256.Sum256(codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(data, r.Assertion), r.target), r.body))
}

// AppendIntent appends the payee, amount and description of a USDC intent.
func AppendIntent(destination []byte, intent *api.Intent) []byte {
	destination = binary.AppendUvarint(codec.AppendAddress(destination, intent.Payee), uint64(intent.Amount))
	return codec.AppendBytes(destination, intent.Description)
}

// ReadIntent reads what AppendIntent wrote.
func ReadIntent(d *codec.Decoder) api.Intent {
	return api.Intent{
		Asset: api.AssetUSDC, Payee: d.ReadAddress(), Amount: api.Amount(d.ReadUvarint()), Description: d.ReadString(),
	}
}

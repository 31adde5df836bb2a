package logformat

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// verificationChunkSize bounds a verificationBatch.
const verificationChunkSize = 64

// verificationBatch holds reusable buffers. The items' messages point into texts.
type verificationBatch struct {
	texts []byte
	items [verificationChunkSize]zip215.Item
}

var verificationBatches = sync.Pool{New: func() any { return new(verificationBatch) }}

// VerifyRequests reports, for each request, whether its key signed it for the given cluster.
func VerifyRequests(clusterID cluster.ID, requests []*Request) []bool {
	batch := verificationBatches.Get().(*verificationBatch)
	defer verificationBatches.Put(batch)
	isValid := make([]bool, 0, len(requests))
	for chunk := range slices.Chunk(requests, verificationChunkSize) {
		for _, request := range chunk {
			prefetch.Value(request)
		}
		for _, request := range chunk {
			prefetch.Slice(request.Transaction)
		}
		batch.texts = batch.texts[:0]
		for i, request := range chunk {
			start := len(batch.texts)
			batch.texts = request.AppendSigningText(batch.texts, clusterID)
			batch.items[i] = zip215.Item{PublicKey: request.Key, Message: batch.texts[start:], Signature: request.Signature}
		}
		start := len(isValid)
		isValid = isValid[:start+len(chunk)]
		zip215.VerifyBatch(batch.items[:len(chunk)], isValid[start:])
		for i, request := range chunk {
			if request.Assertion != "" {
				isValid[start+i] = request.VerifySignature(batch.items[i].Message)
			}
		}
	}
	return isValid
}

// IsAuthentic reports whether r's key file or passkey signed it for the given cluster.
func (r *Request) IsAuthentic(clusterID cluster.ID) bool {
	return r.VerifySignature(r.AppendSigningText(nil, clusterID))
}

// VerifySignature is IsAuthentic for a caller that has the result of AppendSigningText.
func (r *Request) VerifySignature(signingText []byte) bool {
	if r.Assertion == "" {
		return zip215.Verify(r.Key, signingText, r.Signature)
	}
	assertion := []byte(r.Assertion)
	//guard:require I1 ledger.TestForgedPasskeyApprovalsHaveNoEffect
	return r.Signature == api.HashPasskeyProof(assertion) && passkey.VerifyCommand(r.Key, signingText, assertion) == nil
}

// IsSamePayment reports whether r and other are the same signed payment, so that verifying one verifies
// the other. other may be nil.
func (r *Request) IsSamePayment(other *Request) bool {
	if other == nil || !r.IsCanonical() || !other.IsCanonical() {
		return false
	}
	//guard:require I1 TestSamePaymentComparesEverySignedField
	return r.Signature == other.Signature && r.Key == other.Key && r.Timestamp == other.Timestamp && r.ValidUntil == other.ValidUntil &&
		r.Business == other.Business && r.Wallet == other.Wallet && r.RequestID == other.RequestID &&
		r.Intent == other.Intent && r.amountDecimals == other.amountDecimals && bytes.Equal(r.Transaction, other.Transaction)
}

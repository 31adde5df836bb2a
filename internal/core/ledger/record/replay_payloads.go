package record

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// This file holds rule.ListedPayloads. A chain executes a payload at most once, and can execute each of several. Records
// from before that rule have no payload hashes, so only their IDs decide.

// HasOtherPayload reports whether payloadHash and t.PayloadHash are both known, and differ.
func (t *ListedTransaction) HasOtherPayload(payloadHash api.Hash) bool {
	return payloadHash != api.Hash{} && t.PayloadHash != api.Hash{} && payloadHash != t.PayloadHash
}

// listSealPayloadHashes returns the known payload hashes of the seals in recovery plans and in operators' files.
func (r *LostRequest) listSealPayloadHashes() []api.Hash {
	hashes := slices.Clone(r.SealPayloadHashes)
	for _, listed := range r.Listed {
		if listed.IsDropped && listed.PayloadHash != (api.Hash{}) {
			hashes = append(hashes, listed.PayloadHash)
		}
	}
	return hashes
}

// mayBeChainIDOfSeal takes a line whose ID has the size of a signature. On Solana that can be the fee payer's signature of a
// dropped seal's payload, which payloadHash does not suffice to verify.
func (r *LostRequest) mayBeChainIDOfSeal(chain api.Chain, payloadHash api.Hash) bool {
	return chain == api.ChainSolana && slices.Contains(r.listSealPayloadHashes(), payloadHash)
}

// mayDescribeSeal reports whether neither the ID nor the payload of line differs from that of a dropped seal.
func (r *LostRequest) mayDescribeSeal(line *api.LostPayment) bool {
	if len(line.TransactionID) > len(api.Hash{}) && !r.mayBeChainIDOfSeal(line.Payee.Chain, line.PayloadHash) {
		return false
	}
	return line.PayloadHash == api.Hash{} || !slices.ContainsFunc(r.listSealPayloadHashes(), func(hash api.Hash) bool { return hash != line.PayloadHash })
}

// IsAmbiguous reports whether line has neither an ID nor a payload hash, and could replace several listed transactions.
func (r *LostRequest) IsAmbiguous(line *api.LostPayment) bool {
	if len(line.TransactionID) > 0 || line.PayloadHash != (api.Hash{}) || line.IsDropped {
		return false
	}
	count := 0
	for _, listed := range r.Listed {
		if len(listed.ID) == 0 && !listed.IsDropped {
			count++
		}
	}
	return count > 1
}

// sumUnsealedPayloads adds the listed transactions that are known to be none of the seals in Dropped.
func (r *LostRequest) sumUnsealedPayloads() Cost {
	if len(r.SealIDs) == 0 || len(r.SealPayloadHashes) < len(r.SealIDs) {
		return Cost{}
	}
	return sumDistinctPayloads(slices.DeleteFunc(slices.Clone(r.Listed), func(listed ListedTransaction) bool {
		return slices.Contains(r.SealPayloadHashes, listed.PayloadHash) || slices.ContainsFunc(r.SealIDs, func(id api.Hash) bool { return listed.HasID(id[:]) })
	}))
}

// sumDistinctPayloads adds the largest cost of each known payload.
func sumDistinctPayloads(transactions []ListedTransaction) (sum Cost) {
	largest := make(map[api.Hash]Cost)
	for _, listed := range transactions {
		if listed.PayloadHash != (api.Hash{}) {
			largest[listed.PayloadHash] = largest[listed.PayloadHash].Max(listed.Cost)
		}
	}
	for _, cost := range largest {
		sum = sum.Add(cost)
	}
	return sum
}

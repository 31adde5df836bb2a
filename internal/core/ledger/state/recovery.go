package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// IsBeforeRecovery reports whether the event at sequence is among b's first record.TagEventCountAtRecovery.
func (b *Business) IsBeforeRecovery(sequence uint64) bool {
	return sequence <= b.Fields.GetUint(record.TagEventCountAtRecovery)
}

// MarkBeforeRecovery completes the description of a refusal for which Business.IsBeforeRecovery holds.
func MarkBeforeRecovery(refused *api.Payment) {
	refused.IsBeforeRecovery = true
	refused.Reason.Message += "; a recovery has since lost a log that may have signed this request ID"
}

// LoadLostRequest returns an empty record if the request ID has none.
func (s *Store) LoadLostRequest(wallet WalletKey, requestID string) (request record.LostRequest, key IndexKey) {
	key = MakeWalletIndexKey(prefixLostRequest, wallet, requestID)
	s.Decode(s.CopyIndexKey(key), request.Read)
	return request, key
}

// LoadListedRequest returns an empty record if the request ID has none.
func (s *Store) LoadListedRequest(wallet WalletKey, requestID string) (request record.ListedRequest, key IndexKey) {
	key = MakeWalletIndexKey(prefixListedRequest, wallet, requestID)
	s.Decode(s.CopyIndexKey(key), request.Read)
	return request, key
}

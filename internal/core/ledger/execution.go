package ledger

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// HasExecuted reports whether a copy of request took effect or was counted as a vote. request is no payment, must have a
// valid signature, and may be unparsed.
func (l *Ledger) HasExecuted(request *logformat.Request) (bool, error) {
	key := l.selectExecutionKey(request, makeExecutionKey(request.AppendSigningText(nil, l.store.ClusterID), request.Key))
	_, isStored := l.store.Get(l.store.CopyIndexKey(key))
	// A business's creation, and an edit that repeats the current policy, have only an acknowledgement.
	isExecuted := isStored || l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	return isExecuted, l.store.Err
}

// selectExecutionKey returns signedKey, which is that of request's signing text, unless request is a freeze with a call ID.
// All signatures of such a call have one key.
func (l *Ledger) selectExecutionKey(request *logformat.Request, signedKey state.IndexKey) state.IndexKey {
	if ids := request.ListQueryValues(api.CallIDParameter); isFreeze(request) && len(ids) > 0 && l.hasRule(rule.FreezeCallIDs) {
		return makeExecutionKey(fmt.Appendf(nil, "freeze\n%s\n%s\n%s", request.Business, request.Wallet, ids[0]), request.Key)
	}
	return signedKey
}

// recordExecution stores the hash of a decision, a cancellation or a withdrawal's transaction.
func (l *Ledger) recordExecution(request *logformat.Request) {
	if l.hasRule(rule.ExecutedCommands) {
		key := makeExecutionKey(request.AppendSigningText(nil, l.store.ClusterID), request.Key)
		l.store.Set(key[:], nil)
	}
}

// makeExecutionKey appends to signingText.
func makeExecutionKey(signingText []byte, caller api.Key) state.IndexKey {
	return state.MakeIndexKey(state.PrefixExecutedRequest, append(signingText, caller[:]...))
}

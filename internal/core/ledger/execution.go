package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// HasExecuted reports whether a copy of request took effect or was counted as a vote. request is no payment, must have a
// valid signature, and may be unparsed.
func (l *Ledger) HasExecuted(request *logformat.Request) (bool, error) {
	_, isStored := l.store.Get(l.store.CopyIndexKey(makeExecutionKey(request.AppendSigningText(nil, l.store.ClusterID), request.Key)))
	// A business's creation, and an edit that repeats the current policy, have only an acknowledgement.
	isExecuted := isStored || l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	return isExecuted, l.store.Err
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

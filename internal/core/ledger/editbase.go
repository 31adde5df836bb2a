package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// This file holds rule.NamedBases. An edit's version is predictable, so it does not show that the sender has seen the policy
// that it replaces. A freeze changes nothing else, and its ID protects it, so it is no edit here.

func isEdit(request *logformat.Request) bool {
	return request.BusinessPolicy != nil || request.WalletPolicy != nil
}

func getBaseVersion(request *logformat.Request) uint64 {
	if request.BusinessPolicy != nil {
		return request.BusinessPolicy.BaseVersion
	}
	return request.WalletPolicy.BaseVersion
}

func hasBaseVersion(request *logformat.Request) bool {
	return isEdit(request) && getBaseVersion(request) != 0 ||
		slices.ContainsFunc(request.Wallets, func(w api.NewWallet) bool { return w.Policy.BaseVersion != 0 })
}

func hasBaseHash(request *logformat.Request) bool {
	return len(request.ListQueryValues(api.BaseHashParameter)) > 0
}

// checkEditBase returns a problem if the sender of request may not have seen the latest edit, whose record.Editors are in fields.
// It must follow checkBaseHash. A pending change has passed this check under the policy in force, so its later votes need not.
func (l *Ledger) checkEditBase(b *state.Business, request *logformat.Request, fields codec.Fields) *api.Problem {
	editors := record.ReadEditors(fields)
	//guard:require I5 TestPipelinedEditUndoesNoOtherEdit
	if getBaseVersion(request) >= editors.Version || editors.Has(request.Key) || hasBaseHash(request) || b.FindProposal(newChange(request).ID, l.meta.Head.Time) >= 0 {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict,
		"base_version is %d, so this edit would replace version %d unseen: read the policy, and send its base_version back unchanged; upgrade a client that drops that key",
		getBaseVersion(request), editors.Version)
}

// startEditors must precede a new version of w's policy, or of b's if w is nil, that is not a freeze.
func (l *Ledger) startEditors(b *state.Business, w *state.Wallet, keys []api.Key) {
	editors := record.Editors{Version: b.Policy.Version + 1}
	if w != nil {
		editors.Version = w.Policy.Version + 1
	}
	for _, key := range keys {
		editors.Add(key)
	}
	l.saveEditors(b, w, &editors)
}

func (l *Ledger) saveEditors(b *state.Business, w *state.Wallet, editors *record.Editors) {
	switch {
	case !l.hasRule(rule.NamedBases):
	case w != nil:
		w.Fields = editors.Store(w.Fields)
		l.store.SaveWalletRecord(w.WalletKey, w.WalletRecord)
	default:
		b.Fields = editors.Store(b.Fields)
		l.markBusinessDirty(b)
	}
}

// recordEdit takes the change that request completes. A client that sends base_hash does so in every edit, so a later edit by
// the same key that names no base is another program's.
func (l *Ledger) recordEdit(b *state.Business, c *record.Change, request *logformat.Request) {
	var keys []api.Key
	for i := 0; i < len(c.Calls) && !hasBaseHash(request); i++ {
		keys = append(keys, c.Calls[i].Key)
	}
	if isEdit(request) {
		l.startEditors(b, l.store.LoadWallet(b, c.Wallet), keys)
	}
}

// recordRotation takes the keys that sent a rotation in w. Only those that knew the previous policy know its result.
func (l *Ledger) recordRotation(b *state.Business, w *state.Wallet, senders []api.Key) {
	previous := record.ReadEditors(w.Fields)
	l.startEditors(b, w, slices.DeleteFunc(slices.Clone(senders), func(key api.Key) bool { return previous.Version != 0 && !previous.Has(key) }))
}

// recordRepeatedEdit adds an admin who has sent the policy in force to its editors.
func (l *Ledger) recordRepeatedEdit(request *logformat.Request, a answer) {
	if !isEdit(request) || hasBaseHash(request) || a.problem != nil || a.pending != nil {
		return
	}
	w, fields := l.store.LoadWallet(a.business, request.Wallet), a.business.Fields
	if w != nil {
		fields = w.Fields
	}
	if editors := record.ReadEditors(fields); editors.Version != 0 && !editors.Has(request.Key) {
		editors.Add(request.Key)
		l.saveEditors(a.business, w, &editors)
	}
}

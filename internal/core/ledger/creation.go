package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

func (l *Ledger) checkCreation(request *logformat.Request) state.ChangeCheck {
	b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	if count := record.CountItems(request.Wallets); count > api.MaxItemsPerCreation {
		return state.ChangeCheck{Problem: api.NewProblem(api.ProblemInvalidRequest,
			"wallets have %d payees and agents in all: expected at most %d; split the request, or share payee_lists",
			count, api.MaxItemsPerCreation)}
	}
	check := state.ChangeCheck{Business: b, IsInEffect: true}
	for i := range request.Wallets {
		exists, problem := l.checkNewWallet(b, &request.Wallets[i])
		if problem != nil {
			problem.Detail = fmt.Sprintf("wallets[%d]: %s", i, problem.Detail)
			return state.ChangeCheck{Problem: problem}
		}
		check.IsInEffect = check.IsInEffect && exists
	}
	return check
}

func (l *Ledger) checkNewWallet(b *state.Business, w *api.NewWallet) (exists bool, problem *api.Problem) {
	if l.store.Chains[w.Chain] == nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "chain %q is not supported by this cluster", w.Chain)
	}
	if err := policy.ValidateWallet(&w.Policy, w.Chain); err != nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "policy.%v", err)
	}
	if record, found := l.store.LoadWalletRecord(state.WalletKey{BusinessNumber: b.Number, ID: w.ID}); found {
		if record.ChainID != w.Chain || record.FirstPolicyHash != policy.HashWallet(&w.Policy) {
			return true, api.NewProblem(api.ProblemVersionConflict, "wallet %q exists with another chain or first policy", w.ID)
		}
		return true, nil
	}
	//guard:reject I5 TestPolicyVersionsAreConsecutive
	if w.Policy.Version != 1 {
		return false, api.NewProblem(api.ProblemVersionConflict, "policy.version is %d: expected 1 for a new wallet", w.Policy.Version)
	}
	if err := b.Policy.CheckWallet(&w.Policy); err != nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "policy.%v", err)
	}
	return false, nil
}

// GetWalletCount returns the number of wallets that were created under logformat.EntryVersion2 or later.
func (l *Ledger) GetWalletCount() uint64 { return l.meta.WalletCount }

// createWallets stores those of wallets that do not exist yet, and starts their key batches. The
// creation must be b's last event.
func (l *Ledger) createWallets(b *state.Business, wallets []record.CreatedWallet) {
	var batches []*KeyBatch
	fillingBatches := make(map[api.Chain]*KeyBatch)
	for i := range wallets {
		w, key := &wallets[i], state.WalletKey{BusinessNumber: b.Number, ID: wallets[i].ID}
		if _, exists := l.store.LoadWalletRecord(key); exists {
			continue
		}
		if l.hasRule(rule.WalletCount) {
			l.meta.WalletCount++
		}
		batch := fillingBatches[w.Chain]
		if batch == nil || len(batch.Wallets) == dkg.MaxKeys {
			l.meta.LastKeyBatch++
			batch = &KeyBatch{ID: l.meta.LastKeyBatch, KeyEpoch: l.store.Manifest.Epoch, Business: b.ID, Chain: w.Chain, CreationVersion: l.meta.Version}
			batches, fillingBatches[w.Chain] = append(batches, batch), batch
		}
		created := state.NewWallet(key, state.WalletRecord{
			ChainID: w.Chain, Chain: l.store.Chains[w.Chain], Key: state.KeyRef{Batch: batch.ID, Index: len(batch.Wallets)},
			FirstPolicyHash: w.Hash, LastChange: b.EventCount, HasNoPayloadKeys: l.hasRule(rule.MemoIndex),
		}, w.Content) // The cached policy must equal what a restart would load.
		l.store.SaveWalletRecord(key, created.WalletRecord)
		l.store.SetShared(l.store.MakeWalletKey(state.PrefixWalletPolicy, key), w.Content)
		l.store.Wallets.Put(created, len(w.Content))
		l.recordWalletCreation(b, w.ID)
		l.countDependencies(b, created.Policy, 1)
		batch.Wallets = append(batch.Wallets, w.ID)
	}
	for _, batch := range batches {
		// The event chain covers the signed requests that created the business and these wallets.
		context := append(l.store.AppendShardLabel(nil, "cuvane-key-batch-v1\n"), b.EventHead[:]...)
		batch.Batch = l.store.MakeDKGBatch(batch, sha256.Sum256(codec.AppendUvarints(context, uint64(batch.ID), batch.DealingAttempt)))
		l.store.MarkUnconfirmed(batch.ID)
		l.saveKeyBatch(batch)
	}
}

// AwaitsKeys reports whether Outcome.AwaitsKeys still holds for a request that had that outcome. Unlike
// Precheck, it does not check the wallets' policies again.
func (l *Ledger) AwaitsKeys(request *logformat.Request) bool {
	return hasCreatedWallet(&l.store, request, func(record state.WalletRecord) bool { return !record.IsReady() })
}

// AwaitsConfirmations reports whether an operator has accepted its share of a wallet that request
// created, but has not signed the address yet.
func (l *Ledger) AwaitsConfirmations(request *logformat.Request) bool {
	return hasCreatedWallet(&l.store, request, func(record state.WalletRecord) bool {
		batch := l.FindKeySummary(record.Key.Batch)
		return batch != nil && batch.AwaitsConfirmations()
	})
}

func hasCreatedWallet(s *state.Store, request *logformat.Request, matches func(state.WalletRecord) bool) bool {
	b := s.LoadBusiness(request.Business)
	if b == nil {
		return false
	}
	// The last wallets are usually the last to be confirmed.
	for _, created := range slices.Backward(request.Wallets) {
		if record, _ := s.LoadWalletRecord(state.WalletKey{BusinessNumber: b.Number, ID: created.ID}); matches(record) {
			return s.Err == nil
		}
	}
	return false
}

// DescribeCreation returns the current outcome of a request that had an Outcome with AwaitsKeys.
func (l *Ledger) DescribeCreation(request *logformat.Request) (outcome Outcome, err error) {
	l.TrimCaches()
	if b := l.store.LoadBusiness(request.Business); b != nil {
		outcome = l.describeCreation(b, request)
	}
	return outcome, l.store.Err
}

// describeCreation bounds the size of its result, because the policies may have grown since the wallets were
// created. Once they exceed the limit of a creation, the remaining wallets have no policy and no budget.
func (l *Ledger) describeCreation(b *state.Business, request *logformat.Request) Outcome {
	if l.AwaitsKeys(request) {
		return Outcome{AwaitsKeys: true}
	}
	wallets, itemCount := make([]api.Wallet, len(request.Wallets)), 0
	for i := range wallets {
		if id := request.Wallets[i].ID; itemCount > api.MaxItemsPerCreation {
			record, _ := l.store.LoadWalletRecord(state.WalletKey{BusinessNumber: b.Number, ID: id})
			wallets[i] = l.store.DescribeWalletRecord(id, &record)
		} else if w := l.store.LoadWallet(b, id); w != nil {
			wallets[i] = l.store.DescribeWallet(b, w, l.getRequestTime(request))
			itemCount += record.CountPolicyItems(&wallets[i].Policy)
		}
	}
	return Outcome{Wallets: wallets}
}

package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

func countItems(wallets []api.NewWallet) (count int) {
	for i := range wallets {
		count += countPolicyItems(&wallets[i].Policy)
	}
	return count
}

// countPolicyItems returns what document counts toward api.MaxItemsPerCreation in a creation.
func countPolicyItems(document *api.WalletPolicy) int {
	return len(document.Payees) + len(document.Agents) + len(document.AgentExpiry)
}

func (l *Ledger) checkCreation(request *logformat.Request) changeCheck {
	b, problem := l.authorizeBusiness(request.Key, roleAdmin, request.Business)
	if problem != nil {
		return changeCheck{problem: problem}
	}
	if count := countItems(request.Wallets); count > api.MaxItemsPerCreation {
		return changeCheck{problem: api.NewProblem(api.ProblemInvalidRequest,
			"wallets have %d payees and agents in all: expected at most %d; split the request, or share payee_lists",
			count, api.MaxItemsPerCreation)}
	}
	check := changeCheck{business: b, isInEffect: true}
	for i := range request.Wallets {
		exists, problem := l.checkNewWallet(b, &request.Wallets[i])
		if problem != nil {
			problem.Detail = fmt.Sprintf("wallets[%d]: %s", i, problem.Detail)
			return changeCheck{problem: problem}
		}
		check.isInEffect = check.isInEffect && exists
	}
	return check
}

func (l *Ledger) checkNewWallet(b *business, w *api.NewWallet) (exists bool, problem *api.Problem) {
	if l.chains[w.Chain] == nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "chain %q is not supported by this cluster", w.Chain)
	}
	if err := policy.ValidateWallet(&w.Policy, w.Chain); err != nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "policy.%v", err)
	}
	if record, found := l.loadWalletRecord(walletKey{b.number, w.ID}); found {
		if record.chainID != w.Chain || record.firstPolicyHash != policy.HashWallet(&w.Policy) {
			return true, api.NewProblem(api.ProblemVersionConflict, "wallet %q exists with another chain or first policy", w.ID)
		}
		return true, nil
	}
	//guard:reject I5 TestPolicyVersionsAreConsecutive
	if w.Policy.Version != 1 {
		return false, api.NewProblem(api.ProblemVersionConflict, "policy.version is %d: expected 1 for a new wallet", w.Policy.Version)
	}
	if err := b.policy.CheckWallet(&w.Policy); err != nil {
		return false, api.NewProblem(api.ProblemInvalidRequest, "policy.%v", err)
	}
	return false, nil
}

// GetWalletCount returns the number of wallets that were created under logformat.EntryVersion2 or later.
func (l *Ledger) GetWalletCount() uint64 { return l.walletCount }

// createWallets stores those of wallets that do not exist yet, and starts their key batches. The
// creation must be b's last event.
func (l *Ledger) createWallets(b *business, wallets []createdWallet) {
	var batches []*KeyBatch
	fillingBatches := make(map[api.Chain]*KeyBatch)
	for i := range wallets {
		w, key := &wallets[i], walletKey{b.number, wallets[i].ID}
		if _, exists := l.loadWalletRecord(key); exists {
			continue
		}
		if l.hasRule(rule.WalletCount) {
			l.walletCount++
		}
		batch := fillingBatches[w.Chain]
		if batch == nil || len(batch.Wallets) == dkg.MaxKeys {
			l.lastKeyBatch++
			batch = &KeyBatch{ID: l.lastKeyBatch, Business: b.id, Chain: w.Chain, CreationVersion: l.version}
			batches, fillingBatches[w.Chain] = append(batches, batch), batch
		}
		stored := codec.NewDecoder(w.content) // The cached policy must equal what a restart would load.
		created := &wallet{walletKey: key, policy: policy.NewWallet(policy.ReadWallet(&stored)), walletRecord: walletRecord{
			chainID: w.Chain, chain: l.chains[w.Chain], key: KeyRef{batch.ID, len(batch.Wallets)},
			firstPolicyHash: w.hash, lastChange: b.eventCount, hasNoPayloadKeys: l.hasRule(rule.MemoIndex),
		}}
		l.saveWalletRecord(key, created.walletRecord)
		l.setShared(l.makeWalletKey(prefixWalletPolicy, key), w.content)
		l.wallets.put(created, len(w.content))
		b.countDependencies(created.policy, 1)
		batch.Wallets = append(batch.Wallets, w.ID)
	}
	for _, batch := range batches {
		// The event chain covers the signed requests that created the business and these wallets.
		context := append(l.appendShardLabel(nil, "cuvane-key-batch-v1\n"), b.eventHead[:]...)
		batch.Batch = l.makeDKGBatch(batch, sha256.Sum256(codec.AppendUvarints(context, uint64(batch.ID), batch.DealingAttempt)))
		l.markUnconfirmed(batch.ID)
		l.saveKeyBatch(batch)
	}
}

// AwaitsKeys reports whether Outcome.AwaitsKeys still holds for a request that had that outcome. Unlike
// Precheck, it does not check the wallets' policies again.
func (l *Ledger) AwaitsKeys(request *logformat.Request) bool {
	return l.hasCreatedWallet(request, func(record walletRecord) bool { return !record.isReady() })
}

// AwaitsConfirmations reports whether an operator has accepted its share of a wallet that request
// created, but has not signed the address yet.
func (l *Ledger) AwaitsConfirmations(request *logformat.Request) bool {
	return l.hasCreatedWallet(request, func(record walletRecord) bool {
		batch := l.FindKeySummary(record.key.Batch)
		return batch != nil && batch.AwaitsConfirmations()
	})
}

func (s *store) hasCreatedWallet(request *logformat.Request, matches func(walletRecord) bool) bool {
	b := s.loadBusiness(request.Business)
	if b == nil {
		return false
	}
	// The last wallets are usually the last to be confirmed.
	for _, created := range slices.Backward(request.Wallets) {
		if record, _ := s.loadWalletRecord(walletKey{b.number, created.ID}); matches(record) {
			return s.err == nil
		}
	}
	return false
}

// DescribeCreation returns the current outcome of a request that had an Outcome with AwaitsKeys.
func (l *Ledger) DescribeCreation(request *logformat.Request) (outcome Outcome, err error) {
	l.TrimCaches()
	if b := l.loadBusiness(request.Business); b != nil {
		outcome = l.describeCreation(b, request)
	}
	return outcome, l.err
}

// describeCreation bounds the size of its result, because the policies may have grown since the wallets were
// created. Once they exceed the limit of a creation, the remaining wallets have no policy and no budget.
func (l *Ledger) describeCreation(b *business, request *logformat.Request) Outcome {
	if l.AwaitsKeys(request) {
		return Outcome{AwaitsKeys: true}
	}
	wallets, itemCount := make([]api.Wallet, len(request.Wallets)), 0
	for i := range wallets {
		if id := request.Wallets[i].ID; itemCount > api.MaxItemsPerCreation {
			record, _ := l.loadWalletRecord(walletKey{b.number, id})
			wallets[i] = l.describeWalletRecord(id, &record)
		} else if w := l.loadWallet(b, id); w != nil {
			wallets[i] = l.describeWallet(b, w, l.getRequestTime(request))
			itemCount += countPolicyItems(&wallets[i].Policy)
		}
	}
	return Outcome{Wallets: wallets}
}

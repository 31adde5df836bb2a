// Package reconcile computes the offsets of a reconciliation, which are all that the cluster counts of the payments that a recovery has
// lost. It merges the admins' lines with the recovery's and with earlier lists, and selects the counters of each transaction.
// journal/reconciliation-offsets.md has the design.
package reconcile

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// Source reads one business from its cluster.
type Source struct {
	// WalletEditCount is that of a budget which was read before all else.
	WalletEditCount uint64
	Wallets         iter.Seq2[api.Wallet, error]
	Unreconciled    iter.Seq2[api.LostPayment, error]
	// ListHistory yields changes newest first. walletID and kind are filters unless they are empty.
	ListHistory func(walletID string, kind api.ChangeKind) iter.Seq2[api.Change, error]
}

type requestName struct{ wallet, requestID string }

func getName(line *api.LostPayment) requestName { return requestName{line.Wallet, line.RequestID} }

// A wallet has each of its policies since the recovery, newest first.
type wallet struct {
	api.Wallet
	policies []*api.WalletPolicy
	// isRecreated says that it was created after the recovery, so a lost wallet with its ID may have had any policy and address.
	isRecreated bool
}

// listedRequest is the latest list's lines of one request ID, and that list's policy version.
type listedRequest struct {
	lines         []api.LostPayment
	policyVersion uint64
}

// Business is what a reconciliation depends on besides the admins' lines.
type Business struct {
	// policies has the business's policies from the recovery on, newest first. freezeVersion is the first of its current freeze.
	policies        []*api.BusinessPolicy
	freezeVersion   uint64
	walletEditCount uint64
	wallets         map[string]*wallet

	unreconciled     []api.LostPayment
	unreconciledHash *api.Hash
	listed           map[requestName]listedRequest
	// charged has the lines of the releases without offsets, newest first. The totals have them for good.
	charged map[requestName][]api.LostPayment
}

// Load reads a business.
func Load(source Source) (*Business, error) {
	b := &Business{
		walletEditCount: source.WalletEditCount, wallets: make(map[string]*wallet), listed: make(map[requestName]listedRequest),
		charged: make(map[requestName][]api.LostPayment),
	}
	for _, load := range [...]func(Source) error{b.loadPolicies, b.loadWallets, b.loadWalletEdits, b.loadUnreconciled, b.loadLists} {
		if err := load(source); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// loadPolicies reads back to the first recovery of the latest freeze that has one, or else to the business's creation.
func (b *Business) loadPolicies(source Source) error {
	recoveredCount := 0
	for change, err := range source.ListHistory("", api.ChangeBusinessPolicy) {
		if err != nil {
			return err
		}
		document := change.BusinessPolicy
		if document == nil {
			return errors.New("a change of the business's policy lacks business_policy")
		}
		if !document.Frozen && b.freezeVersion == 0 {
			b.freezeVersion = document.Version + 1
		}
		if !document.Frozen && recoveredCount > 0 {
			break
		}
		if b.policies = append(b.policies, document); len(change.SentBy) == 0 { // Only a recovery's freeze has no sender.
			recoveredCount = len(b.policies)
		}
	}
	if len(b.policies) == 0 {
		return errors.New("the business's history has no policy")
	}
	b.policies = b.policies[:cmp.Or(recoveredCount, len(b.policies))]
	return nil
}

func (b *Business) getRecoveryVersion() uint64 { return b.policies[len(b.policies)-1].Version }

func (b *Business) loadWallets(source Source) error {
	for current, err := range source.Wallets {
		if err != nil {
			return err
		}
		w := &wallet{Wallet: current}
		w.policies, b.wallets[w.ID] = []*api.WalletPolicy{&w.Policy}, w
	}
	return nil
}

func (b *Business) loadWalletEdits(source Source) error {
	firstEditVersions := make(map[string]uint64)
	for change, err := range source.ListHistory("", "") {
		if err != nil {
			return err
		}
		if change.BusinessPolicy != nil && change.BusinessPolicy.Version == b.getRecoveryVersion() {
			break
		}
		if change.WalletPolicy != nil && b.wallets[change.Wallet] != nil {
			firstEditVersions[change.Wallet] = change.WalletPolicy.Version
		}
		for _, created := range change.Wallets {
			if w := b.wallets[created.ID]; w != nil {
				w.isRecreated = true
			}
		}
	}
	for id, version := range firstEditVersions {
		if err := b.wallets[id].loadPolicies(source, version-1); err != nil {
			return err
		}
	}
	return nil
}

func (w *wallet) loadPolicies(source Source, firstVersion uint64) error {
	for change, err := range source.ListHistory(w.ID, "") {
		if err != nil {
			return err
		}
		document := change.WalletPolicy
		if len(change.Wallets) > 0 {
			document = &change.Wallets[0].Policy
		}
		if document == nil {
			continue
		}
		if w.policies = append(w.policies, document); document.Version <= firstVersion {
			break
		}
	}
	return nil
}

// loadUnreconciled computes the hash itself, so the cluster rejects a list for which a node has forged these lines.
func (b *Business) loadUnreconciled(source Source) error {
	var hash api.Hash
	for line, err := range source.Unreconciled {
		if err != nil {
			return err
		}
		hash = record.ExtendUnreconciledHash(hash, &line)
		b.unreconciled, b.unreconciledHash = append(b.unreconciled, line), &hash
	}
	return nil
}

func (b *Business) loadLists(source Source) error {
	for change, err := range source.ListHistory("", api.ChangeReconciliation) {
		if err != nil {
			return err
		}
		list := cmp.Or(change.Reconciliation, new(api.Reconciliation))
		for lines := range api.GroupByRequest(list.Payments) {
			name := getName(&lines[0])
			if _, isReplaced := b.listed[name]; lines[0].Offsets == nil {
				b.charged[name] = appendNewTransactions(b.charged[name], lines)
			} else if !isReplaced {
				b.listed[name] = listedRequest{lines, list.PolicyVersion}
			}
		}
	}
	return nil
}

// listGroups returns the groups of all the business's policies since the recovery.
func (b *Business) listGroups() (names []string) {
	for _, document := range b.policies {
		names = slices.AppendSeq(names, maps.Keys(document.Groups))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

package statement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

const (
	// paymentMargin widens the period in which all payments are listed. It covers an authorization's default validity, and
	// the difference between the cluster's clock and a chain's.
	paymentMargin = time.Hour
	// maxConcurrentHistoryReads is low, because a policy can take megabytes.
	maxConcurrentHistoryReads = 8
)

// Request describes a statement.
type Request struct {
	// Client has an admin's or a reader's key.
	Client       *client.Client
	Business     string
	Servers      *balance.Reader
	Cache        *settlement.ResultCache
	Since, Until time.Time
	GroupBy      []Dimension
	// ReportProgress gets one line of text. Calls may overlap.
	ReportProgress func(format string, arguments ...any)
}

// policyReference names one version of a wallet's policy.
type policyReference struct {
	walletID string
	version  uint64
}

type builder struct {
	*Request
	*accounts
}

// Build returns a statement, with or without differences. After a difference it discards the cache, so that the next
// run can ask another server.
func Build(ctx context.Context, request *Request) (*Statement, error) {
	b := &builder{request, newAccounts(request.Since, request.Until, request.GroupBy)}
	policy, err := b.Client.GetBusiness(ctx, b.Business)
	if err != nil {
		return nil, err
	}
	for wallet, err := range b.Client.WithUnconfirmedAddresses().ListWallets(b.Business, "").All(ctx) {
		if err != nil {
			return nil, err
		}
		b.addWallet(&wallet)
		b.ReportProgress("Listed %d wallets", len(b.list))
	}
	statement := &Statement{Business: b.Business, Since: b.Since, Until: b.Until, FinalizedUntil: make(map[api.Chain]time.Time)}
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		if end, err := b.readChain(ctx, chain); err != nil {
			return nil, err
		} else if end.Before(b.Until) {
			statement.FinalizedUntil[chain] = end
		}
	}
	// The payments follow the chains, so that they include every transfer that those have.
	if err := b.addPayments(ctx); err != nil {
		return nil, err
	}
	b.closeAccounts()
	if err := b.resolveGroups(ctx); err != nil {
		return nil, err
	}
	statement.Totals, statement.Rows = b.listRows()
	for i := range statement.Rows {
		payee, _ := api.ParseAddress(statement.Rows[i].Payee) // A row without a payee gets no name.
		statement.Rows[i].PayeeName = policy.PayeeNames[payee]
	}
	if statement.Differences = b.differences; b.err == nil && len(b.differences) > 0 {
		return statement, b.Cache.Discard()
	}
	return statement, b.err
}

// readChain sets the activities of chain's accounts, and returns the time at which they end.
func (b *builder) readChain(ctx context.Context, chain api.Chain) (end time.Time, _ error) {
	var owners []api.Address
	for _, w := range b.list {
		if w.address.Chain == chain {
			owners = append(owners, w.address)
		}
	}
	if len(owners) == 0 {
		return b.Until, nil
	}
	rpc, err := b.Servers.ConnectServer(ctx, chain)
	if err != nil {
		return end, err
	}
	reader := &settlement.ActivityReader{
		RPC: rpc, Manifest: b.Servers.GetManifest(), Cache: b.Cache, Since: b.Since, Until: b.Until,
		ReportProgress: func(doneCount, totalCount int64, unit string) {
			b.ReportProgress("Read %d of %d %s on %s", doneCount, totalCount, unit, chain)
		},
	}
	activities, end, err := reader.ReadActivities(ctx, owners)
	if err != nil {
		return end, fmt.Errorf("the %s RPC server: %w", chain, err)
	}
	for i, owner := range owners {
		b.byAddress[owner].setActivity(activities[i])
	}
	return end, nil
}

// addPayments lists the period's payments, and then the earlier ones of each wallet that still has unmatched transfers.
// An EIP-1559 transaction never expires, so it can be of any age.
func (b *builder) addPayments(ctx context.Context) error {
	paymentCount := 0
	// A wallet's list ends once all of its transfers are matched.
	addList := func(filter api.PaymentFilter) error {
		for payment, err := range b.Client.ListPayments(b.Business, filter).All(ctx) {
			if err == nil {
				err = b.addPayment(&payment)
			}
			if paymentCount++; err != nil || filter.Wallet != "" && len(b.byID[filter.Wallet].unmatched) == 0 {
				return err
			}
			b.ReportProgress("Matched %d payments", paymentCount)
		}
		return nil
	}
	since := b.Since.Add(-paymentMargin)
	err := addList(api.PaymentFilter{Since: since, Until: b.Until.Add(paymentMargin)})
	for _, w := range b.list {
		if err == nil && len(w.unmatched) > 0 {
			err = addList(api.PaymentFilter{Wallet: w.walletID, Until: since})
		}
	}
	return err
}

// resolveGroups gives each row of payments under an earlier policy the group of that policy.
func (b *builder) resolveGroups(ctx context.Context) error {
	oldestVersions := make(map[string]uint64)
	for key := range b.rows {
		if oldest, isSet := oldestVersions[key.policy.walletID]; key.policy.version != 0 && (!isSet || key.policy.version < oldest) {
			oldestVersions[key.policy.walletID] = key.policy.version
		}
	}
	groups := make(map[policyReference]string)
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxConcurrentHistoryReads)
	for walletID, oldestVersion := range oldestVersions {
		workers.Go(func() error {
			found, err := b.fetchGroups(ctx, walletID, oldestVersion)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(groups, found)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for _, key := range slices.Collect(maps.Keys(b.rows)) {
		if key.policy.version == 0 {
			continue
		}
		row, resolved := b.rows[key], rowKey{item: key.item, Key: key.Key}
		group, isFound := groups[key.policy]
		if !isFound {
			return fmt.Errorf("the history of wallet %q lacks version %d of its policy, so the group of its payments is unknown", key.policy.walletID, key.policy.version)
		}
		delete(b.rows, key)
		resolved.Group = group
		b.addRow(resolved, row.Count, row.Amount)
	}
	return nil
}

// fetchGroups returns the groups of a wallet's policies, back to oldestVersion.
func (b *builder) fetchGroups(ctx context.Context, walletID string, oldestVersion uint64) (map[policyReference]string, error) {
	groups := make(map[policyReference]string)
	for change, err := range b.Client.ListHistory(b.Business, walletID).All(ctx) {
		if err != nil {
			return nil, err
		}
		policy := change.WalletPolicy
		if len(change.Wallets) > 0 {
			policy = &change.Wallets[0].Policy
		}
		if policy == nil {
			continue
		}
		if groups[policyReference{walletID, policy.Version}] = policy.Group; policy.Version <= oldestVersion {
			break
		}
	}
	return groups, nil
}

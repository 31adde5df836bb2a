// Package treasury keeps a business's wallets between a minimum and a target balance, with internal transfers from one wallet.
//
// It stores nothing, so a killed process loses nothing and any number of processes may run at once. A wallet's top-ups are
// numbered in their request IDs, and the cluster signs each request ID at most once. Top-up n+1 is started only for a balance that was
// read from a block after which top-up n can no longer execute. A shortfall therefore never gets two.
package treasury

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// maxActiveWallets bounds the wallets that call the cluster or the RPC server. Those that wait for the relay do not count.
const maxActiveWallets = 32

// Config describes the top-ups from one wallet.
type Config struct {
	// Client has the key of an agent of the source wallet that is also a reader.
	Client   *client.Client
	Relay    *client.Relay
	Balances *balance.Reader
	// SourceID names the wallet that pays. Prefix narrows the wallets that its policy allows.
	Business, SourceID, Prefix string
	// A balance below Minimum is raised to Target.
	Minimum, Target api.Amount
	// Report gets each change of a wallet's state. Calls may overlap.
	Report func(Event)
}

// State is the progress of a wallet's top-up.
type State string

// The states. After StateBlocked and StatePendingApproval, a later round tries again.
const (
	StateSigned          State = "signed"
	StateSettled         State = "settled"
	StatePendingApproval State = "pending_approval"
	StateBlocked         State = "blocked"
)

// Event reports a wallet's state. Wallet is empty if a whole round is blocked.
type Event struct {
	Source        string     `json:"source"`
	Wallet        string     `json:"wallet,omitzero"`
	State         State      `json:"state"`
	RequestID     string     `json:"request_id,omitzero"`
	Amount        api.Amount `json:"amount,omitzero"`
	TransactionID string     `json:"transaction_id,omitzero"`
	Detail        string     `json:"detail,omitzero"`
}

// Summary counts the wallets of one round by their last state.
type Summary struct{ WalletCount, SettledCount, PendingCount, BlockedCount int }

// Treasury is one source wallet. Only one of its methods may run at a time.
type Treasury struct {
	Config
	source        *client.Wallet
	activeWallets *semaphore.Weighted
	// targets is keyed by wallet ID.
	targets map[string]*target
	workers sync.WaitGroup
}

// Open returns an error if the policies keep config's key from making any top-up.
func Open(ctx context.Context, config Config) (_ *Treasury, err error) {
	if config.Minimum == 0 || config.Target < config.Minimum {
		return nil, fmt.Errorf("the minimum is %s and the target %s, expected a minimum above zero and a target of at least that", config.Minimum, config.Target)
	}
	t := &Treasury{Config: config, activeWallets: semaphore.NewWeighted(maxActiveWallets), targets: make(map[string]*target)}
	if t.source, err = config.Client.OpenWallet(ctx, config.Business, config.SourceID); err != nil {
		return nil, err
	}
	if _, err := t.fetchSourcePolicy(ctx); err != nil {
		return nil, err
	}
	_, err = t.Client.ListWallets(t.Business, t.Prefix).GetPage(ctx, "", 1)
	if getProblemCode(err) == api.ProblemForbidden {
		return nil, fmt.Errorf("key %s cannot list the wallets, so add it to the business's readers: %w", t.Client.PublicKey(), err)
	}
	return t, err
}

// GetChain returns the chain of the source, and so of the wallets that it funds.
func (t *Treasury) GetChain() api.Chain { return t.source.PayerAddress().Chain }

// Run starts a round at each interval until ctx ends. A round leaves out the wallets whose top-ups are still running.
func (t *Treasury) Run(ctx context.Context, interval time.Duration) {
	defer t.workers.Wait()
	var lastDetail string
	for {
		var detail string
		if _, err := t.startRound(ctx); err != nil && ctx.Err() == nil {
			if detail = err.Error(); detail != lastDetail {
				t.Report(Event{Source: t.SourceID, State: StateBlocked, Detail: detail})
			}
		}
		if lastDetail = detail; ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// RunOnce makes one round, and waits for its top-ups. It returns an error if some wallet or balance could not be read.
func (t *Treasury) RunOnce(ctx context.Context) (summary Summary, err error) {
	summary.WalletCount, err = t.startRound(ctx)
	t.workers.Wait()
	for _, wallet := range t.targets {
		switch wallet.lastEvent.State {
		case StateSettled:
			summary.SettledCount++
		case StatePendingApproval:
			summary.PendingCount++
		case StateBlocked, StateSigned:
			summary.BlockedCount++
		}
	}
	return summary, err
}

// startRound starts a worker for each wallet whose balance is known to be low.
func (t *Treasury) startRound(ctx context.Context) (walletCount int, _ error) {
	wallets, err := t.listEligibleWallets(ctx)
	if err != nil {
		return 0, err
	}
	unknownCount, cause := 0, ""
	for i, read := range t.Balances.FetchWalletBalances(ctx, wallets) {
		if read.Amount == nil {
			unknownCount, cause = unknownCount+1, cmp.Or(cause, read.Error)
		} else if read.IsBelow(t.Minimum) {
			t.startWorker(ctx, &wallets[i])
		}
	}
	if unknownCount > 0 {
		err = fmt.Errorf("the balances of %d wallets are unknown, so they get no top-up: %s", unknownCount, cause)
	}
	return len(wallets), err
}

func (t *Treasury) startWorker(ctx context.Context, wallet *api.Wallet) {
	if t.targets[wallet.ID] == nil {
		t.targets[wallet.ID] = &target{Treasury: t, id: wallet.ID, address: wallet.Address}
	}
	if worker := t.targets[wallet.ID]; worker.mutex.TryLock() {
		t.workers.Go(func() {
			defer worker.mutex.Unlock()
			worker.run(ctx)
		})
	}
}

func (t *Treasury) fetchSourcePolicy(ctx context.Context) (*api.WalletPolicy, error) {
	source, err := t.Client.GetWallet(ctx, t.Business, t.SourceID)
	switch {
	case err != nil:
		return nil, err
	case source.Policy.InternalTransfers == nil:
		return nil, fmt.Errorf("the policy of wallet %q has no internal_transfers", t.SourceID)
	case !slices.Contains(source.Policy.Agents, t.Client.PublicKey()):
		return nil, fmt.Errorf("key %s is no agent of wallet %q", t.Client.PublicKey(), t.SourceID)
	}
	if allowed := source.Policy.InternalTransfers.WalletPrefix; !strings.HasPrefix(t.Prefix, allowed) && !strings.HasPrefix(allowed, t.Prefix) {
		return nil, fmt.Errorf("the prefix is %q, and the policy of wallet %q allows only the wallet_prefix %q", t.Prefix, t.SourceID, allowed)
	}
	return &source.Policy, nil
}

// listEligibleWallets returns the IDs and addresses of the wallets to which the cluster allows a transfer from the source.
func (t *Treasury) listEligibleWallets(ctx context.Context) (wallets []api.Wallet, _ error) {
	policy, err := t.fetchSourcePolicy(ctx)
	if err != nil {
		return nil, err
	}
	// One prefix starts with the other, so the greater is the longer.
	for wallet, err := range t.Client.ListWallets(t.Business, max(t.Prefix, policy.InternalTransfers.WalletPrefix)).All(ctx) {
		if err != nil {
			return nil, err
		}
		isInGroup := policy.Group == "" || wallet.Policy.Group == policy.Group
		if wallet.Address.Chain == t.GetChain() && wallet.ID != t.SourceID && isInGroup && !wallet.Closed && !wallet.Policy.Frozen {
			wallets = append(wallets, api.Wallet{ID: wallet.ID, Address: wallet.Address})
		}
	}
	return wallets, nil
}

func getProblemCode(err error) api.ProblemCode {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return problem.Code
	}
	return ""
}

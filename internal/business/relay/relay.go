// Package relay takes payments that a cluster has signed to their chains, and pays their fees. It holds one gas
// key for each chain and no key of the cluster.
//
// The chains execute a signed payment at most once, so the relay sends each one until finalized blocks prove an
// outcome. A [queue] keeps one chain's open deliveries and gas budgets, and a [broadcaster] does what differs
// between chains. Comments refer to these rules:
//
//   - R1: A gas key pays only for a payment whose wallet the operators have confirmed, and that this wallet has signed.
//   - R2: A gas key signs nothing that can cost it more than the fee.
//   - R3: Nothing that a gas key has signed leaves the process before its fee is reserved on disk, within the budget.
package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	pollInterval    = 200 * time.Millisecond
	warningInterval = 10 * time.Second
	// maxOverlappingSteps lets steps start throughout callTimeout while earlier ones wait for a call.
	maxOverlappingSteps = 32
)

var errInvalidSignature = errors.New("its signature is not valid for the wallet")

// A broadcaster holds the gas key of one chain.
type broadcaster interface {
	getGasAddress() api.Address
	// checkNetwork returns an error unless the RPC server serves the cluster's network.
	checkNetwork(ctx context.Context) error
	fetchUSDCBalance(ctx context.Context, wallet api.Address) (blockBalance, error)
	// planTransfer checks the payee and the fee level. It returns how to build the payment, and the most that it costs.
	planTransfer(ctx context.Context, request *api.PreflightRequest) (_ api.PreflightResult, fee uint64, _ error)
	// checkPayment returns an error unless the gas key may pay for record. It sets the record's fees and expiry.
	checkPayment(record *deliveryRecord) error
	// advanceDeliveries sends what is due and records what blocks contain.
	advanceDeliveries(ctx context.Context) error
	// getMaxStepCount returns how many calls of advanceDeliveries may overlap.
	getMaxStepCount() int
}

// gasKeys are created at the first start.
type gasKeys struct {
	Solana [32]byte `json:"solana"`
	Base   [32]byte `json:"base"`
}

// Relay is safe for concurrent use.
type Relay struct {
	settings        *Config
	store           *store
	queues          map[api.Chain]*queue
	waitingRequests *semaphore.Weighted

	manifests    atomic.Pointer[cluster.ManifestChain]
	signerCounts *lru.Cache[proofKey, int]
	refreshMutex sync.Mutex
	// refreshLimit bounds the reads of the cluster that requests can cause.
	refreshLimit rate.Sometimes
}

// Open loads or creates the state in settings.DataDir.
func Open(ctx context.Context, settings *Config, fileSystem vfs.FS) (_ *Relay, err error) {
	r := &Relay{
		settings: settings, queues: make(map[api.Chain]*queue), waitingRequests: semaphore.NewWeighted(maxWaitingRequests),
		refreshLimit: rate.Sometimes{Interval: time.Second},
	}
	r.signerCounts, _ = lru.New[proofKey, int](maxCacheSize) // Only a size below 1 is an error.
	if r.store, err = openStore(fileSystem, settings.DataDir); err != nil {
		return nil, err
	}
	if err = r.loadManifests(ctx); err == nil {
		err = r.loadQueues()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Relay) loadGasKeys() (keys gasKeys, _ error) {
	if isFound, err := r.store.readValue("keys", &keys); isFound || err != nil {
		return keys, err
	}
	rand.Read(keys.Solana[:])
	rand.Read(keys.Base[:])
	r.store.applyChanges(changeSet{"keys": keys})
	return keys, r.store.syncChanges()
}

func (r *Relay) loadQueues() error {
	keys, err := r.loadGasKeys()
	if err != nil {
		return err
	}
	for chain, table := range r.settings.getChains() {
		q, err := loadQueue(chain, table, r.manifests.Load().GetFirst(), r.store)
		if err != nil {
			return err
		}
		if r.queues[chain] = q; chain == api.ChainSolana {
			q.broadcaster = newSolanaBroadcaster(q, keys.Solana)
		} else if q.broadcaster, err = loadBaseBroadcaster(q, keys.Base); err != nil {
			return err
		}
	}
	return nil
}

// ListGasAddresses returns the accounts that pay the fees.
func (r *Relay) ListGasAddresses() (addresses []api.Address) {
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		if q := r.queues[chain]; q != nil {
			addresses = append(addresses, q.broadcaster.getGasAddress())
		}
	}
	return addresses
}

// CheckNetworks returns an error unless each RPC server serves the cluster's network.
func (r *Relay) CheckNetworks(ctx context.Context) error {
	for chain, q := range r.queues {
		if err := q.broadcaster.checkNetwork(ctx); err != nil {
			return fmt.Errorf("[%s] rpc_url: %w", chain, err)
		}
	}
	return nil
}

// Run delivers payments until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var group sync.WaitGroup
	for chain, q := range r.queues {
		group.Go(func() {
			repeatStep(ctx, chain, pollInterval, q.broadcaster.getMaxStepCount(), q.broadcaster.advanceDeliveries)
		})
		group.Go(func() { repeatStep(ctx, chain, pollInterval, maxOverlappingSteps, q.checkSettlements) })
		group.Go(func() { repeatStep(ctx, chain, time.Hour, 1, q.deleteOldDays) })
	}
	group.Wait()
}

// repeatStep starts step at each interval, unless maxCount calls of it still run. It logs one error in each warningInterval.
func repeatStep(ctx context.Context, chain api.Chain, interval time.Duration, maxCount int, step func(context.Context) error) {
	var steps errgroup.Group
	steps.SetLimit(maxCount)
	defer func() { _ = steps.Wait() }()
	warnings := rate.Sometimes{Interval: warningInterval}
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		steps.Go(func() error {
			if err := step(ctx); err != nil && ctx.Err() == nil {
				warnings.Do(func() { slog.Warn("a step failed and will be repeated", "chain", chain, "error", err) })
			}
			return nil
		})
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Close must follow the end of Run and of all requests.
func (r *Relay) Close() error { return r.store.database.Close() }

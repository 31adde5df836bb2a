// Package notify sends businesses' alerts as Standard Webhooks: signed, with stable IDs, and at least once.
//
// Each endpoint has its own cursor in its business's events, so one that is slow or dead delays no other.
package notify

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// saveInterval bounds the time whose deliveries a crash repeats, unless an earlier one is still being retried.
const saveInterval = time.Second

// Source reads the cluster. A client.Client with a reader's key is one.
type Source interface {
	GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (_ *api.Page[api.Event], next uint64, err error)
}

// Service delivers the webhooks of one configuration.
type Service struct {
	// Config is a result of LoadConfig.
	Config    *Config
	ClusterID api.Hash
	Source    Source
	Logger    *slog.Logger
	// ListWallets and Balances serve the endpoints that have a LowBalance.
	ListWallets WalletLister
	Balances    *balance.Reader
	// StartedAt is when the process started. A new endpoint gets the events from api.MaxClockSkew before it.
	StartedAt time.Time
	// MaxConnections is divided among the endpoints, so that hanging ones leave descriptors to the others. Zero means no limit.
	MaxConnections int
}

// Run delivers webhooks until ctx ends. Its errors are those of the state file.
func (s *Service) Run(ctx context.Context) error {
	store, err := openCursorStore(s.Config.StateFile, s.ClusterID)
	if err == nil {
		defer store.fileLock.Close()
		err = s.runSubscriptions(ctx, store)
	}
	if err != nil {
		return fmt.Errorf("state file %q: %w", s.Config.StateFile, err)
	}
	return nil
}

func (s *Service) runSubscriptions(ctx context.Context, store *cursorStore) error {
	for _, endpoint := range s.Config.Endpoints {
		if _, found := store.getCursor(endpoint.getID()); !found {
			store.setCursor(endpoint.getID(), api.EventCursor{Since: s.StartedAt.Add(-api.MaxClockSkew).UTC()})
		}
	}
	if err := store.save(); err != nil {
		return err
	}
	s.Logger.Info("sending webhooks", "endpoints", len(s.Config.Endpoints), "state_file", s.Config.StateFile)
	var subscriptions sync.WaitGroup
	for i := range s.Config.Endpoints {
		subscriptions.Go(func() { s.runSubscription(ctx, &s.Config.Endpoints[i], store) })
	}
	warnings := rate.Sometimes{Interval: warningInterval}
	for ctxtime.Sleep(ctx, saveInterval) == nil {
		if err := store.save(); err != nil {
			warnings.Do(func() { s.Logger.Warn("cannot save the cursors, so a restart would repeat webhooks", "error", err) })
		}
	}
	subscriptions.Wait()
	return store.save()
}

func (s *Service) runSubscription(ctx context.Context, endpoint *Endpoint, store *cursorStore) {
	id, maxConnections := endpoint.getID(), min(max(s.MaxConnections/len(s.Config.Endpoints), 1), s.MaxConnections)
	replays := new(replayFilter)
	for needsRestart := true; needsRestart; {
		cursor, _ := store.getCursor(id)
		needsRestart = (&subscription{
			Service: s, endpoint: endpoint, store: store, replays: replays, logger: s.Logger.With("endpoint", id), transport: newTransport(endpoint, maxConnections),
			connections:  semaphore.NewWeighted(int64(cmp.Or(maxConnections, math.MaxInt))),
			retrying:     make(chan struct{}, min(maxRunningRetries, max(cmp.Or(maxConnections, math.MaxInt)/2, 1))),
			progress:     progressTracker{setCursor: func(cursor api.EventCursor) { store.setCursor(id, cursor) }},
			pollWarnings: rate.Sometimes{Interval: warningInterval}, deliveryWarnings: rate.Sometimes{Interval: warningInterval},
		}).run(ctx, cursor)
	}
}

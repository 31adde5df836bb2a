package notify

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// maxRunningDeliveries bounds the messages of one endpoint that are being sent or wait for a retry. Later
	// ones stay in the cluster.
	maxRunningDeliveries = 64
	// pollWait also bounds the signed payments that a node skips when an alert ends the wait.
	pollWait = 10 * time.Second
	// minPollInterval makes a business with many alerts get them in pages.
	minPollInterval = 200 * time.Millisecond
	// recoveryOverlap is how far a cursor goes back after a recovery, whose log may have events that the lost one lacked.
	recoveryOverlap = 24 * time.Hour

	minRetryDelay         = 250 * time.Millisecond
	maxPollRetryDelay     = 10 * time.Second
	maxDeliveryRetryDelay = 5 * time.Minute
	warningInterval       = time.Minute
)

// A subscription follows one business's alerts and delivers them to one endpoint.
type subscription struct {
	*Service
	endpoint  *Endpoint
	logger    *slog.Logger
	transport httppool.Transport
	progress  progressTracker

	pollWarnings, deliveryWarnings rate.Sometimes
}

// run returns when ctx ends or the endpoint is gone.
func (s *subscription) run(ctx context.Context, cursor api.EventCursor) {
	defer s.transport.CloseIdleConnections()
	deliveries, ctx := errgroup.WithContext(ctx)
	deliveries.SetLimit(maxRunningDeliveries)
	for failureCount := 0; ctx.Err() == nil; {
		s.progress.advanceCursor(cursor)
		startedAt := time.Now()
		page, next, err := s.Source.GetAlertPage(ctx, s.endpoint.Business, cursor, pollWait)
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Code == api.ProblemVersionConflict && cursor.After != 0 {
			cursor = api.EventCursor{Since: cursor.Since.Add(-recoveryOverlap)}
			s.logger.Warn("a recovery renumbered the events, so recent ones are sent again with their previous IDs", "since", cursor.Since)
			continue
		}
		if err != nil {
			if ctx.Err() == nil {
				s.pollWarnings.Do(func() { s.logger.Warn("cannot read the events, and will retry", "error", err) })
			}
			failureCount++
			_ = ctxtime.Sleep(ctx, computeRetryDelay(failureCount, maxPollRetryDelay))
			continue
		}
		for i := range page.Items {
			event := &page.Items[i]
			s.startDeliveries(ctx, deliveries, listMessages(s.ClusterID, s.endpoint, event, page.SequenceOffset))
			cursor = api.EventCursor{After: event.Sequence, Since: event.Time}
			s.progress.advanceCursor(cursor)
		}
		if failureCount, cursor.After = 0, next; next >= page.LastSequence {
			_ = ctxtime.Sleep(ctx, minPollInterval-time.Since(startedAt))
		}
	}
	if err := deliveries.Wait(); errors.Is(err, errEndpointGone) {
		s.logger.Error("the endpoint gets no more webhooks until the next start", "error", err)
	}
}

// startDeliveries blocks while maxRunningDeliveries are running.
func (s *subscription) startDeliveries(ctx context.Context, deliveries *errgroup.Group, messages []Message) {
	for _, message := range messages {
		if s.endpoint.Types != nil && !slices.Contains(s.endpoint.Types, message.Type) {
			continue
		}
		confirmDelivery := s.progress.startDelivery()
		deliveries.Go(func() error {
			err := s.deliverMessage(ctx, &message)
			if err == nil {
				confirmDelivery()
			}
			return err
		})
	}
}

// deliverMessage retries until the endpoint accepts message or is gone, or ctx ends.
func (s *subscription) deliverMessage(ctx context.Context, message *Message) error {
	for failureCount := 1; ctx.Err() == nil; failureCount++ {
		retryAfter, err := sendMessage(ctx, s.transport, s.endpoint, message)
		if err == nil || errors.Is(err, errEndpointGone) || ctx.Err() != nil {
			return err
		}
		s.deliveryWarnings.Do(func() {
			s.logger.Warn("cannot deliver a webhook, and will retry", "id", message.computeID(), "event_time", message.Timestamp, "error", err)
		})
		_ = ctxtime.Sleep(ctx, max(retryAfter, computeRetryDelay(failureCount, maxDeliveryRetryDelay)))
	}
	return ctx.Err()
}

// computeRetryDelay returns an exponential backoff with jitter. failureCount is at least 1.
func computeRetryDelay(failureCount int, maxDelay time.Duration) time.Duration {
	const maxDoublingCount = 20
	halfDelay := min(minRetryDelay<<min(failureCount, maxDoublingCount), maxDelay) / 2
	return halfDelay + rand.N(halfDelay)
}

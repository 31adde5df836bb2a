package notify

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// maxRunningDeliveries bounds the messages of one endpoint that are in their first attempt. Later
	// ones stay in the cluster.
	maxRunningDeliveries = 64
	// maxFailedDeliveries bounds the messages that wait in memory for a retry. Further failed ones are deferred: they hold
	// the cursor back, and are read again once half as many wait, or after maxDeferral.
	maxFailedDeliveries = 256
	maxDeferral         = time.Hour
	maxRunningRetries   = 16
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

var errPaymentsOnly = errors.New("the key is only an approver, and sees no changes or cap warnings: add it to the business's readers")

// needsFullRead reports whether the endpoint gets a type that an approver cannot see.
func (e *Endpoint) needsFullRead() bool {
	return e.Types == nil || slices.ContainsFunc(e.Types, func(t MessageType) bool { return !strings.HasPrefix(string(t), "payment.") })
}

// A subscription follows one business's alerts and delivers them to one endpoint.
type subscription struct {
	*Service
	endpoint  *Endpoint
	store     *cursorStore
	logger    *slog.Logger
	transport httppool.Transport
	progress  progressTracker
	replays   *replayFilter
	// connections has one unit for each connection that transport may open.
	connections *semaphore.Weighted
	// Each element of these is a message in that state. retrying leaves half of connections to first attempts.
	running, failed, retrying chan struct{}
	// deferredAt is when the first message was deferred, or nil.
	deferredAt atomic.Pointer[time.Time]

	pollWarnings, deliveryWarnings rate.Sometimes
}

// run returns when ctx ends, the endpoint is gone, or the deferred messages are due, which it reports.
func (s *subscription) run(ctx context.Context, cursor api.EventCursor) (needsRestart bool) {
	defer s.transport.CloseIdleConnections()
	s.running, s.failed = make(chan struct{}, maxRunningDeliveries), make(chan struct{}, maxFailedDeliveries)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deliveries, ctx := errgroup.WithContext(ctx)
	if s.endpoint.lowBalance > 0 {
		deliveries.Go(func() error { return s.watchBalances(ctx) })
	}
	for failureCount := 0; ctx.Err() == nil; {
		s.progress.advanceCursor(cursor)
		startedAt := time.Now()
		page, next, err := s.Source.GetAlertPage(ctx, s.endpoint.Business, cursor, pollWait)
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Code == api.ProblemVersionConflict && cursor.After != 0 {
			cursor, s.replays.lastSequence = api.EventCursor{Since: cursor.Since.Add(-recoveryOverlap)}, 0
			s.logger.Warn("a recovery renumbered the events, so recent ones are sent again with their previous IDs", "since", cursor.Since)
			continue
		}
		if err == nil && page.IsPaymentsOnly && s.endpoint.needsFullRead() {
			err = errPaymentsOnly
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
			s.startDeliveries(ctx, deliveries, event.Sequence, listMessages(s.ClusterID, s.endpoint, event, page.SequenceOffset))
			s.replays.lastSequence = max(s.replays.lastSequence, event.Sequence)
			cursor = api.EventCursor{After: event.Sequence, Since: event.Time}
			s.progress.advanceCursor(cursor)
		}
		if failureCount, cursor.After = 0, next; next >= page.LastSequence {
			if needsRestart = s.waitForDeferralEnd(ctx); needsRestart {
				cancel()
			}
			_ = ctxtime.Sleep(ctx, minPollInterval-time.Since(startedAt))
		}
	}
	if err := deliveries.Wait(); errors.Is(err, errEndpointGone) {
		s.logger.Error("the endpoint gets no more webhooks until the next start", "error", err)
		return false
	}
	return needsRestart
}

// waitForDeferralEnd reports whether the deferred messages are due. If so it waits for the first attempts, so that the
// restart interrupts none.
func (s *subscription) waitForDeferralEnd(ctx context.Context) bool {
	deferredAt := s.deferredAt.Load()
	isDue := deferredAt != nil && (len(s.failed) <= maxFailedDeliveries/2 || time.Since(*deferredAt) > maxDeferral)
	for isDue && len(s.running) > 0 {
		isDue = ctxtime.Sleep(ctx, minPollInterval) == nil
	}
	return isDue
}

// startDeliveries blocks while maxRunningDeliveries are running.
func (s *subscription) startDeliveries(ctx context.Context, deliveries *errgroup.Group, sequence uint64, messages []Message) {
	for _, message := range messages {
		id := message.computeID()
		if s.endpoint.Types != nil && !slices.Contains(s.endpoint.Types, message.Type) || s.replays.isDelivered(sequence, id) {
			continue
		}
		s.replays.undeliveredIDs.Store(id, true)
		confirmDelivery := s.progress.startDelivery()
		s.running <- struct{}{}
		deliveries.Go(func() error {
			isDelivered, err := s.deliverMessage(ctx, &message)
			if isDelivered {
				s.replays.undeliveredIDs.Delete(id)
				confirmDelivery()
			}
			return err
		})
	}
}

// deliverMessage retries until the endpoint accepts message or is gone, or ctx ends, unless it defers message. The caller
// has added message to running. A failed message leaves that, so that no number of them keeps a later one from its attempt.
func (s *subscription) deliverMessage(ctx context.Context, message *Message) (isDelivered bool, _ error) {
	state := s.running
	defer func() { <-state }()
	for failureCount := 1; ctx.Err() == nil; failureCount++ {
		if state == s.failed {
			s.retrying <- struct{}{}
		}
		retryAfter, err := s.attemptDelivery(ctx, message)
		if state == s.failed {
			<-s.retrying
		}
		if err == nil || errors.Is(err, errEndpointGone) || ctx.Err() != nil {
			return err == nil, err
		}
		s.deliveryWarnings.Do(func() {
			s.logger.Warn("cannot deliver a webhook, and will retry", "id", message.computeID(), "event_time", message.Timestamp, "error", err)
		})
		if state == s.running {
			select {
			case s.failed <- struct{}{}:
				<-state
				state = s.failed
			default:
				s.deferMessage()
				return false, nil
			}
		}
		_ = ctxtime.Sleep(ctx, max(retryAfter, computeRetryDelay(failureCount, maxDeliveryRetryDelay)))
	}
	return false, ctx.Err()
}

// attemptDelivery waits for a free connection before the attempt's requestTimeout starts.
func (s *subscription) attemptDelivery(ctx context.Context, message *Message) (retryAfter time.Duration, _ error) {
	if err := s.connections.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.connections.Release(1)
	return sendMessage(ctx, s.transport, s.endpoint, message)
}

func (s *subscription) deferMessage() {
	if s.deferredAt.CompareAndSwap(nil, new(time.Now())) {
		s.logger.Warn("many webhooks wait for a retry, so further failed ones will be read again later", "count", maxFailedDeliveries)
	}
}

// computeRetryDelay returns an exponential backoff with jitter. failureCount is at least 1.
func computeRetryDelay(failureCount int, maxDelay time.Duration) time.Duration {
	const maxDoublingCount = 20
	halfDelay := min(minRetryDelay<<min(failureCount, maxDoublingCount), maxDelay) / 2
	return halfDelay + rand.N(halfDelay)
}

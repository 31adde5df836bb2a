package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// reader is a read whose parameters are valid. Exactly one of get and list is set.
type reader struct {
	get ledger.Query
	// list runs on the call's goroutine, on a snapshot.
	list func(*query.Lister) (any, error)
	// listedWallet is the wallet whose agents may call list, if any.
	listedWallet string
	// listedStatus is the filter of a list of payments.
	listedStatus api.Status
	// If attested is set, the answer after a successful read is the operator's signature on it.
	attested *api.AuditHead
	// A long poll is held for up to wait while shouldWait reports true for its result.
	wait       time.Duration
	shouldWait func(result any) bool
	// isAlertsOnly keeps signed payments from waking a long poll of events.
	isAlertsOnly bool
}

func (c *call) getTarget() ledger.Target {
	return ledger.Target{Caller: c.key, Business: c.business, Wallet: c.wallet}
}

func (s *Server) read(c *call) response {
	parameters := parseQuery(c.target)
	r, err := c.getRoute().prepareRead(c, parameters)
	if err = cmp.Or(err, parameters.finish()); err != nil {
		return newProblemResponse(newInvalidRequest(err))
	}
	if c.getRoute().isLocal && !c.readsOwnReplica {
		r = reader{get: ledger.FullReadQuery(c.getTarget())}
	}
	for holdEnd := time.Now().Add(c.hold); ; {
		var changed *pollWatch
		if time.Now().Before(holdEnd) && !c.isHoldCanceled() {
			changed = s.watchTopics(c, &r)
		}
		if answer := s.readOnce(c, &r); answer.wait == 0 || changed == nil {
			return answer
		}
		awaitChange(c.holdContext, changed, holdEnd)
		if err := s.checkRunnable(c); err != nil { // A change of leader ends all holds at once, and their reads would fail.
			return s.newErrorResponse(c, err)
		}
	}
}

// readOnce returns the current answer. It sets response.wait if a long poll should wait for another.
func (s *Server) readOnce(c *call, r *reader) response {
	if c.hold > 0 { // c.ticket pays only for the waiting, and one change can wake thousands of holds.
		turn, isAcquired := s.acquire(c, intake.Claim{Resource: intake.Reads, Source: c.source}, c.deadline)
		if !isAcquired {
			return overloadedResponse
		}
		c.holdTicket = turn
		defer c.holdTicket.release()
	}
	ctx, cancel := context.WithTimeout(context.Background(), min(time.Until(c.deadline), callTimeout))
	defer cancel()
	if r.get == nil {
		return s.readPage(ctx, c, r)
	}
	result, err := s.readLedger(ctx, c, r.get, !c.readsOwnReplica)
	if read, isRead := result.(ledger.DiskRead); isRead && err == nil {
		read()
		result, err = s.readLedger(ctx, c, r.get, false)
	}
	for waitForLoad(ctx, err) {
		result, err = s.readLedger(ctx, c, r.get, !c.readsOwnReplica)
	}
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	if isLargeResult(result) {
		return s.buildLargeResponse(c, func() response { return s.describeResult(c, r, result) })
	}
	return s.describeResult(c, r, result)
}

// waitForLoad reports whether err is a disk.PendingRead that succeeds before ctx ends.
func waitForLoad(ctx context.Context, err error) bool {
	pending, isPending := errors.AsType[disk.PendingRead](err)
	if !isPending {
		return false
	}
	results := make(chan error, 1)
	pending.Notify(func(err error) { results <- err })
	select {
	case err := <-results:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

func (s *Server) describeResult(c *call, r *reader, result any) response {
	if outcome, isPayment := result.(ledger.Outcome); isPayment {
		if result = s.verifyPayment(c, &outcome); outcome.Payment.Status.IsFinal() {
			return s.attachReceipt(c, &outcome, s.newJSONResponse(http.StatusOK, result))
		}
	}
	if dryRun, isDryRun := result.(*ledger.DryRun); isDryRun {
		result = s.applyDenyRules(c, dryRun)
	}
	if r.attested != nil {
		result = s.config.Backend.SignAuditHead(c.business, *r.attested)
	}
	result, isComplete := s.renewProofsInResult(c, result)
	if !isComplete {
		return unavailableResponse
	}
	answer := s.newJSONResponse(http.StatusOK, result)
	if r.wait > 0 && r.shouldWait(result) {
		answer.wait = r.wait
	}
	return answer
}

// buildLargeResponse calls build in the business's turn of intake.LargeResponses.
func (s *Server) buildLargeResponse(c *call, build func() response) response {
	c.releaseReadTurn()
	ticket, isAdmitted := s.acquire(c, intake.Claim{Resource: intake.LargeResponses}, c.deadline)
	if !isAdmitted {
		return newProblemResponse(newPacingProblem(c, "reads"))
	}
	answer := build()
	ticket.releaseWithPenalty(s.responsePacer.chargeResponse(c.business, len(answer.body), time.Now()))
	return answer
}

// releaseReadTurn keeps a business's reads that wait for another resource from delaying its others.
func (c *call) releaseReadTurn() {
	if c.holdTicket.release(); c.hold == 0 {
		c.ticket.release()
	}
}

// pollWatch holds the channels that wake a long poll: for what it reads, and for its caller's roles.
type pollWatch struct{ result, businessRole, walletRole <-chan struct{} }

func (s *Server) watchTopics(c *call, r *reader) *pollWatch {
	return &pollWatch{
		result:       s.config.Backend.Watch(c.shard, ledger.Topic{Business: c.business, Wallet: c.wallet, RequestID: c.requestID, IsAlertsOnly: r.isAlertsOnly}),
		businessRole: s.config.Backend.Watch(c.shard, ledger.Topic{Business: c.business, Key: c.key}),
		walletRole:   s.config.Backend.Watch(c.shard, ledger.Topic{Business: c.business, Wallet: c.wallet, Key: c.key}),
	}
}

func awaitChange(ctx context.Context, changed *pollWatch, holdEnd time.Time) {
	rereadAt := time.Now().Add(rereadInterval)
	select {
	case <-changed.result:
	case <-changed.businessRole:
	case <-changed.walletRole:
	case <-time.After(time.Until(holdEnd)):
		return
	case <-ctx.Done():
		return
	}
	time.Sleep(time.Until(rereadAt))
}

func (s *Server) readPage(ctx context.Context, c *call, r *reader) response {
	target, needsBarrier := ledger.Target{Caller: c.key, Business: c.business, Wallet: r.listedWallet}, !c.readsOwnReplica
	if c.getRoute().isFeed { // c.ticket pays only for the waiting, and each event of the business causes another read.
		// The barrier comes first, or else a business's polls would complete only one share of intake.Lists in each round trip.
		if _, err := s.readLedger(ctx, c, ledger.RoleQuery(target), needsBarrier); err != nil {
			return s.newErrorResponse(c, err)
		}
		needsBarrier = false
		c.holdTicket.release()
		ticket, isAdmitted := s.acquire(c, intake.Claim{Resource: intake.Lists}, c.deadline)
		if !isAdmitted {
			return overloadedResponse
		}
		defer ticket.release()
	}
	if !s.snapshots.tryEnter() {
		return unavailableResponse
	}
	defer s.snapshots.leave()
	opened, err := s.readLedger(ctx, c, ledger.ListerQuery(target), needsBarrier)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	lister, loadDeadline := opened.(*query.Lister), time.Now().Add(min(time.Until(c.deadline), callTimeout)/3)
	lister.IsLate = func() bool { return time.Now().After(loadDeadline) }
	defer func() {
		if err := lister.Close(); err != nil {
			s.config.Logger.Warn("cannot close a snapshot", "error", err)
		}
	}()
	return s.buildLargeResponse(c, func() response {
		page, err := r.list(lister)
		if err == nil {
			err = s.verifyPage(c, lister, page)
		}
		if err != nil {
			return s.newErrorResponse(c, err)
		}
		if payments, ok := page.(api.Page[api.Payment]); ok && r.listedStatus == api.StatusSigned {
			payments.Items = slices.DeleteFunc(payments.Items, func(payment api.Payment) bool { return payment.Status != api.StatusSigned })
			page = payments
		}
		return s.describeResult(c, r, page)
	})
}

// readLedger runs a query. One that follows a barrier of the same call is linearizable without another.
func (s *Server) readLedger(ctx context.Context, c *call, get ledger.Query, needsBarrier bool) (any, error) {
	now, hasClockQuorum := s.config.Backend.GetClusterTime()
	if needsBarrier && !hasClockQuorum {
		return nil, coordinator.ErrNotLeader // The day of a budget is unknown, and this leader will hand over.
	}
	business := c.business
	if c.getRoute().readsAllPayments {
		business = coordinator.AllBusinesses
	}
	read := Read{Shard: c.shard, Business: business, Query: get, ClusterTime: now, NeedsBarrier: needsBarrier}
	if s.hasExpiredTimestamp(c) {
		read.ExpiredAt = max(c.timestamp, 0) + api.MaxClockSkew.Milliseconds() + 1
	}
	return s.config.Backend.Read(ctx, read)
}

func prepareGetBusiness(c *call, _ *queryParser) (reader, error) {
	return reader{get: ledger.BusinessQuery(c.getTarget())}, nil
}

func prepareGetBudget(c *call, _ *queryParser) (reader, error) {
	return reader{get: ledger.BudgetQuery(c.getTarget())}, nil
}

func prepareGetWallet(c *call, _ *queryParser) (reader, error) {
	return reader{get: ledger.WalletQuery(c.getTarget())}, nil
}

func prepareGetPayment(c *call, q *queryParser) (reader, error) {
	prepared := &ledger.PreparedRequest{Request: &logformat.Request{Key: c.key, Business: c.business, Wallet: c.wallet, RequestID: c.requestID}}
	return reader{
		get:  ledger.PaymentQuery{Request: prepared},
		wait: q.takeWait(),
		shouldWait: func(result any) bool {
			status := result.(*api.Payment).Status
			return status == api.StatusPendingApproval || status == api.StatusSigning
		},
	}, nil
}

func prepareCheckPayment(c *call, _ *queryParser) (reader, error) {
	var request api.CheckRequest
	err := api.Decode(c.body, &request)
	return reader{get: ledger.DryRunQuery{Target: c.getTarget(), Request: api.PaymentRequest(request)}}, err
}

func prepareListWallets(_ *call, q *queryParser) (reader, error) {
	prefix, search, cursor, limit := q.takeText("prefix"), q.takeText("search"), q.takeText("cursor"), q.takeLimit()
	list := (*query.Lister).ListWallets
	if q.takeOption("include", "generating") {
		list = (*query.Lister).ListAllWallets
	}
	return reader{list: func(l *query.Lister) (any, error) { return list(l, prefix, search, cursor, limit) }}, nil
}

func prepareListPayments(c *call, q *queryParser) (reader, error) {
	filter := api.PaymentFilter{
		Wallet: c.wallet, Status: q.takeStatus(), Payee: q.takeAddress("payee"), Since: q.takeTime("since"), Until: q.takeTime("until"),
		RequestID: q.takeID("request_id"), Agent: q.takeKey("agent"),
	}
	if c.wallet == "" {
		filter.Wallet = q.takeID("wallet")
	}
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{
		list:         func(l *query.Lister) (any, error) { return l.ListPayments(filter, cursor, limit) },
		listedWallet: filter.Wallet, listedStatus: filter.Status,
	}, nil
}

func prepareListChanges(_ *call, q *queryParser) (reader, error) {
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListChanges(cursor, limit) }}, nil
}

func prepareListHistory(_ *call, q *queryParser) (reader, error) {
	wallet, kind, cursor, limit := q.takeID("wallet"), api.ChangeKind(q.takeText("kind")), q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListHistory(wallet, kind, cursor, limit) }}, nil
}

func prepareListEvents(_ *call, q *queryParser) (reader, error) {
	after, limit := max(q.takeSequence("after"), q.takeSequence("cursor")), q.takeLimit()
	cursor, list := api.EventCursor{After: after, Since: q.takeTime("since")}, (*query.Lister).ListEventsFrom
	isAlertsOnly := q.takeOption("filter", api.AlertsFilter)
	if isAlertsOnly {
		list = (*query.Lister).ListAlerts
	}
	includesPending := q.takeOption("include", "pending_changes")
	return reader{
		list: func(l *query.Lister) (any, error) {
			page, err := list(l, cursor, limit)
			page.Items = slices.DeleteFunc(page.Items, func(event api.Event) bool { return event.PendingChange != nil && !includesPending })
			return page, err
		},
		wait: q.takeWait(), isAlertsOnly: isAlertsOnly,
		// A page without items still moves the cursor if it skipped events that the caller may not see.
		shouldWait: func(result any) bool {
			page := result.(api.Page[api.Event])
			idleCursor := after
			if isAlertsOnly {
				idleCursor = max(after, page.LastSequence)
			}
			return len(page.Items) == 0 && page.NextCursor == strconv.FormatUint(idleCursor, 10)
		},
	}, nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// List is a query whose results arrive in pages. Making one sends nothing.
type List[T any] struct {
	client  *Client
	request *call
	query   url.Values
	verify  func(*api.Page[T]) error
	// pageScale, unless it is zero, multiplies the limits that All chooses.
	pageScale int
}

// GetPage returns up to limit items from cursor on. An empty cursor selects the first page, and a
// zero limit selects api.DefaultPageSize.
func (l *List[T]) GetPage(ctx context.Context, cursor string, limit int) (*api.Page[T], error) {
	query := url.Values{"cursor": {cursor}}
	maps.Copy(query, l.query)
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	request := *l.request
	if request.hasShardCursor && cursor != "" {
		number, _, _ := strings.Cut(cursor, ":")
		shard, _ := strconv.ParseUint(number, 10, 16) // The cluster rejects a malformed cursor.
		request.shard = cluster.Shard(int(shard) % l.client.manifest.ShardCount)
	}
	if len(query) > 0 {
		request.target += "?" + query.Encode()
	}
	return fetch(ctx, l.client, &request, l.verify)
}

// All yields every item, and fetches each page when it is needed. An error ends the sequence.
func (l *List[T]) All(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor, limit := "", api.DefaultPageSize; ; {
			start := time.Now()
			page, err := l.GetPage(ctx, cursor, limit*max(l.pageScale, 1))
			limit = computePageLimit(limit, time.Since(start))
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if cursor = page.NextCursor; cursor == "" {
				return
			}
		}
	}
}

// computePageLimit returns the limit of the page after one that had limit and took elapsed. On a slow link it
// keeps a page well within the 20 s that a node allows for a response.
func computePageLimit(limit int, elapsed time.Duration) int {
	const targetDuration = 5 * time.Second
	return int(min(max(time.Duration(limit)*targetDuration/max(elapsed, time.Millisecond), api.DefaultPageSize), api.MaxPageSize))
}

// pageSizer carries the result of computePageLimit from one call to the next.
type pageSizer struct{ limit atomic.Int64 }

func (s *pageSizer) getLimit() int { return max(int(s.limit.Load()), api.DefaultPageSize) }

// recordPage takes an itemCount of zero for a call that failed.
func (s *pageSizer) recordPage(itemCount int, startedAt time.Time) {
	s.limit.Store(int64(computePageLimit(itemCount, time.Since(startedAt))))
}

// ListBusinesses lists all businesses for a platform key, shard by shard.
func (c *Client) ListBusinesses() *List[api.BusinessSummary] {
	request := &call{method: http.MethodGet, target: "/v1/businesses", hasShardCursor: true}
	if c.signCall == nil {
		request.err = errNoKey
	}
	return &List[api.BusinessSummary]{client: c, request: request}
}

// ListWallets lists the wallets whose IDs start with prefix, by ID, with the addresses that [Client.GetWallet] returns.
func (c *Client) ListWallets(business, prefix string) *List[api.Wallet] {
	return c.newWalletList(business, url.Values{"prefix": {prefix}})
}

// SearchWallets is like ListWallets for the wallets whose IDs contain text, ignoring case.
func (c *Client) SearchWallets(business, text string) *List[api.Wallet] {
	return c.newWalletList(business, url.Values{"search": {text}})
}

func (c *Client) newWalletList(business string, query url.Values) *List[api.Wallet] {
	return &List[api.Wallet]{
		client: c, request: c.newCall(http.MethodGet, businessPath+"/wallets", business), query: query,
		verify: func(page *api.Page[api.Wallet]) error { return c.confirmReadAddresses(business, page.Items...) },
	}
}

// ListPayments lists payments, newest first. An agent must set filter.Wallet to its wallet. The
// status pending_approval selects the approvers' inbox.
func (c *Client) ListPayments(business string, filter api.PaymentFilter) *List[api.Payment] {
	list := &List[api.Payment]{
		client: c, request: c.newCall(http.MethodGet, businessPath+"/payments", business),
		query: url.Values{"status": {string(filter.Status)}, "request_id": {filter.RequestID}},
	}
	if filter.Wallet != "" {
		list.request = c.newCall(http.MethodGet, walletPath+"/payments", business, filter.Wallet)
	}
	if filter.Payee != (api.Address{}) {
		list.query.Set("payee", filter.Payee.String())
	}
	if filter.Agent != (api.Key{}) {
		list.query.Set("agent", filter.Agent.String())
	}
	for name, bound := range map[string]time.Time{"since": filter.Since, "until": filter.Until} {
		if !bound.IsZero() {
			list.query.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	return list
}

// ListChanges lists the admin changes that wait for more admins.
func (c *Client) ListChanges(business string) *List[api.Change] {
	return &List[api.Change]{client: c, request: c.newCall(http.MethodGet, businessPath+"/changes", business)}
}

// ListHistory lists the admin changes that took effect, newest first. A wallet that is not empty
// selects that wallet's changes.
func (c *Client) ListHistory(business, wallet string) *List[api.Change] {
	request := c.newCall(http.MethodGet, businessPath+"/history", business)
	return &List[api.Change]{client: c, request: request, query: url.Values{"wallet": {wallet}}}
}

// ListHistoryOfKind lists the admin changes of one kind that took effect, newest first. Its cost does
// not depend on the changes of other kinds.
func (c *Client) ListHistoryOfKind(business string, kind api.ChangeKind) *List[api.Change] {
	request := c.newCall(http.MethodGet, businessPath+"/history", business)
	return &List[api.Change]{client: c, request: request, query: url.Values{"kind": {string(kind)}}}
}

// WithPendingChanges returns a client whose events also include those with a PendingChange.
func (c *Client) WithPendingChanges() *Client {
	derived := *c
	derived.includesPendingChanges = true
	return &derived
}

// GetEvents returns the next events whose sequence numbers are above after, and the after of the
// next call. A positive wait, at most api.MaxWait, holds the call until there is an event. Admins
// get all events, and approvers those of payments.
func (c *Client) GetEvents(ctx context.Context, business string, after uint64, wait time.Duration) (events []api.Event, next uint64, err error) {
	page, next, err := c.GetEventPage(ctx, business, after, wait)
	if err != nil {
		return nil, next, err
	}
	return page.Items, next, nil
}

// GetEventPage is like GetEvents. The page's LastSequence lets a reader stop at the events that exist now.
func (c *Client) GetEventPage(ctx context.Context, business string, after uint64, wait time.Duration) (_ *api.Page[api.Event], next uint64, err error) {
	startedAt := time.Now()
	page, next, err := c.fetchEventPage(ctx, business, after, wait, url.Values{"limit": {fmt.Sprint(c.eventPages.getLimit())}})
	if err != nil {
		c.eventPages.recordPage(0, startedAt)
		return nil, after, err
	}
	c.eventPages.recordPage(len(page.Items), startedAt)
	return page, next, nil
}

// GetAlertPage is like GetEventPage, with pending changes, and without the signed payments that caused no
// api.CapWarning. Those do not end the wait either.
func (c *Client) GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (_ *api.Page[api.Event], next uint64, err error) {
	query := url.Values{"filter": {api.AlertsFilter}}
	if cursor.After == 0 && !cursor.Since.IsZero() {
		query.Set("since", cursor.Since.UTC().Format(time.RFC3339Nano))
	}
	return c.WithPendingChanges().fetchEventPage(ctx, business, cursor.After, wait, query)
}

func (c *Client) fetchEventPage(ctx context.Context, business string, after uint64, wait time.Duration, query url.Values) (_ *api.Page[api.Event], next uint64, err error) {
	newRequest := func(wait time.Duration) *call {
		request := c.newCall(http.MethodGet, businessPath+"/events", business)
		request.target += fmt.Sprintf("?after=%d&%s&wait=%dms", after, query.Encode(), wait.Milliseconds())
		if c.includesPendingChanges {
			request.target += "&include=pending_changes"
		}
		return request
	}
	verify := func(page *api.Page[api.Event]) (err error) {
		next, err = strconv.ParseUint(page.NextCursor, 10, 64)
		return err
	}
	page, err := fetchLongPoll(ctx, c, wait, newRequest, verify, func(page *api.Page[api.Event]) bool { return len(page.Items) > 0 || next != after })
	return page, next, err
}

// StreamEvents yields each of a business's events once and in order, starting after the given
// sequence number; 0 starts at the first. It resumes by itself after an outage, and ends with an
// error only when ctx ends or the cluster rejects the call. To resume in another process, pass the
// Sequence of the last event that was handled.
func (c *Client) StreamEvents(ctx context.Context, business string, after uint64) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for last := after; ; {
			events, next, err := c.GetEvents(ctx, business, last, pollWait)
			if err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
				yield(api.Event{}, err)
				return
			}
			for _, event := range events {
				if !yield(event, nil) {
					return
				}
			}
			last = next
		}
	}
}

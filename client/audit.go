package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const attestationRetryInterval = 100 * time.Millisecond

// GetAuditRecords returns, for an admin, up to limit stored events whose positions in the history are above
// after, and fewer at first or on a slow link.
// The page is one node's word until its events lead to a head that three operators attest.
func (c *Client) GetAuditRecords(ctx context.Context, business string, after uint64, limit int) (*api.AuditPage, error) {
	request := c.newCall(http.MethodGet, businessPath+"/audit/records", business)
	request.target += fmt.Sprintf("?after=%d&limit=%d", after, min(limit, c.auditPages.getLimit()))
	request.responseSizeLimit = api.MaxAuditPageSize
	startedAt, recordCount := time.Now(), 0
	defer func() { c.auditPages.recordPage(recordCount, startedAt) }()
	return fetch(ctx, c, request, func(page *api.AuditPage) error {
		if recordCount = len(page.Records); recordCount == 0 && after < page.Head.Count {
			return fmt.Errorf("the page after event %d of %d is empty", after, page.Head.Count)
		}
		return nil
	})
}

// GetAuditChanges returns, for an admin, the stored changes from the one at position from on, newest first. Zero selects the latest.
// The page is one node's word until three operators attest it with [Client.AttestExcerpt].
func (c *Client) GetAuditChanges(ctx context.Context, business string, from uint64) (*api.AuditChanges, error) {
	request := c.newCall(http.MethodGet, businessPath+"/audit/changes", business)
	request.target += fmt.Sprintf("?from=%d&limit=%d", from, c.auditPages.getLimit())
	request.responseSizeLimit = api.MaxAuditPageSize
	startedAt, changeCount := time.Now(), 0
	defer func() { c.auditPages.recordPage(changeCount, startedAt) }()
	return fetch(ctx, c, request, func(page *api.AuditChanges) error {
		if changeCount = len(page.Changes); changeCount == 0 || from != 0 && page.Changes[len(page.Changes)-1].Sequence > from {
			return fmt.Errorf("the page of changes from event %d is empty or ends after it", from)
		}
		return nil
	})
}

// AttestExcerpt is [Client.AttestHistory] for the result of [api.AuditExcerpt.ComputeHead]. For an excerpt of changes, laterChange
// is the position of the first change from excerpt.Through on, or zero if there is none.
func (c *Client) AttestExcerpt(ctx context.Context, business string, excerpt api.AuditExcerpt, laterChange uint64, head api.AuditHead) ([]api.OperatorSignature, error) {
	query := fmt.Sprintf("?count=%d&hash=%s&after=%d&excerpt=all", excerpt.Through, head.Hash, excerpt.After)
	if excerpt.HasOnlyChanges {
		query = fmt.Sprintf("?count=%d&hash=%s&after=%d&excerpt=changes&from=%d", excerpt.Through, head.Hash, excerpt.After, laterChange)
	}
	return c.collectAttestations(ctx, business, query, head)
}

// AttestLatestChanges is [Client.AttestExcerpt] for an excerpt of changes, and fails if the business has a later change.
func (c *Client) AttestLatestChanges(ctx context.Context, business string, excerpt api.AuditExcerpt, head api.AuditHead) ([]api.OperatorSignature, error) {
	var nonce api.Hash
	_, _ = rand.Read(nonce[:]) // it never fails
	query := fmt.Sprintf("?count=%d&hash=%s&after=%d&excerpt=changes&nonce=%s", excerpt.Through, head.Hash, excerpt.After, nonce)
	return c.collectAttestations(ctx, business, query, head.BindNonce(nonce))
}

// AttestHistory returns, for an admin, three operators' verified signatures on a recent head of the
// business's history. Each operator checks it against its own replica, so the call asks every node.
func (c *Client) AttestHistory(ctx context.Context, business string, head api.AuditHead) ([]api.OperatorSignature, error) {
	return c.collectAttestations(ctx, business, fmt.Sprintf("?count=%d&hash=%s", head.Count, head.Hash), head)
}

func (c *Client) collectAttestations(ctx context.Context, business, query string, head api.AuditHead) ([]api.OperatorSignature, error) {
	request := c.newCall(http.MethodGet, businessPath+"/audit/attestation", business)
	if request.target += query; request.err != nil {
		return nil, request.err
	}
	if err := c.refreshCluster(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	type result struct {
		signature api.OperatorSignature
		err       error
	}
	results, statement := make(chan result, maxNodeCount), api.AppendAuditStatement(nil, c.clusterID, business, head)
	manifest := c.manifests.chain.Load().GetNewest() // The chain may grow during the call, and no quorum mixes epochs (K3).
	var signatures []api.OperatorSignature
	var failures []error
	for askedCount := 0; len(failures) < c.router.countNodes(); {
		// One node's list may be incomplete, so the call also asks the nodes that the router learns meanwhile.
		for _, node := range c.router.listNodes()[askedCount:] {
			askedCount++
			go func() {
				signature, err := c.requestAttestation(ctx, node, request, manifest, statement)
				if err != nil {
					err = fmt.Errorf("node %s: %w", node.url, err)
				}
				results <- result{signature, err}
			}()
		}
		var next result
		select {
		case next = <-results:
		case <-time.After(attestationRetryInterval):
			continue
		}
		if failures = append(failures, next.err); next.err != nil {
			continue
		}
		index, isKnown := slices.BinarySearchFunc(signatures, next.signature, func(a, b api.OperatorSignature) int { return a.Operator - b.Operator })
		if !isKnown {
			signatures = slices.Insert(signatures, index, next.signature)
		}
		if len(signatures) == cluster.Threshold {
			return signatures, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%d operators attested the history, expected %d", len(signatures), cluster.Threshold), errors.Join(failures...))
}

// requestAttestation asks one node until it signs, rejects the call, or ctx ends.
func (c *Client) requestAttestation(
	ctx context.Context, target *node, request *call, manifest *cluster.Manifest, statement []byte,
) (signed api.OperatorSignature, err error) {
	for {
		copied := requestCopy{call: request}
		if copied.credentials, err = c.signCall(request, time.Now()); err != nil {
			return signed, err
		}
		var answer *response
		if answer, err = c.send(ctx, target, copied); err == nil {
			err = answer.decode(&signed)
		}
		problem, isProblem := errors.AsType[*api.Problem](err)
		if err == nil || isProblem && !isNodeFailure(problem.Status) && problem.Status != http.StatusTooManyRequests {
			break
		}
		if cause := ctxtime.Sleep(ctx, attestationRetryInterval); cause != nil {
			return signed, newAbandonedError(cause, err)
		}
	}
	if err == nil && manifest.FindSigners(statement, []api.OperatorSignature{signed}) == 0 {
		err = fmt.Errorf("the signature is not one by operator %d in key epoch %d", signed.Operator, manifest.Epoch)
	}
	return signed, err
}

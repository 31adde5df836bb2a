package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// attemptTimeout leaves a margin over the 2 s within which a node answers or says 503.
	attemptTimeout = 5 * time.Second
	// silenceTimeout ends a connection that has delivered nothing at all since a call was sent.
	silenceTimeout  = 2500 * time.Millisecond
	maxResponseSize = 256 << 20
	// progressSize is the least part of a response that counts as progress.
	progressSize = 4 << 10
)

type response struct {
	status     int
	body       []byte
	nodeURL    string
	leaderURL  string
	retryAfter time.Duration
	// receipt is the value of api.HeaderReceipt. requestHeader is what the attempt sent.
	receipt       string
	requestHeader http.Header
}

// send makes one attempt on one node.
func (c *Client) send(ctx context.Context, nodeURL string, request *call, header http.Header) (*response, error) {
	return c.sendWithProgress(ctx, nodeURL, request, header, nil)
}

// sendWithProgress is like send. Unless reportProgress is nil, each progressSize bytes of the response call
// it and restart the attempt's timeout. Its error ends the attempt.
func (c *Client) sendWithProgress(ctx context.Context, nodeURL string, request *call, header http.Header, reportProgress func(size int) error) (*response, error) {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(attemptTimeout+request.getAllowance(), cancel)
	defer timer.Stop()
	result, err := c.exchangeMessages(attemptContext, nodeURL, request, header, func(size int) error {
		if reportProgress == nil {
			return nil
		}
		timer.Reset(attemptTimeout)
		return reportProgress(size)
	})
	if err != nil && attemptContext.Err() != nil && ctx.Err() == nil && !errors.Is(err, httppool.ErrNotSent) {
		err = fmt.Errorf("%s: %w", nodeURL, context.DeadlineExceeded)
	}
	return result, err
}

// progressWriter calls report with the total size whenever another progressSize bytes have been written.
type progressWriter struct {
	report             func(size int) error
	size, reportedSize int
}

func (w *progressWriter) Write(data []byte) (int, error) {
	if w.size += len(data); w.size-w.reportedSize < progressSize {
		return len(data), nil
	}
	w.reportedSize = w.size
	return len(data), w.report(w.size)
}

func (c *Client) exchangeMessages(ctx context.Context, nodeURL string, request *call, header http.Header, reportProgress func(size int) error) (*response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, nodeURL+request.target, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	if httpRequest.URL.Scheme != "https" {
		return nil, newNodeURLError(nodeURL)
	}
	if header != nil {
		httpRequest.Header = header
	}
	pool := c.transport.getPool(httpRequest.URL, request.hasLargeBody())
	httpResponse, err := pool.RoundTrip(httpRequest, silenceTimeout+request.getAllowance())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nodeURL, err)
	}
	c.transport.usesHTTP1.Store(httpResponse.ProtoMajor == 1)
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(nil, httpResponse.Body, cmp.Or(request.responseSizeLimit, maxResponseSize)), &progressWriter{report: reportProgress}))
	_ = httpResponse.Body.Close()
	if errors.Is(err, errDownloadCanceled) {
		pool.CloseIdle() // Resetting the stream does not discard the data in the buffers on the way.
	}
	if err != nil {
		return nil, fmt.Errorf("read the response of %s: %w", nodeURL, err)
	}
	result := &response{status: httpResponse.StatusCode, body: body, nodeURL: nodeURL, leaderURL: httpResponse.Header.Get(api.HeaderLeader)}
	result.receipt, result.requestHeader = httpResponse.Header.Get(api.HeaderReceipt), header
	if seconds, err := strconv.ParseUint(httpResponse.Header.Get("Retry-After"), 10, 32); err == nil {
		result.retryAfter = time.Duration(seconds) * time.Second
	}
	return result, nil
}

// decode returns the response's problem, or decodes its body into value. It ignores unknown keys,
// so a newer cluster can add fields.
func (r *response) decode(value any) error {
	if r.status == http.StatusOK || r.status == http.StatusAccepted || r.status == http.StatusUnprocessableEntity {
		return json.Unmarshal(r.body, value)
	}
	problem := new(api.Problem)
	if json.Unmarshal(r.body, problem) != nil || problem.Code == "" || problem.Status != r.status {
		return fmt.Errorf("HTTP status %d with body %.200q", r.status, r.body)
	}
	problem.RetryAfter = r.retryAfter
	return problem
}

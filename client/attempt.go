package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/httppool"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

const (
	maxResponseSize = 256 << 20
	// progressSize is the least part of a response that counts as progress.
	progressSize = 4 << 10
)

var errDownloadCanceled = errors.New("another node's response was faster")

// requestCopy is what one attempt sends.
type requestCopy struct {
	*call
	credentials
	// deadline is the value of api.HeaderDeadline, or zero.
	deadline int64
	// recoveryTime is the value of api.HeaderRecoveryTime.
	recoveryTime uint64
	traceparent  string
}

func (r *requestCopy) buildStreamRequest() api.StreamRequest {
	return api.StreamRequest{
		RequiresReceipt: r.needsSealReceipt, Timestamp: r.timestamp, Deadline: r.deadline, RecoveryTime: r.recoveryTime,
		Key: r.key, Signature: r.signature, Target: []byte(r.target), Body: r.body,
	}
}

func (r *requestCopy) addHeaders(header http.Header) {
	if r.isPublic {
		return
	}
	header.Set("Content-Type", "application/json")
	header.Set(api.HeaderKey, r.key.String())
	header.Set(api.HeaderTimestamp, strconv.FormatInt(r.timestamp, 10))
	header.Set(api.HeaderSignature, hex.EncodeToString(r.signature[:]))
	if r.passkeyProof != nil {
		header.Set(api.HeaderPasskey, base64.StdEncoding.EncodeToString(r.passkeyProof))
	}
	if r.hasLargeBody() {
		header.Set(api.HeaderBodyHash, r.bodyHash.String())
	}
	if r.needsSealReceipt {
		header.Set(api.HeaderRequireReceipt, "true")
	}
	if r.hasShard() {
		header.Set(api.HeaderRecoveryTime, strconv.FormatUint(r.recoveryTime, 10))
	}
	if r.traceparent != "" {
		header.Set(api.HeaderTraceparent, r.traceparent)
	}
	if r.deadline != 0 {
		header.Set(api.HeaderDeadline, strconv.FormatInt(r.deadline, 10))
	}
}

type response struct {
	// node got the request, which had credentials.
	node        *node
	credentials credentials

	status     int
	body       []byte
	leaderURL  string
	retryAfter time.Duration
	// These are the values of api.HeaderReceipt and api.HeaderServerTiming.
	receipt, serverTiming string
}

func (r *response) setStreamAnswer(answer *api.StreamAnswer) {
	r.status, r.body, r.leaderURL, r.receipt = int(answer.Status), bytes.Clone(answer.Body), string(answer.Leader), string(answer.Receipt)
	r.retryAfter = time.Duration(answer.RetryAfterSeconds) * time.Second
}

// send makes one attempt on one node, and repeats it if it named an outdated recovery.
func (c *Client) send(ctx context.Context, target *node, request requestCopy) (*response, error) {
	for result := (&response{node: target}); ; {
		request.recoveryTime = c.recoveryTimes.getTime(request.shard)
		if err := c.sendWithProgress(ctx, request, nil, result); err != nil {
			return result, err
		}
		if isOutdated, err := c.adoptRecovery(&request, result); !isOutdated {
			return result, err
		}
	}
}

// sendWithProgress is like send to result.node. Unless reportProgress is nil, each progressSize bytes of the
// response call it and restart the attempt's timeout. The attempt ends when it returns false.
func (c *Client) sendWithProgress(ctx context.Context, request requestCopy, reportProgress func(size int) bool, result *response) error {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(retry.AttemptTimeout+request.getAllowance(), cancel)
	defer timer.Stop()
	err := c.exchangeMessages(attemptContext, request, result, func(size int) error {
		if reportProgress == nil {
			return nil
		}
		if timer.Reset(retry.AttemptTimeout); !reportProgress(size) {
			return errDownloadCanceled
		}
		return nil
	})
	if err != nil && attemptContext.Err() != nil && ctx.Err() == nil && !errors.Is(err, httppool.ErrNotSent) {
		err = fmt.Errorf("%s: %w", result.node.url, context.DeadlineExceeded)
	}
	return err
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

func (c *Client) exchangeMessages(ctx context.Context, request requestCopy, result *response, reportProgress func(size int) error) error {
	nodeURL, pool := result.node.url, result.node.connections
	if request.hasLargeBody() {
		pool = result.node.uploadConnections
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, nodeURL+request.target, bytes.NewReader(request.body))
	if err != nil {
		return err
	}
	request.addHeaders(httpRequest.Header)
	httpResponse, err := pool.RoundTrip(httpRequest, httppool.SilenceTimeout+request.getAllowance())
	if err != nil {
		return fmt.Errorf("%s: %w", nodeURL, err)
	}
	c.polls.usesHTTP1.Store(httpResponse.ProtoMajor == 1)
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(nil, httpResponse.Body, cmp.Or(request.responseSizeLimit, maxResponseSize)), &progressWriter{report: reportProgress}))
	_ = httpResponse.Body.Close()
	if errors.Is(err, errDownloadCanceled) {
		pool.CloseIdle() // Resetting the stream does not discard the data in the buffers on the way.
	}
	if err != nil {
		return fmt.Errorf("read the response of %s: %w", nodeURL, err)
	}
	result.status, result.body, result.serverTiming = httpResponse.StatusCode, body, httpResponse.Header.Get(api.HeaderServerTiming)
	result.leaderURL, result.receipt = httpResponse.Header.Get(api.HeaderLeader), httpResponse.Header.Get(api.HeaderReceipt)
	if seconds, err := strconv.ParseUint(httpResponse.Header.Get("Retry-After"), 10, 32); err == nil {
		result.retryAfter = time.Duration(seconds) * time.Second
	}
	return nil
}

// decode returns the response's problem, or decodes its body into value. It ignores unknown keys,
// so a newer cluster can add fields.
func (r *response) decode(value any) error {
	if r.status == http.StatusOK || r.status == http.StatusAccepted || r.status == http.StatusUnprocessableEntity {
		if payment, isPayment := value.(*api.Payment); isPayment {
			return api.DecodePayment(r.body, payment)
		}
		return json.Unmarshal(r.body, value)
	}
	problem := new(api.Problem)
	if json.Unmarshal(r.body, problem) != nil || problem.Code == "" || problem.Status != r.status {
		return fmt.Errorf("HTTP status %d with body %.200q", r.status, r.body)
	}
	problem.RetryAfter = r.retryAfter
	return problem
}

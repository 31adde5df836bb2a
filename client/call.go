package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// attemptTimeout leaves a margin over the 2 s within which a node answers or says 503.
	attemptTimeout = 5 * time.Second
	// silenceTimeout ends a connection that has delivered nothing at all since a call was sent.
	silenceTimeout  = 2500 * time.Millisecond
	maxResponseSize = 256 << 20
)

var errNoKey = errors.New("the client has no valid key: set Config.Key or call WithKey")

// call is one request, independent of the node that receives it.
type call struct {
	method, target string
	body           []byte
	shard          cluster.Shard
	// ids are the business, wallet and request ID in target, as far as it has them.
	ids []string
	// isPublic marks an unsigned call, which each node gets at most once.
	isPublic bool
	// isMutation marks a call whose outcome is unknown if no answer arrives.
	isMutation bool
	// needsSealReceipt marks a read whose transaction the caller may submit to the chain.
	needsSealReceipt bool
	// resolvesConflict marks a call whose caller learns the outcome of a request_id_conflict by reading the payment.
	resolvesConflict bool
	// hold is how long a healthy node may take beyond the usual, as in a long poll.
	hold time.Duration
	// err is the first invalid argument. Such a call is never sent.
	err error
}

// newCall fills the {name} segments of pattern, which is relative to /v1/businesses/, with ids.
// The first ID is the business's.
func (c *Client) newCall(method, pattern string, ids ...string) *call {
	request := &call{method: method, shard: c.manifest.LocateShard(ids[0]), ids: ids, isMutation: method != http.MethodGet}
	segments := strings.Split(pattern, "/")
	for i, segment := range segments {
		if strings.HasPrefix(segment, "{") {
			request.err = errors.Join(request.err, api.CheckID(strings.Trim(segment, "{}"), ids[0]))
			segments[i], ids = ids[0], ids[1:]
		}
	}
	request.target = "/v1/businesses/" + strings.Join(segments, "/")
	if c.sign == nil {
		request.err = errNoKey
	}
	return request
}

// withBody sets the JSON body. api.Encode gives a payment its canonical form, which the cluster
// stores most compactly.
func (request *call) withBody(value any, maxSize int) *call {
	body, err := api.Encode(value)
	if len(body) > maxSize {
		err = api.NewProblem(api.ProblemTooLarge, "body has %d bytes, and the maximum is %d", len(body), maxSize)
	}
	request.body, request.err = body, errors.Join(request.err, err)
	return request
}

// getSilenceTimeout allows for the upload of a large body.
func (request *call) getSilenceTimeout() time.Duration {
	if len(request.body) > api.MaxPaymentBodySize {
		return attemptTimeout + request.hold
	}
	return silenceTimeout + request.hold
}

func (c *Client) signCall(request *call, now time.Time) http.Header {
	text := api.AppendSigningText(nil, c.clusterID, request.method, request.target, now.UnixMilli(), request.body)
	return http.Header{
		"Content-Type":      {"application/json"},
		api.HeaderKey:       {c.publicKey.String()},
		api.HeaderTimestamp: {strconv.FormatInt(now.UnixMilli(), 10)},
		api.HeaderSignature: {hex.EncodeToString(c.sign(text))},
	}
}

type response struct {
	status     int
	body       []byte
	leaderURL  string
	retryAfter time.Duration
	// receipt is the value of api.HeaderReceipt. requestHeader is what the attempt sent.
	receipt       string
	requestHeader http.Header
}

// send makes one attempt on one node.
func (c *Client) send(ctx context.Context, nodeURL string, request *call, header http.Header) (*response, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+request.hold)
	defer cancel()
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
	httpResponse, err := c.transport.getPool(httpRequest.URL).RoundTrip(httpRequest, request.getSilenceTimeout())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nodeURL, err)
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, httpResponse.Body, maxResponseSize))
	if err != nil {
		return nil, fmt.Errorf("read the response of %s: %w", nodeURL, err)
	}
	result := &response{status: httpResponse.StatusCode, body: body, leaderURL: httpResponse.Header.Get(api.HeaderLeader)}
	result.receipt, result.requestHeader = httpResponse.Header.Get(api.HeaderReceipt), header
	if seconds, err := strconv.ParseUint(httpResponse.Header.Get("Retry-After"), 10, 16); err == nil {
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
	return problem
}

// fetch runs a call and decodes its answer. An answer that fails verify counts as that node's
// failure, so the call goes on to another node. verify may be nil.
func fetch[T any](ctx context.Context, c *Client, request *call, verify func(*T) error) (*T, error) {
	var result *T
	var pending *api.Change
	err := c.execute(ctx, request, func(answer *response) error {
		result, pending = new(T), nil
		if _, isPayment := any(result).(*api.Payment); answer.status == http.StatusAccepted && !isPayment {
			pending = new(api.Change)
			return answer.decode(pending)
		}
		if err := answer.decode(result); err != nil {
			return err
		}
		if err := c.verifyReceipt(request, answer, result); err != nil || verify == nil {
			return err
		}
		return verify(result)
	})
	switch {
	case err != nil:
		return nil, err
	case pending != nil:
		return nil, &PendingChangeError{Change: pending}
	}
	return result, nil
}

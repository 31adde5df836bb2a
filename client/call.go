package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

const (
	// A sender cannot see how much of its body has left the buffers on the way. So an upload has the time that it
	// needs at minUploadRate, in bytes a second, up to the node's own limit of maxUploadTime.
	minUploadRate = 16 << 10
	maxUploadTime = 20 * time.Second
	// repollDelay separates two long polls if the first was answered early.
	repollDelay = 50 * time.Millisecond
)

var errNoKey = errors.New("the client has no valid key: set Config.Key or call WithKey")

// call is one request, independent of the node that receives it.
type call struct {
	method, target string
	body           []byte
	shard          cluster.Shard
	// ids are the business, wallet and request ID in target, as far as it has them.
	ids []string
	// hasShardCursor marks a list whose cursor starts with its shard and a colon.
	hasShardCursor bool
	// isPublic marks an unsigned call, which each node gets at most once.
	isPublic bool
	// isMutation marks a call whose outcome is unknown if no answer arrives.
	isMutation bool
	// isMultiplexed marks the PUT of a payment, which a payment stream can carry.
	isMultiplexed bool
	// needsSealReceipt marks a call whose signed payment could otherwise have the transaction of another request ID.
	needsSealReceipt bool
	// transaction is what a PUT submits. Its answer omits it.
	transaction []byte
	// resolvesConflict marks a call whose caller learns the outcome of a request_id_conflict by reading the payment,
	// and replaces rejected bytes.
	resolvesConflict bool
	// callKey is nil unless the call is a freeze whose api.CallIDParameter is its public key.
	callKey PrivateKey
	// responseSizeLimit replaces maxResponseSize unless it is zero.
	responseSizeLimit int64
	// hold is how long a healthy node may take beyond the usual, as in a long poll.
	hold time.Duration
	// retry replaces a long poll in all attempts after the first. It has no wait, so its answer comes at once.
	retry *call
	// latestTimestamp is that of an earlier request, perhaps from another clock, which this one must follow.
	latestTimestamp int64
	// err is the first invalid argument. Such a call is never sent.
	err error
}

// newCall fills the {name} segments of pattern, which is relative to /v1/businesses/, with ids.
// The first ID is the business's.
func (c *Client) newCall(method, pattern string, ids ...string) *call {
	request := &call{method: method, shard: c.manifest.LocateShard(ids[0]), ids: ids, isMutation: method != http.MethodGet}
	target := append(make([]byte, 0, 256), "/v1/businesses"...)
	for segment := range strings.SplitSeq(pattern, "/") {
		if name, isID := strings.CutPrefix(segment, "{"); isID {
			request.err = errors.Join(request.err, api.CheckID(strings.TrimSuffix(name, "}"), ids[0]))
			segment, ids = ids[0], ids[1:]
		}
		target = append(append(target, '/'), segment...)
	}
	request.target = string(target)
	if c.signCall == nil {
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

func (request *call) hasLargeBody() bool { return len(request.body) > api.MaxPaymentBodySize }

// getAllowance returns how long a healthy node's response may take to begin, beyond the usual.
func (request *call) getAllowance() time.Duration {
	if request.hasLargeBody() {
		return request.hold + min(time.Duration(len(request.body))*time.Second/minUploadRate, maxUploadTime)
	}
	return request.hold
}

// mayHaveLargeResponse excludes the public calls and those on one payment, which a node must not prolong with padding.
func (request *call) mayHaveLargeResponse() bool { return !request.isPublic && len(request.ids) < 3 }

func (request *call) describe(timeout time.Duration) retry.Request {
	description := retry.Request{Shard: int(request.shard), Class: retry.ClassRead, Timeout: timeout + request.hold, Allowance: request.getAllowance()}
	if len(request.ids) == 0 {
		description.Shard = retry.NoShard
	}
	switch {
	case request.isPublic:
		description.Class = retry.ClassPublic
	case request.retry != nil:
		description.Class = retry.ClassPoll
	case request.isMultiplexed:
		description.Class, description.Wallet = retry.ClassPayment, [2]string(request.ids)
	case request.isMutation:
		description.Class = retry.ClassChange
	}
	return description
}

// credentials authenticate one request.
type credentials struct {
	key       api.Key
	timestamp int64
	bodyHash  api.Hash
	signature [64]byte
	// passkeyProof is the value of api.HeaderPasskey, or nil.
	passkeyProof []byte
}

func (s *session) buildSigningText(request *call, signed *credentials) []byte {
	return api.AppendSigningTextWithHash(make([]byte, 0, 192+len(request.target)), s.clusterID, request.method, request.target, signed.timestamp, signed.bodyHash)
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
		if payment, isPayment := any(result).(*api.Payment); isPayment && request.method == http.MethodPut {
			payment.Transaction = bytes.Clone(request.transaction)
		}
		err := c.verifyReceipt(request, answer, result)
		if err == nil && verify != nil {
			err = verify(result)
		}
		c.followEpoch(answer.node, err)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case pending != nil:
		return nil, &PendingChangeError{Change: pending}
	}
	return result, nil
}

// fetchLongPoll is like fetch for the calls of newRequest. It returns the first answer that isReady accepts, or
// the last one after wait. An answer comes early after a retry, and from a node that shuts down.
func fetchLongPoll[T any](
	ctx context.Context, c *Client, wait time.Duration, newRequest func(wait time.Duration) *call, verify func(*T) error, isReady func(*T) bool,
) (*T, error) {
	wait = min(max(wait, 0), api.MaxWait)
	for deadline := time.Now().Add(wait); ; wait = max(time.Until(deadline), 0) {
		request := newRequest(wait)
		if wait > 0 {
			request.hold, request.retry = wait, newRequest(0)
		}
		result, err := fetch(ctx, c, request, verify)
		if err != nil || isReady(result) || time.Until(deadline) < time.Millisecond {
			return result, err
		}
		if err := ctxtime.Sleep(ctx, repollDelay); err != nil {
			return nil, err
		}
	}
}

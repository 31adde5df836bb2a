package server

import (
	"context"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// call is a signed request on its way to the leader or on the leader.
type call struct {
	method, target string
	key            api.Key
	timestamp      int64
	signature      [64]byte
	body           []byte
	// passkeyProof is the decoded value of api.HeaderPasskey, or empty.
	passkeyProof []byte
	// isVerified says that this node has found the signature valid.
	isVerified bool
	// hasSignedBodyHash says that a key with a role has signed the value of api.HeaderBodyHash.
	hasSignedBodyHash bool
	// bodyOwner is the result of ledger.ChangeSenderQuery, so that only a business's admins use its share for large bodies.
	bodyOwner string
	// payment is the parsed form of a call of paymentRoute.
	payment *logformat.Request
	source  intake.Source
	// requiresReceipt is the value of api.HeaderRequireReceipt, which the signature does not cover.
	requiresReceipt bool
	// clientDeadline is the value of api.HeaderDeadline, or zero. Unlike deadline, it counts the time in a paused node's socket.
	clientDeadline int64
	// recoveryTime is the value of api.HeaderRecoveryTime, if hasRecoveryTime is set.
	recoveryTime    uint64
	hasRecoveryTime bool
	// traceparent is the value of api.HeaderTraceparent, at the node that has received the call.
	traceparent string

	routeIndex                  int
	business, wallet, requestID string
	shard                       cluster.Shard
	// isRead says that the route has prepareRead.
	isRead bool
	// readsOwnReplica is set in a call of a local route once the leader has confirmed the caller's role.
	readsOwnReplica bool
	// isLastShard is set only in a call of businessesPath.
	isLastShard bool

	deadline time.Time
	// hold is how long the leader may wait for the answer to a long poll to change.
	hold time.Duration
	// holdContext ends a hold early. It is set if hold is.
	holdContext context.Context
	// ticket is a read's admission on the leader, and holdTicket that of one of a hold's reads.
	ticket, holdTicket ticket
	// isInFirstCalls says that the call is charged to memoryBudgets.firstCalls.
	isInFirstCalls bool
	// memoryReleases account for a large body and a large response.
	memoryReleases []func()
}

func (c *call) parseRequest() (*logformat.Request, error) {
	return c.addAssertion(logformat.ParseRequest(c.method, c.target, c.key, c.timestamp, c.signature, c.body))
}

// parsePayment sets c.payment if c is one. That is cheap, so it precedes the verification of the signature.
func (c *call) parsePayment() (err error) {
	if c.routeIndex == paymentRoute {
		c.payment, err = c.parseRequest()
	}
	return err
}

func (c *call) getRoute() *route { return &routes[c.routeIndex] }

// resolve derives the route, the IDs and the shard from the call's method and target. It returns the
// first invalid ID.
func (c *call) resolve(manifest *cluster.Manifest) error {
	routeIndex, ids, idCount := matchRoute(c.method, c.target)
	c.routeIndex, c.business, c.wallet, c.requestID = routeIndex, ids[0], ids[1], ids[2]
	c.isRead = routeIndex != unknownRoute && c.getRoute().prepareRead != nil
	if routeIndex != unknownRoute && strings.HasPrefix(c.getRoute().path, shardPath) {
		return c.resolveShard(manifest)
	}
	for i, id := range ids[:idCount] {
		if err := api.CheckID(idNames[i], id); err != nil {
			return err
		}
	}
	if routeIndex != unknownRoute && c.getRoute().path == businessesPath {
		return c.resolveListedShard(manifest)
	}
	c.shard = manifest.LocateShard(c.business)
	return nil
}

// hasLargeBody reports whether the body has a size that only an admin's change may have.
func (c *call) hasLargeBody() bool { return len(c.body) > api.MaxPaymentBodySize }

// getMessageSize returns about the size of c's forwarded form.
func (c *call) getMessageSize() int {
	return messageOverhead + len(c.target) + len(c.passkeyProof) + len(c.body)
}

// getTransferTime returns the time that c's body may take between the nodes.
func (c *call) getTransferTime() time.Duration {
	return min(time.Duration(max(0, len(c.body)-api.MaxPaymentBodySize))*transferTimePerByte, transferTimeout)
}

// getTimeout returns how long c may take while a leader works on it.
func (c *call) getTimeout() time.Duration {
	return max(callTimeout+c.getTransferTime(), c.getRoute().timeout)
}

// getPacingDeadline returns when a paced change stops waiting for its turn. The time that getTimeout adds for
// the transfer is not spent on waiting.
func (c *call) getPacingDeadline() time.Time {
	return c.deadline.Add(max(callTimeout, c.getRoute().timeout) - c.getTimeout() - minChangeTime)
}

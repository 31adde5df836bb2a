package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

// httpRequest is all that the server needs from an HTTP library.
type httpRequest struct {
	method, target string
	// key, timestamp, signature, bodyHash and passkeyProof are the values of the authentication headers.
	key, timestamp, signature, bodyHash, passkeyProof []byte
	requiresReceipt                                   bool
	// These are the values of api.HeaderDeadline, api.HeaderRecoveryTime and api.HeaderTraceparent.
	deadline, recoveryTime, traceparent []byte
	// contentLength is negative if it is unknown.
	contentLength int
	body          io.Reader
	// connection is the one that the listener accepted, below TLS.
	connection net.Conn
	// watchClient has cancel called if the client abandons the request, until stop is called.
	watchClient func(cancel func()) (stop func())
}

// handle answers a client's request. The response is valid until c is released.
func (s *Server) handle(c *call, request *httpRequest) response {
	start := time.Now()
	answer := s.memory.reserveResponse(c, s.answerRequest(c, request))
	s.recordAnswer(c, request.connection, &answer, start)
	return answer
}

func (s *Server) setSource(c *call, connection net.Conn) {
	c.source = intake.Source{Node: s.config.Self, Connection: connlimit.GetID(connection)}
}

func (s *Server) recordAnswer(c *call, connection net.Conn, answer *response, start time.Time) {
	status := answer.status
	if c.business != "" && isCompleted(status) {
		connlimit.MarkAuthenticated(connection)
	}
	duration := time.Since(start)
	if c.routeIndex == paymentRoute && isCompleted(status) {
		s.progressDeadline.Store(int64(start.Sub(s.forwards.createdAt) + duration + progressTimeout))
	}
	s.metrics.record(c.routeIndex, status, duration)
	answer.timing.total = duration
	s.logIfSlow(c, answer)
}

func (s *Server) answerRequest(c *call, request *httpRequest) response {
	c.method, c.target = request.method, request.target
	s.setSource(c, request.connection)
	idErr := c.resolve(s.config.Manifest)
	if c.routeIndex == unknownRoute {
		return newProblemResponse(api.NewProblem(api.ProblemNotFound, "%.16q on path %.200q is not a call of this API", c.method, c.target))
	}
	var problem *api.Problem
	route := c.getRoute()
	if route.serve == nil || route.isSigned {
		problem = s.parseHeaders(c, request)
	}
	if problem == nil && (route.serve == nil || route.maxBodySize > 0) {
		problem = s.readBody(c, request)
	}
	if problem != nil {
		return newProblemResponse(problem)
	}
	if route.serve != nil {
		return route.serve(s, c)
	}
	switch err := s.validateCall(c, idErr); {
	case err != nil:
		return s.newErrorResponse(c, cmp.Or(s.verifyCall(c, nil), err)) // 401 precedes 400.
	case s.listsLostShard(c):
		return s.newJSONResponse(http.StatusOK, api.Page[api.BusinessSummary]{Items: []api.BusinessSummary{}, NextCursor: c.formatNextShardCursor()})
	case c.getRoute().isLocal:
		return s.readOwnReplica(c)
	case c.getRoute().prepareRead != nil:
		return s.poll(c, request)
	}
	return s.dispatch(c)
}

// validateCall returns why a complete call is not passed to its leader. idErr is the result of call.resolve.
func (s *Server) validateCall(c *call, idErr error) error {
	switch {
	case idErr != nil:
		return newInvalidRequest(idErr)
	case len(c.target) > logformat.MaxTargetSize:
		return api.NewProblem(api.ProblemInvalidRequest, "path and query have %d bytes, and the maximum is %d", len(c.target), logformat.MaxTargetSize)
	case c.hasLargeBody(): // A forged one would delay other calls on the link to the leader.
		return s.verifyCall(c, nil)
	}
	return c.parsePayment()
}

func (s *Server) parseHeaders(c *call, request *httpRequest) *api.Problem {
	c.traceparent = string(request.traceparent[:min(len(request.traceparent), traceparentSize)])
	if problem := decodeHexHeader(api.HeaderKey, c.key[:], request.key); problem != nil {
		return problem
	}
	if problem := decodeHexHeader(api.HeaderSignature, c.signature[:], request.signature); problem != nil {
		return problem
	}
	if problem := c.decodePasskeyProof(request.passkeyProof); problem != nil {
		return problem
	}
	var err error
	if c.timestamp, err = strconv.ParseInt(string(request.timestamp), 10, 64); err != nil {
		return api.NewProblem(api.ProblemUnauthenticated,
			"header %s %.40q must be Unix time in milliseconds", api.HeaderTimestamp, string(request.timestamp))
	}
	if c.requiresReceipt = request.requiresReceipt; len(request.deadline) > 0 {
		// A 400 would promise that no copy takes effect, and the header is not signed.
		if c.clientDeadline, err = strconv.ParseInt(string(request.deadline), 10, 64); err != nil {
			return api.NewProblem(api.ProblemIncompleteRequest, "header %s %.40q must be Unix time in milliseconds", api.HeaderDeadline, string(request.deadline))
		}
	}
	if c.hasRecoveryTime = len(request.recoveryTime) > 0; c.hasRecoveryTime {
		if c.recoveryTime, err = strconv.ParseUint(string(request.recoveryTime), 10, 64); err != nil {
			return api.NewProblem(api.ProblemIncompleteRequest,
				"header %s %.40q must be Unix time in milliseconds, or 0", api.HeaderRecoveryTime, string(request.recoveryTime))
		}
	}
	return s.checkTimestamp(c)
}

func (s *Server) checkTimestamp(c *call) *api.Problem {
	now, hasClockQuorum := s.config.Backend.GetClusterTime()
	if maxSkew := api.MaxClockSkew.Milliseconds(); c.timestamp < now-maxSkew || c.timestamp > now+maxSkew {
		if !hasClockQuorum {
			return api.NewProblem(api.ProblemUnavailable,
				"header %s %d is more than %v from this node's clock, and it hears no three clocks that agree",
				api.HeaderTimestamp, c.timestamp, api.MaxClockSkew)
		}
		// The leader must record the rejection of a command that would become valid later, and knows whether an expired one was executed.
		if route := c.getRoute(); route.prepareRead == nil && (c.timestamp > now || route.serve == nil) {
			return nil
		}
		return ledger.NewTimestampProblem(c.timestamp, now)
	}
	return nil
}

func decodeHexHeader(name string, destination, value []byte) *api.Problem {
	if len(value) == hex.EncodedLen(len(destination)) {
		if _, err := hex.Decode(destination, value); err == nil {
			return nil
		}
	}
	return api.NewProblem(api.ProblemUnauthenticated,
		"header %s %.140q must be %d hex digits", name, string(value), hex.EncodedLen(len(destination)))
}

func newBodySizeProblem(size, maxSize int) *api.Problem {
	return api.NewProblem(api.ProblemTooLarge, "body has %d bytes, and the maximum is %d", size, maxSize)
}

// readBody sets c.body. The buffer grows as bytes arrive, not as the header announces them, and its
// growth beyond a payment's size is charged to the memoryBudgets.
func (s *Server) readBody(c *call, request *httpRequest) *api.Problem {
	const initialSize = 1024
	maxSize := c.getRoute().maxBodySize
	if request.contentLength > maxSize {
		return newBodySizeProblem(request.contentLength, maxSize)
	}
	var body []byte
	for len(body) != request.contentLength {
		if len(body) == cap(body) {
			size := min(max(2*cap(body), initialSize), maxSize+1)
			if size > api.MaxPaymentBodySize+1 && !s.reserveBody(c, request, size-cap(body)) {
				return api.NewProblem(api.ProblemOverloaded, "the node is receiving too many large bodies: retry later")
			}
			body = append(make([]byte, 0, size), body...)
		}
		count, err := request.body.Read(body[len(body):cap(body)])
		body = body[:len(body)+count]
		if len(body) > maxSize {
			return api.NewProblem(api.ProblemTooLarge, "body has more than the maximum of %d bytes", maxSize)
		}
		if errors.Is(err, io.EOF) && len(body) >= request.contentLength {
			break
		}
		if err != nil {
			return api.NewProblem(api.ProblemIncompleteRequest, "body is incomplete after %d bytes", len(body))
		}
	}
	c.body = body
	return nil
}

// reserveBody is memoryBudgets.reserveBody. Other callers can fill the budget of c's connection, so it then tries to
// authenticate c from the request's headers.
func (s *Server) reserveBody(c *call, request *httpRequest, size int) bool {
	if !c.hasSignedBodyHash {
		if s.memory.reserveBody(c, request.connection, size) {
			return true
		}
		if c.hasSignedBodyHash = s.isSignedByChangeSender(c, request.bodyHash); !c.hasSignedBodyHash {
			return false
		}
		connlimit.MarkAuthenticated(request.connection)
	}
	return c.reserveMemory(&s.memory.signedBodies, c.bodyOwner, size)
}

// isSignedByChangeSender checks a call's signature and role before its body has arrived. It does not set
// c.isVerified, because the body may differ from the announced hash.
func (s *Server) isSignedByChangeSender(c *call, bodyHashHeader []byte) bool {
	var bodyHash api.Hash
	if decodeHexHeader(api.HeaderBodyHash, bodyHash[:], bodyHashHeader) != nil ||
		!s.verifySignature(c, api.AppendSigningTextWithHash(nil, s.clusterID, c.method, c.target, c.timestamp, bodyHash)) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	isSender, _ := s.isChangeSender(ctx, c, false) // After an error, the client gets 429 and retries.
	return isSender
}

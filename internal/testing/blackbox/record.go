package main

// This file defines the record: JSON lines with a header, then calls and readiness probes in any
// order, and each node's final status in the last line. All times are nanoseconds since
// header.Start on the recorder's monotonic clock, so those of the set-up are negative.

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

const recordVersion = 1

type record struct {
	header
	calls    []*call
	probes   []*probe
	statuses []nodeStatus
}

type recordLine struct {
	Header   *header      `json:"header,omitempty"`
	Call     *call        `json:"call,omitempty"`
	Probe    *probe       `json:"probe,omitempty"`
	Statuses []nodeStatus `json:"statuses,omitempty"`
}

type header struct {
	Version     int       `json:"version"`
	Seed        uint64    `json:"seed"`
	Start       time.Time `json:"start"` // Second 0 of the schedule.
	Schedule    schedule  `json:"schedule"`
	Plan        plan      `json:"plan"`
	HTTP2       bool      `json:"http2,omitempty"`
	Multiplexed bool      `json:"multiplexed,omitempty"`
	ClusterID   string    `json:"cluster_id"`
	Manifest    manifest  `json:"manifest"`
	Nodes       []node    `json:"nodes"`

	clockOffset time.Duration // How far the recorder's clock, and so Start, is ahead of the machine's.
}

type node struct {
	Operator int    `json:"operator"`
	URL      string `json:"url"`
}

// A callKind is an API call. The policy calls address the wallet if the call names one, and otherwise the business.
type callKind string

const (
	putPolicy     callKind = "put_policy"
	freezePolicy  callKind = "freeze_policy"
	createWallets callKind = "create_wallets"
	rotateAgent   callKind = "rotate_agent"
	getBusiness   callKind = "get_business"
	getBudget     callKind = "get_budget"
	getEvents     callKind = "get_events"
	getWallet     callKind = "get_wallet"
	putPayment    callKind = "put_payment"
	getPayment    callKind = "get_payment"
	decidePayment callKind = "decide_payment"
	cancelPayment callKind = "cancel_payment"

	getSuspension   callKind = "get_suspension"
	suspendBusiness callKind = "suspend"
	resumeBusiness  callKind = "resume"
	getDeniedPayees callKind = "get_denied_payees"
	putDeniedPayees callKind = "put_denied_payees"
)

// A call is one signed request with all its attempts, including those that ended after the first answer.
type call struct {
	Kind       callKind        `json:"kind"`
	Business   string          `json:"business"`
	Shard      uint16          `json:"shard,omitempty"` // That of Business, in the platform's calls.
	Wallet     string          `json:"wallet,omitempty"`
	RequestID  string          `json:"request_id,omitempty"`
	Query      string          `json:"query,omitempty"`
	Body       json.RawMessage `json:"body,omitempty"`
	Version    int             `json:"version,omitempty"`     // The policy version that an admin change is to create.
	Forged     bool            `json:"forged,omitempty"`      // The transaction does not pay the intent's payee.
	ValidUntil int64           `json:"valid_until,omitempty"` // The query of a payment, in Unix milliseconds.
	Key        string          `json:"key"`
	Timestamp  string          `json:"timestamp"`
	Signature  string          `json:"signature"`
	Scheduled  time.Duration   `json:"scheduled"` // The time from which its latency counts.
	Attempts   []*attempt      `json:"attempts"`  // In the order of their start.
}

// getRoute returns the HTTP method, and the path with the query.
func (c *call) getRoute() (method, path string) {
	path = "/v1/businesses/" + c.Business
	if c.Wallet != "" {
		path += "/wallets/" + c.Wallet
	}
	if c.RequestID != "" {
		path += "/payments/" + c.RequestID
	}
	switch c.Kind {
	case putPolicy:
		if c.Wallet != "" {
			path += "/policy"
		}
		return http.MethodPut, path + "?policy_schema=4"
	case putPayment:
		if c.ValidUntil != 0 {
			path += fmt.Sprint("?valid_until=", c.ValidUntil)
		}
		return http.MethodPut, path
	case freezePolicy:
		return http.MethodPost, path + "/freeze"
	case createWallets:
		return http.MethodPost, path + "/wallets"
	case rotateAgent:
		return http.MethodPost, "/v1/businesses/" + c.Business + "/agent-rotations"
	case decidePayment:
		return http.MethodPost, strings.TrimSuffix(path+"/approvals?"+c.Query, "?")
	case cancelPayment:
		return http.MethodDelete, path
	case getSuspension:
		return http.MethodGet, path + "/suspension"
	case suspendBusiness, resumeBusiness:
		return http.MethodPost, path + "/" + string(c.Kind)
	case getDeniedPayees:
		return http.MethodGet, fmt.Sprintf("/v1/shards/%d/denied-payees", c.Shard)
	case putDeniedPayees:
		return http.MethodPut, fmt.Sprintf("/v1/shards/%d/denied-payees", c.Shard)
	case getBudget:
		return http.MethodGet, path + "/budget"
	case getEvents:
		return http.MethodGet, path + "/events?" + c.Query
	default:
		return http.MethodGet, path
	}
}

func (c *call) getSendTime() time.Duration { return c.Attempts[0].Start }

func (c *call) String() string {
	method, path := c.getRoute()
	return fmt.Sprintf("%s %s at %.3f s", method, path, c.Scheduled.Seconds())
}

// An attempt is one HTTP exchange. Status is 0 if no whole response arrived.
type attempt struct {
	Node       int             `json:"node"` // An index into header.Nodes.
	Start      time.Duration   `json:"start"`
	End        time.Duration   `json:"end"`
	Status     int             `json:"status,omitempty"`
	Body       json.RawMessage `json:"body,omitempty"`
	Receipt    string          `json:"receipt,omitempty"`
	RetryAfter int             `json:"retry_after,omitempty"`
	Error      string          `json:"error,omitempty"`
	IsOutdated bool            `json:"outdated,omitempty"` // Its proof names an earlier key epoch than an earlier answer did, so clients reject it.
}

// isAnswer reports whether the attempt tells the client the call's outcome.
func (a *attempt) isAnswer() bool {
	switch a.Status {
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusRequestHeaderFieldsTooLarge, http.StatusServiceUnavailable:
		return false
	}
	return !a.IsOutdated
}

// getProofEpoch returns the key epoch of the answer's receipt or address proof, if it has one.
func (a *attempt) getProofEpoch(kind callKind) (epoch int, ok bool) {
	var seen wallet
	if kind == getWallet && a.Status == http.StatusOK {
		ok = json.Unmarshal(a.Body, &seen) == nil
	} else if a.Receipt != "" {
		ok = json.Unmarshal([]byte(a.Receipt), &seen.AddressProof) == nil
	}
	return seen.AddressProof.Epoch, ok
}

// A probe is one GET /readyz.
type probe struct {
	Node  int           `json:"node"`
	Start time.Duration `json:"start"`
	Ready bool          `json:"ready"`
}

// A nodeStatus is the answer to GET /v1/status, or zero if there was none.
type nodeStatus struct {
	Ready           bool     `json:"ready"`
	BannedOperators []int    `json:"banned_operators"`
	Alarms          []alarm  `json:"alarms"`
	Successors      [][]byte `json:"successors,omitempty"` // From GET /v1/cluster.
}

type alarm struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// A recordWriter is safe for concurrent use. Its buffer keeps the first write error until Flush.
type recordWriter struct {
	mutex  sync.Mutex
	buffer *bufio.Writer
}

func (w *recordWriter) writeLine(line recordLine) {
	data := append(encodeJSON(line), '\n')
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = w.buffer.Write(data)
}

// encodeJSON encodes a value of one of this package's types, which cannot fail.
func encodeJSON(value any) json.RawMessage {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

func readRecord(input io.Reader) (*record, error) {
	decoder := json.NewDecoder(input)
	var first recordLine
	if err := decoder.Decode(&first); err != nil || first.Header == nil || first.Header.Version != recordVersion {
		return nil, errors.Join(fmt.Errorf("line 1 is not a header of version %d", recordVersion), err)
	}
	result := &record{header: *first.Header}
	for lineNumber := 2; result.statuses == nil; lineNumber++ {
		var line recordLine
		switch err := decoder.Decode(&line); {
		case err != nil:
			return nil, fmt.Errorf("line %d, before the nodes' final statuses: %w", lineNumber, err)
		case line.Call != nil:
			result.calls = append(result.calls, line.Call)
		case line.Probe != nil:
			result.probes = append(result.probes, line.Probe)
		default:
			result.statuses = line.Statuses
		}
	}
	return result, nil
}

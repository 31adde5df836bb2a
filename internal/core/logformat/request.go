package logformat

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// RequestKind names an API call that changes state. The values are part of the stored formats.
type RequestKind uint8

// The calls that change state.
const (
	PutBusiness RequestKind = iota + 1
	FreezeBusiness
	CreateWallets
	PutWalletPolicy
	FreezeWallet
	PutPayment
	DecidePayment
	CancelPayment
	// The kinds from here on are malformed before EntryVersion2.
	PutWithdrawal
	SignWithdrawal
	CloseWallet
	RotateAgent
	// The kinds from here on are malformed before EntryVersion4.
	ReconcileBusiness
	SuspendBusiness
	ResumeBusiness
	PutDeniedPayees
	// The kinds from here on are malformed before EntryVersion6.
	SendWalletBatch

	lastRequestKind = SendWalletBatch
)

// IsKnownAt reports whether entries of the given version can hold a request of kind k.
func (k RequestKind) IsKnownAt(version EntryVersion) bool {
	if k >= SendWalletBatch {
		return version.Has(rule.WalletBatches)
	}
	if k >= ReconcileBusiness {
		return version.Has(rule.Version4Requests)
	}
	return k < PutWithdrawal || version.Has(rule.WalletLifecycle)
}

// IsRestriction reports whether only a platform key may send a request of kind k.
func (k RequestKind) IsRestriction() bool {
	return k == SuspendBusiness || k == ResumeBusiness || k == PutDeniedPayees
}

// MaxTargetSize bounds a request's path and query. It allows three fully percent-encoded IDs.
const MaxTargetSize = 2048

// routes gives the method and the path of each RequestKind. The placeholders stand for the
// business, the wallet and the request ID, in that order, or else for a shard.
var routes = [...]struct{ method, path string }{
	PutBusiness:       {"PUT", "/v1/businesses/*"},
	FreezeBusiness:    {"POST", "/v1/businesses/*/freeze"},
	CreateWallets:     {"POST", "/v1/businesses/*/wallets"},
	PutWalletPolicy:   {"PUT", "/v1/businesses/*/wallets/*/policy"},
	FreezeWallet:      {"POST", "/v1/businesses/*/wallets/*/freeze"},
	PutPayment:        {"PUT", "/v1/businesses/*/wallets/*/payments/*"},
	DecidePayment:     {"POST", "/v1/businesses/*/wallets/*/payments/*/approvals"},
	CancelPayment:     {"DELETE", "/v1/businesses/*/wallets/*/payments/*"},
	PutWithdrawal:     {"PUT", "/v1/businesses/*/wallets/*/withdrawals/*"},
	SignWithdrawal:    {"PUT", "/v1/businesses/*/wallets/*/withdrawals/*/transaction"},
	CloseWallet:       {"POST", "/v1/businesses/*/wallets/*/close"},
	RotateAgent:       {"POST", "/v1/businesses/*/agent-rotations"},
	ReconcileBusiness: {"POST", "/v1/businesses/*/reconciliations"},
	SuspendBusiness:   {"POST", "/v1/businesses/*/suspend"},
	ResumeBusiness:    {"POST", "/v1/businesses/*/resume"},
	PutDeniedPayees:   {"PUT", "/v1/shards/*/denied-payees"},
	SendWalletBatch:   {"POST", "/v1/businesses/*/wallet-batches"},
}

var idFields = [...]string{"business", "wallet", "request_id"}

// Request is a signed API call that changes state. It is immutable, and it retains enough to
// rebuild the text that its caller signed. Parsing does not verify the signature.
type Request struct {
	Kind                        RequestKind
	Shard                       cluster.Shard // PutDeniedPayees, which has no Business
	Business, Wallet, RequestID string
	Key                         api.Key
	// Timestamp is Unix time in milliseconds.
	Timestamp int64
	Signature [64]byte
	// Assertion is the value of api.HeaderPasskey, or empty if a key file signed. A PutPayment has none.
	Assertion string
	// ValidUntil is the api.ValidUntilParameter of a PutPayment or a SignWithdrawal, or zero.
	ValidUntil int64

	Intent         api.Intent          // PutPayment and DecidePayment
	Transaction    []byte              // PutPayment and SignWithdrawal
	PayeeWallet    string              // PutPayment
	Decision       api.Decision        // DecidePayment
	BusinessPolicy *api.BusinessPolicy // PutBusiness
	WalletPolicy   *api.WalletPolicy   // PutWalletPolicy
	Wallets        []api.NewWallet     // CreateWallets
	Withdrawal     *api.Withdrawal     // PutWithdrawal
	Rotation       *api.AgentRotation  // RotateAgent
	Batch          *api.WalletBatch    // SendWalletBatch
	Reconciliation *api.Reconciliation // ReconcileBusiness

	Suspension   *api.SuspensionRequest  // SuspendBusiness and ResumeBusiness
	DeniedPayees *api.DeniedPayeesChange // PutDeniedPayees; other requests share its lists

	// target and body are as sent, except in a canonical payment, whose fields determine them.
	target         string
	body           []byte
	amountDecimals uint8
	// signingText is set, instead of body, only in an unparsed request.
	signingText []byte
}

// ParseRequest decodes a signed call. target is the path and query as sent. The result may retain
// body. An error is an *api.Problem.
func ParseRequest(method, target string, key api.Key, timestamp int64, signature [64]byte, body []byte) (*Request, error) {
	r, err := parseRequest(method, target, key, timestamp, signature, body, api.DecodeRequest)
	// The log ignores an invalid value, because earlier entry versions accepted any query.
	if err == nil && r.ValidUntil == 0 && len(r.ListQueryValues(api.ValidUntilParameter)) > 0 {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "%s %.40q must be the only query parameter of a PUT with a transaction, "+
			"and Unix time in milliseconds without leading zeros", api.ValidUntilParameter, r.ListQueryValues(api.ValidUntilParameter)[0])
	}
	return r, err
}

// NewUnparsedRequest is ParseRequest for an admin change whose sender lacks the role. It keeps nothing of
// body but its hash, so the ledger can reject the request but cannot execute it.
func NewUnparsedRequest(clusterID api.Hash, method, target string, key api.Key, timestamp int64, signature [64]byte, body []byte) (*Request, error) {
	r := &Request{Key: key, Timestamp: timestamp, Signature: signature, target: target}
	if problem := r.parseTarget(method, target); problem != nil {
		return nil, problem
	}
	r.signingText = api.AppendSigningText(nil, clusterID, method, target, timestamp, body)
	return r, nil
}

// IsUnparsed reports whether r came from NewUnparsedRequest.
func (r *Request) IsUnparsed() bool { return r.signingText != nil }

type decodeFunc func(data []byte, value any) error

func parseRequest(method, target string, key api.Key, timestamp int64, signature [64]byte, body []byte, decode decodeFunc) (*Request, error) {
	r := &Request{Key: key, Timestamp: timestamp, Signature: signature}
	if problem := r.parseTarget(method, target); problem != nil {
		return nil, problem
	}
	sizeLimit := api.MaxBodySize
	if r.RequestID != "" {
		sizeLimit = api.MaxPaymentBodySize
	}
	if len(body) > sizeLimit {
		return nil, api.NewProblem(api.ProblemTooLarge, "body has %d bytes: expected at most %d", len(body), sizeLimit)
	}
	path := target
	if r.Kind == PutPayment || r.Kind == SignWithdrawal {
		path, r.ValidUntil = cutValidUntil(target)
	}
	if r.Kind == PutPayment && !strings.ContainsAny(path, "%?") && r.parseCanonicalBody(body) {
		return r, nil
	}
	r.target, r.body = target, body
	if err := r.decodeBody(decode); err != nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "%v", err)
	}
	return r, nil
}

const validUntilPrefix = "?" + api.ValidUntilParameter + "="

// cutValidUntil returns target and zero, unless its query is api.ValidUntilParameter with a positive number in its shortest form.
func cutValidUntil(target string) (path string, validUntil int64) {
	path, digits, _ := strings.Cut(target, validUntilPrefix)
	if digits == "" || digits[0] < '1' {
		return target, 0
	}
	validUntil, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return target, 0
	}
	return path, validUntil
}

func (r *Request) parseTarget(method, target string) *api.Problem {
	if len(target) > MaxTargetSize {
		return api.NewProblem(api.ProblemInvalidRequest,
			"path and query have %d bytes: expected at most %d", len(target), MaxTargetSize)
	}
	path, _, _ := strings.Cut(target, "?")
	for kind := lastRequestKind; kind >= PutBusiness; kind-- {
		if routes[kind].method != method {
			continue
		}
		ids, idCount := matchPath(routes[kind].path, path)
		if idCount == 0 {
			continue
		}
		for i, escaped := range ids[:idCount] {
			if id, err := url.PathUnescape(escaped); err == nil {
				ids[i] = id
			}
			if err := api.CheckID(idFields[i], ids[i]); err != nil {
				return api.NewProblem(api.ProblemInvalidRequest, "%v", err)
			}
		}
		if kind == PutDeniedPayees {
			shard, err := strconv.ParseUint(ids[0], 10, 16)
			if err != nil {
				return api.NewProblem(api.ProblemInvalidRequest, "shard %q must be a number", ids[0])
			}
			r.Shard, ids[0] = cluster.Shard(shard), ""
		}
		r.Kind, r.Business, r.Wallet, r.RequestID = kind, ids[0], ids[1], ids[2]
		return nil
	}
	return api.NewProblem(api.ProblemNotFound, "%.16q on path %.200q is not a call of this API", method, path)
}

// matchPath returns the segments of path that stand at pattern's placeholders. idCount is zero if
// path does not match.
func matchPath(pattern, path string) (ids [3]string, idCount int) {
	for {
		literal, remainder, hasPlaceholder := strings.Cut(pattern, "*")
		var matches bool
		if path, matches = strings.CutPrefix(path, literal); !matches || !hasPlaceholder && path != "" {
			return ids, 0
		}
		if !hasPlaceholder {
			return ids, idCount
		}
		end := strings.IndexByte(path, '/')
		if end < 0 {
			end = len(path)
		}
		ids[idCount], path, pattern = path[:end], path[end:], remainder
		idCount++
	}
}

func (r *Request) decodeBody(decode decodeFunc) error {
	switch r.Kind {
	case PutBusiness:
		r.BusinessPolicy = new(api.BusinessPolicy)
		return decode(r.body, r.BusinessPolicy)
	case PutWalletPolicy:
		r.WalletPolicy = new(api.WalletPolicy)
		return decode(r.body, r.WalletPolicy)
	case CreateWallets:
		var body api.CreateWalletsRequest
		err := decode(r.body, &body)
		r.Wallets = body.Wallets
		return err
	case PutPayment:
		var body api.PaymentRequest
		err := decode(r.body, &body)
		r.Intent, r.Transaction, r.PayeeWallet = body.Intent, body.Transaction, body.PayeeWallet
		return err
	case PutWithdrawal:
		r.Withdrawal = new(api.Withdrawal)
		return decode(r.body, r.Withdrawal)
	case SignWithdrawal:
		var body api.WithdrawalTransaction
		err := decode(r.body, &body)
		r.Transaction = body.Transaction
		return err
	case RotateAgent:
		r.Rotation = new(api.AgentRotation)
		return decode(r.body, r.Rotation)
	case SendWalletBatch:
		r.Batch = new(api.WalletBatch)
		return decode(r.body, r.Batch)
	case ReconcileBusiness:
		r.Reconciliation = new(api.Reconciliation)
		return decode(r.body, r.Reconciliation)
	case SuspendBusiness, ResumeBusiness:
		r.Suspension = new(api.SuspensionRequest)
		return decode(r.body, r.Suspension)
	case PutDeniedPayees:
		change, err := decodeDeniedPayees(r.body)
		r.DeniedPayees = &change
		return err
	case DecidePayment:
		var body api.DecisionRequest
		err := decode(r.body, &body)
		r.Intent, r.Decision = body.Intent, body.Decision
		return err
	default:
		if len(r.body) > 0 && string(r.body) != "{}" {
			return fmt.Errorf("body %.80q must be empty", r.body)
		}
		return nil
	}
}

// GetSuspension returns the state that a SuspendBusiness or a ResumeBusiness asks for, without a Revision.
func (r *Request) GetSuspension() *api.Suspension {
	return &api.Suspension{IsSuspended: r.Kind == SuspendBusiness, Reason: r.Suspension.Reason}
}

// ListQueryValues returns the values of a query parameter, without unescaping them. Verdicts depend on the
// result, so it does not use url.ParseQuery, whose limits vary with the Go release and GODEBUG.
func (r *Request) ListQueryValues(name string) (values []string) {
	_, query, _ := strings.Cut(r.target, "?")
	for parameter := range strings.SplitSeq(query, "&") {
		if value, found := strings.CutPrefix(parameter, name+"="); found {
			values = append(values, value)
		}
	}
	return values
}

// GetPolicySchema returns the query parameter api.PolicySchemaParameter, or 1 unless it is a number.
func (r *Request) GetPolicySchema() int {
	for _, value := range r.ListQueryValues(api.PolicySchemaParameter) {
		if schema, err := strconv.ParseUint(value, 10, 16); err == nil {
			return int(schema)
		}
	}
	return 1
}

// ReplacesDecision reports whether the query parameter api.PreviousDecisionParameter is id. Its default is zero.
func (r *Request) ReplacesDecision(id api.Hash) bool {
	if values := r.ListQueryValues(api.PreviousDecisionParameter); len(values) > 0 {
		return strings.EqualFold(values[0], id.String())
	}
	return id == api.Hash{}
}

// HasBodyKey reports whether the JSON object in the body has key, with any value, null included.
func (r *Request) HasBodyKey(key string) bool {
	var members map[string]jsontext.Value
	return json.Unmarshal(r.body, &members) == nil && members[key] != nil
}

// IsCanonical reports whether r is a payment whose fields determine its target and body.
func (r *Request) IsCanonical() bool { return r.target == "" }

// AppendSigningText appends the text that r.Key must have signed.
func (r *Request) AppendSigningText(text []byte, clusterID cluster.ID) []byte {
	if r.IsUnparsed() {
		return append(text, r.signingText...)
	}
	method := routes[r.Kind].method
	if !r.IsCanonical() {
		return api.AppendSigningText(text, api.Hash(clusterID), method, r.target, r.Timestamp, r.body)
	}
	target, body := r.appendPaymentTarget(make([]byte, 0, 256)), r.appendCanonicalBody(make([]byte, 0, 1024))
	return api.AppendSigningText(text, api.Hash(clusterID), method, target, r.Timestamp, body)
}

func (r *Request) appendPaymentTarget(target []byte) []byte {
	target = append(append(target, "/v1/businesses/"...), r.Business...)
	target = append(append(target, "/wallets/"...), r.Wallet...)
	target = append(append(target, "/payments/"...), r.RequestID...)
	if r.ValidUntil != 0 {
		target = strconv.AppendInt(append(target, validUntilPrefix...), r.ValidUntil, 10)
	}
	return target
}

// SignedCall is a request as its caller sent it. The history keeps admins' and approvers' requests
// in this form, which anyone can verify with the cluster ID alone.
type SignedCall struct {
	Kind      RequestKind
	Target    string
	Key       api.Key
	Timestamp int64
	Signature [64]byte
	Body      []byte
	Assertion string
}

// GetSignedCall returns r as its caller sent it.
func (r *Request) GetSignedCall() SignedCall {
	call := SignedCall{r.Kind, r.target, r.Key, r.Timestamp, r.Signature, r.body, r.Assertion}
	if r.IsCanonical() {
		call.Target, call.Body = string(r.appendPaymentTarget(nil)), r.appendCanonicalBody(nil)
	}
	return call
}

// Parse decodes the call as ParseRequest does, but without limits on items, so it reads a stored call of any age.
func (c *SignedCall) Parse() (*Request, error) { return c.ParseAt(EntryVersion1) }

// ParseAt decodes a call in the log. Before EntryVersion2, only the ledger checked the limits on items.
func (c *SignedCall) ParseAt(version EntryVersion) (*Request, error) {
	decode := api.Decode
	if version.Has(rule.ItemLimits) {
		decode = api.DecodeRequest
	}
	r, err := parseRequest(routes[c.Kind].method, c.Target, c.Key, c.Timestamp, c.Signature, c.Body, decode)
	if err == nil {
		r.Assertion = c.Assertion
	}
	return r, err
}

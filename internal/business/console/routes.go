package console

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/operator/health"
	"github.com/cuvane/cuvane/web"
)

const pageSize = 50

// A caller is the authenticated sender of one of the page's calls.
type caller struct {
	// Client signs with the console's key file, or relays the proofs of the page's passkey.
	Client    *client.Client
	ClusterID api.Hash
	Business  string
	Balances  *balance.Reader
	// SendWithdrawal is nil for a passkey.
	SendWithdrawal WithdrawalSender
	IsPasskey      bool
	freezes        *freezeRetrier
}

// A handler returns the body of a call: a bodyWriter, or a value to encode as JSON.
type handler func(*caller, *http.Request) (any, error)

// A bodyWriter writes a CSV body of any size.
type bodyWriter func(io.Writer) error

// routes has the page's calls. Each but the diff, the export, the spending and the sending of a withdrawal ends within callTimeout.
var routes = map[string]handler{
	"GET /api/session":                        (*caller).getSession,
	"GET /api/budget":                         limitDuration((*caller).getBudget),
	"GET /api/wallets":                        limitDuration((*caller).listWallets),
	"GET /api/balances":                       limitDuration((*caller).listBalances),
	"GET /api/payments":                       limitDuration((*caller).listPayments),
	"GET /api/export":                         (*caller).exportDay,
	"GET /api/policy":                         limitDuration((*caller).getPolicy),
	"POST /api/policy/review":                 limitDuration(reviewDraft((*caller).draftEdit)),
	"GET /api/changes":                        limitDuration((*caller).listChanges),
	"GET /api/changes/{id}/diff":              (*caller).getDiff,
	"POST /api/changes/{id}/review":           limitDuration(reviewDraft((*caller).draftPendingChange)),
	"GET /api/discarded-changes":              limitDuration((*caller).listDiscardedChanges),
	"GET /api/discarded-changes/{id}/details": limitDuration((*caller).getDiscardDetails),
	"GET /api/waiting-changes":                limitDuration((*caller).listWaitingChanges),
	"GET /api/current-freezes":                limitDuration((*caller).listFreezes),
	"GET /api/spending":                       (*caller).getSpending,
	"POST /api/creation/review":               limitDuration(reviewDraft((*caller).draftCreation)),
	"POST /api/withdrawal/review":             limitDuration(reviewDraft((*caller).draftWithdrawal)),
	"GET /api/former-people":                  limitDuration((*caller).getFormerPeople),
	"GET /api/health":                         limitDuration((*caller).getHealth),

	"POST /api/wallets/{wallet}/payments/{request_id}/approvals": requireDeadline((*caller).decidePayment),
	"POST /api/freeze":            requireDeadline((*caller).freezePolicy),
	"POST /api/policy/sign":       requireDeadline(signDraft((*caller).draftEdit)),
	"POST /api/creation/sign":     requireDeadline(signDraft((*caller).draftCreation)),
	"POST /api/withdrawal/sign":   requireDeadline(signDraft((*caller).draftWithdrawal)),
	"POST /api/changes/{id}/send": endAtDeadline((*caller).sendWithdrawal),
	"POST /api/changes/{id}/sign": requireDeadline(signDraft((*caller).draftPendingChange)),
}

// newRouter serves the page's files and its calls. settings is what the page reads before it has a session.
func newRouter(ctx context.Context, settings pageSettings, authenticate func(*http.Request) (*caller, error)) (*http.ServeMux, error) {
	files, err := fs.Sub(web.Files, "static")
	if err != nil {
		return nil, err
	}
	mux, freezes := http.NewServeMux(), newFreezeRetrier(ctx)
	mux.Handle("/", http.FileServerFS(files))
	mux.HandleFunc("GET /settings.json", func(response http.ResponseWriter, _ *http.Request) { writeResult(response, settings, nil) })
	for pattern, handle := range routes {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			var result any
			c, err := authenticate(request)
			if err == nil {
				c.freezes = freezes
				result, err = handle(c, request)
				err = c.detectRemovedPasskey(request.Context(), err)
			}
			writeResult(response, result, err)
		})
	}
	return mux, nil
}

type pageSettings struct {
	ClusterID api.Hash `json:"cluster_id"`
	IsHosted  bool     `json:"hosted"`
}

func requireDeadline(handle handler) handler { return limitDuration(endAtDeadline(handle)) }

// endAtDeadline wraps a call that changes state. It sends nothing after the parameter deadline, a Unix time in
// milliseconds: the page has given up by then, and the person may have decided otherwise.
func endAtDeadline(handle handler) handler {
	return func(c *caller, request *http.Request) (any, error) {
		deadline, err := strconv.ParseInt(request.URL.Query().Get("deadline"), 10, 64)
		if err != nil || deadline <= time.Now().UnixMilli() {
			return nil, api.NewProblem(api.ProblemInvalidRequest, "the call did not reach the console's server before its deadline")
		}
		ctx, cancel := context.WithDeadline(request.Context(), time.UnixMilli(deadline))
		defer cancel()
		return handle(c, request.WithContext(ctx))
	}
}

func (c *caller) getBudget(request *http.Request) (any, error) {
	return c.Client.GetBusinessBudget(request.Context(), c.Business)
}

// convertPage returns page with each item converted.
func convertPage[T, R any](page *api.Page[T], convert func(*T) R) api.Page[R] {
	converted := api.Page[R]{Items: make([]R, len(page.Items)), NextCursor: page.NextCursor}
	for i := range page.Items {
		converted.Items[i] = convert(&page.Items[i])
	}
	return converted
}

// walletSummary omits the policy, which can hold 10,000 payees.
type walletSummary struct {
	ID       string      `json:"id"`
	Chain    api.Chain   `json:"chain"`
	Address  api.Address `json:"address,omitzero"`
	Group    string      `json:"group,omitzero"`
	Budget   api.Budget  `json:"budget"`
	IsFrozen bool        `json:"frozen"`
	IsClosed bool        `json:"closed"`

	UnconfirmedOperators  []int `json:"unconfirmed_operators,omitempty"`
	AddressMayHaveChanged bool  `json:"address_may_have_changed"`
	IsFeeCapExhausted     bool  `json:"fee_cap_exhausted"`
}

// listWallets takes a part of an ID, or an address. The cluster has no index of addresses, so the page reads on until it has a match.
func (c *caller) listWallets(request *http.Request) (any, error) {
	search := request.FormValue("search")
	wallets := c.Client.SearchWallets(c.Business, search)
	address, addressError := api.ParseAddress(search)
	if addressError == nil {
		wallets = c.Client.ListWallets(c.Business, "")
	}
	page, err := fetchWalletPage(request.Context(), wallets.GetPage, request.FormValue("cursor"))
	if err != nil {
		return nil, err
	} else if addressError == nil {
		page.Items = slices.DeleteFunc(page.Items, func(wallet api.Wallet) bool {
			return wallet.Address != address && !strings.Contains(strings.ToLower(wallet.ID), strings.ToLower(search))
		})
		if len(page.Items) == 1 && page.Items[0].Address == address {
			page.NextCursor = ""
		}
	}
	return convertPage(page, func(wallet *api.Wallet) walletSummary {
		return walletSummary{
			wallet.ID, wallet.Chain, display.GetFundingAddress(wallet), wallet.Policy.Group, wallet.Budget, wallet.Policy.Frozen || wallet.Budget.IsBusinessFrozen, wallet.Closed,
			wallet.UnconfirmedOperators, wallet.AddressMayHaveChanged, display.IsFeeCapExhausted(wallet),
		}
	}), nil
}

// getWalletFilter returns the request's wallet, or "" for all wallets.
func getWalletFilter(request *http.Request) (string, error) {
	wallet := request.FormValue("wallet")
	if err := api.CheckID("wallet", wallet); err != nil && wallet != "" {
		return "", newInvalidRequest(err)
	}
	return wallet, nil
}

func (c *caller) listPayments(request *http.Request) (_ any, err error) {
	filter := api.PaymentFilter{Status: api.Status(request.FormValue("status")), RequestID: request.FormValue("request_id")}
	if filter.Wallet, err = getWalletFilter(request); err != nil {
		return nil, err
	}
	if payee := request.FormValue("payee"); payee != "" {
		if filter.Payee, err = api.ParseAddress(payee); err != nil {
			return nil, newInvalidRequest(err)
		}
	}
	for name, bound := range map[string]*time.Time{"since": &filter.Since, "until": &filter.Until} {
		if text := request.FormValue(name); text != "" && bound.UnmarshalText([]byte(text)) != nil {
			return nil, api.NewProblem(api.ProblemInvalidRequest, "%s %.80q must be an RFC 3339 time", name, text)
		}
	}
	page, err := c.Client.ListPayments(c.Business, filter).GetPage(request.Context(), request.FormValue("cursor"), pageSize)
	if err != nil {
		return nil, err
	}
	return convertPage(page, func(payment *api.Payment) *api.Payment {
		payment.Transaction, payment.Signature = nil, nil
		return payment
	}), nil
}

// decidePayment signs the intent and the previous decision that the page displayed, and fetches neither.
func (c *caller) decidePayment(request *http.Request) (any, error) {
	wallet, requestID := request.PathValue("wallet"), request.PathValue("request_id")
	body, err := io.ReadAll(io.LimitReader(request.Body, api.MaxPaymentBodySize+1))
	var decision api.DecisionRequest
	if err := errors.Join(err, api.CheckID("wallet", wallet), api.CheckID("request_id", requestID), api.Decode(body, &decision)); err != nil {
		return nil, newInvalidRequest(err)
	}
	var previous api.Hash
	if text := request.URL.Query().Get(api.PreviousDecisionParameter); text != "" {
		if err := previous.UnmarshalText([]byte(text)); err != nil {
			return nil, api.NewProblem(api.ProblemInvalidRequest, "%s: %v", api.PreviousDecisionParameter, err)
		}
	}
	return c.Client.ReplaceDecision(request.Context(), c.Business, wallet, requestID, decision.Decision, decision.Intent, previous)
}

type healthReport struct {
	*health.Report
	Threshold int `json:"threshold"`
	// Shard holds the console's business.
	Shard cluster.Shard `json:"shard"`
}

func (c *caller) getHealth(request *http.Request) (any, error) {
	manifests, err := c.fetchManifestChain(request.Context())
	if err != nil {
		return nil, err
	}
	report, err := health.Collect(request.Context(), c.Client)
	return healthReport{report, cluster.Threshold, manifests.GetFirst().LocateShard(c.Business)}, err
}

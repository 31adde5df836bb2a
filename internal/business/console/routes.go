package console

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/operator/health"
)

const pageSize = 50

// A handler returns the JSON body of a call.
type handler func(*http.Request) (any, error)

// newRoutes returns the page's calls. Each but the diff ends within callTimeout.
func (s *Server) newRoutes() http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"GET /api/session":  s.getSession,
		"GET /api/budget":   limitDuration(s.getBudget),
		"GET /api/wallets":  limitDuration(s.listWallets),
		"GET /api/payments": limitDuration(s.listPayments),
		"POST /api/wallets/{wallet}/payments/{request_id}/approvals": limitDuration(s.decidePayment),
		"GET /api/changes":           limitDuration(s.listChanges),
		"GET /api/changes/{id}/diff": s.getDiff,
		"GET /api/health":            limitDuration(s.getHealth),
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if result, err := handle(request); err != nil {
				writeError(response, err)
			} else {
				writeJSON(response, http.StatusOK, result)
			}
		})
	}
	return mux
}

func (s *Server) getBudget(request *http.Request) (any, error) {
	return s.Client.GetBusinessBudget(request.Context(), s.Business)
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
	Budget   api.Budget  `json:"budget"`
	IsFrozen bool        `json:"frozen"`
	IsClosed bool        `json:"closed"`

	UnconfirmedOperators  []int `json:"unconfirmed_operators,omitempty"`
	AddressMayHaveChanged bool  `json:"address_may_have_changed"`
	IsFeeCapExhausted     bool  `json:"fee_cap_exhausted"`
}

func (s *Server) listWallets(request *http.Request) (any, error) {
	page, err := fetchWalletPage(request.Context(), s.Client.SearchWallets(s.Business, request.FormValue("search")).GetPage, request.FormValue("cursor"))
	if err != nil {
		return nil, err
	}
	return convertPage(page, func(wallet *api.Wallet) walletSummary {
		return walletSummary{
			wallet.ID, wallet.Chain, display.GetFundingAddress(wallet), wallet.Budget, wallet.Policy.Frozen || wallet.Budget.IsBusinessFrozen, wallet.Closed,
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

func (s *Server) listPayments(request *http.Request) (_ any, err error) {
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
	page, err := s.Client.ListPayments(s.Business, filter).GetPage(request.Context(), request.FormValue("cursor"), pageSize)
	if err != nil {
		return nil, err
	}
	return convertPage(page, func(payment *api.Payment) *api.Payment {
		payment.Transaction, payment.Signature = nil, nil
		return payment
	}), nil
}

// decidePayment signs the intent and the previous decision that the page displayed, and fetches neither. It signs nothing after
// the parameter deadline, a Unix time in milliseconds: the page has given up by then, and the person may have decided otherwise.
func (s *Server) decidePayment(request *http.Request) (any, error) {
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
	deadline, err := strconv.ParseInt(request.URL.Query().Get("deadline"), 10, 64)
	if err != nil || deadline <= time.Now().UnixMilli() {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "the decision did not reach cuvane console before its deadline")
	}
	ctx, cancel := context.WithDeadline(request.Context(), time.UnixMilli(deadline))
	defer cancel()
	return s.Client.ReplaceDecision(ctx, s.Business, wallet, requestID, decision.Decision, decision.Intent, previous)
}

type healthReport struct {
	*health.Report
	Threshold int `json:"threshold"`
	// Shard holds the console's business.
	Shard cluster.Shard `json:"shard"`
}

func (s *Server) getHealth(request *http.Request) (any, error) {
	manifests, err := s.fetchManifestChain(request.Context())
	if err != nil {
		return nil, err
	}
	report, err := health.Collect(request.Context(), s.Client)
	return healthReport{report, cluster.Threshold, manifests.GetFirst().LocateShard(s.Business)}, err
}

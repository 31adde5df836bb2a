package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
)

const maxBodySize = 32 << 10

// NewHandler serves the relay's HTTP API.
func (r *Relay) NewHandler() http.Handler {
	mux := http.NewServeMux()
	addEndpoint := r.addMetrics(mux)
	addEndpoint("POST /v1/preflight", newEndpoint(r.handlePreflight))
	addEndpoint("POST /v1/holds", newEndpoint(r.handleAbandonedHold))
	addEndpoint("POST /v1/deliveries", newEndpoint(r.handleDelivery))
	addEndpoint("GET /v1/status", func(writer http.ResponseWriter, request *http.Request) {
		status, err := r.fetchStatus(request.Context())
		writeResponse(writer, status, err)
	})
	return http.MaxBytesHandler(mux, maxBodySize)
}

func newEndpoint[Body, Result any](handle func(context.Context, *Body) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body := new(Body)
		if err := json.UnmarshalRead(request.Body, body); err != nil {
			writeResponse(writer, nil, api.NewProblem(api.ProblemInvalidRequest, "the body must be a JSON object of at most %d bytes: %.300v", maxBodySize, err))
			return
		}
		result, err := handle(request.Context(), body)
		writeResponse(writer, result, err)
	}
}

func writeResponse(writer http.ResponseWriter, result any, err error) {
	writer.Header().Set("Content-Type", "application/json")
	if err != nil {
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem {
			problem = api.NewProblem(api.ProblemUnavailable, "%v", err)
		}
		writer.WriteHeader(problem.Status)
		result = problem
	}
	_ = json.MarshalWrite(writer, result) // The client repeats a request whose response is incomplete.
}

// newRejection returns a problem that lasts longer than a client should retry.
func newRejection(code api.ProblemCode, format string, arguments ...any) error {
	return &api.Problem{Status: http.StatusUnprocessableEntity, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (r *Relay) handlePreflight(ctx context.Context, request *api.PreflightRequest) (api.PreflightResult, error) {
	q, err := r.authenticateWallet(ctx, &request.Wallet, request.RequestID, &request.Intent)
	if err != nil {
		return api.PreflightResult{}, err
	}
	return q.runPreflight(ctx, request)
}

func (r *Relay) handleAbandonedHold(ctx context.Context, request *api.PreflightRequest) (struct{}, error) {
	q, err := r.authenticateWallet(ctx, &request.Wallet, request.RequestID, &request.Intent)
	if err == nil && !q.extendHold(request, true) {
		err = api.NewProblem(api.ProblemNotFound, "payment %q has been delivered, or its hold has ended", request.RequestID)
	}
	return struct{}{}, err
}

func (r *Relay) handleDelivery(ctx context.Context, request *api.DeliveryRequest) (api.Settlement, error) {
	q, err := r.authenticateWallet(ctx, &request.Wallet, request.Payment.RequestID, &request.Payment.Intent)
	if err != nil {
		return api.Settlement{}, err
	}
	d, err := q.acceptDelivery(request)
	if err != nil {
		return api.Settlement{}, err
	}
	state := r.reportState(ctx, q, d, request.HonorsRetryAfter)
	// The search of Solana's history starts at the first sender's created_at, which no signature covers.
	if q.chain == api.ChainSolana && state.Outcome == api.OutcomeExpired && request.Payment.CreatedAt.Before(d.Payment.CreatedAt) {
		state = api.Settlement{Outcome: api.OutcomeUnknown, Detail: "an earlier request gave a later created_at: check the payment with `cuvane settlement`"}
	}
	return state, nil
}

type chainStatus struct {
	GasAddress api.Address `json:"gas_address"`
	GasBalance uint64      `json:"gas_balance,string"`
	OpenCount  int         `json:"open_deliveries"`
}

func (r *Relay) fetchStatus(ctx context.Context) (map[api.Chain]chainStatus, error) {
	statuses := make(map[api.Chain]chainStatus)
	for chain, q := range r.queues {
		balance, err := q.fetchGasBalance(ctx, 0)
		if err != nil {
			return nil, err
		}
		q.mutex.Lock()
		statuses[chain] = chainStatus{q.broadcaster.getGasAddress(), balance, len(q.deliveries)}
		q.mutex.Unlock()
	}
	return statuses, nil
}

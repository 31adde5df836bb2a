package console

import (
	"context"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
)

const (
	maxBalanceCount = 100
	// balanceTimeout leaves the call time to report the balances as unknown.
	balanceTimeout = callTimeout - time.Second
)

type addressBalance struct {
	Address api.Address `json:"address"`
	balance.Balance
}

// listBalances is a call of its own, so that a slow RPC server delays no list of wallets.
func (c *caller) listBalances(request *http.Request) (any, error) {
	texts := request.URL.Query()["address"]
	if len(texts) > maxBalanceCount {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "address occurs %d times, and the maximum is %d", len(texts), maxBalanceCount)
	}
	addresses := make([]api.Address, len(texts))
	for i, text := range texts {
		if err := addresses[i].UnmarshalText([]byte(text)); err != nil {
			return nil, newInvalidRequest(err)
		}
	}
	// Only the cluster can tell that a passkey has a role. Without this call, anyone could use a Host's RPC quota.
	if _, err := c.fetchDirectory(request.Context()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), balanceTimeout)
	defer cancel()
	page := api.Page[addressBalance]{Items: make([]addressBalance, len(addresses))}
	for i, read := range c.Balances.FetchBalances(ctx, addresses) {
		page.Items[i] = addressBalance{addresses[i], read}
	}
	return page, nil
}

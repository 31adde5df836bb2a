package console

import (
	"errors"
	"io"
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// decodeBody returns a problem unless request's body is a valid *target.
func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, api.MaxBodySize))
	if err = errors.Join(err, api.DecodeRequest(body, target)); err != nil {
		return newInvalidRequest(err)
	}
	return nil
}

// draftCreation takes an api.NewWallet.
func (c *caller) draftCreation(request *http.Request) (*draft, error) {
	var wallet api.NewWallet
	if err := decodeBody(request, &wallet); err != nil {
		return nil, err
	} else if err := errors.Join(api.CheckID("wallet ID", wallet.ID), policy.ValidateWallet(&wallet.Policy, wallet.Chain)); err != nil {
		return nil, newInvalidRequest(err)
	}
	if _, err := c.Client.GetWallet(request.Context(), c.Business, wallet.ID); err == nil {
		return nil, api.NewProblem(api.ProblemVersionConflict, "Wallet %s exists already. Choose another ID.", wallet.ID)
	} else if !hasProblemCode(err, api.ProblemNotFound) {
		return nil, err
	}
	change := &api.Change{Kind: api.ChangeCreateWallets, Wallets: []api.NewWallet{wallet}}
	change.ID = record.ComputeChangeID(c.Business, change)
	return &draft{change: change}, c.checkWalletPolicy(request.Context(), &wallet.Policy)
}

package console

import (
	"context"
	"errors"
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// A WithdrawalSender has the withdrawal that change has authorized signed, and sends it to the chain. It casts no vote.
type WithdrawalSender func(ctx context.Context, change *api.Change) (*SentWithdrawal, error)

// SentWithdrawal is a withdrawal on which the cluster has decided.
type SentWithdrawal struct {
	Status        api.Status  `json:"status"`
	TransactionID string      `json:"transaction_id,omitzero"`
	Settlement    api.Outcome `json:"settlement,omitzero"`
	// Failure is empty if the chain has accepted the transaction.
	Failure string `json:"failure,omitzero"`
}

// draftWithdrawal takes the amount as a decimal number of USDC, SOL or ETH.
func (c *caller) draftWithdrawal(request *http.Request) (*draft, error) {
	var form struct {
		Wallet      string      `json:"wallet"`
		RequestID   string      `json:"request_id"`
		Payee       api.Address `json:"payee"`
		Asset       string      `json:"asset"`
		Amount      string      `json:"amount"`
		Description string      `json:"description"`
	}
	if err := decodeBody(request, &form); err != nil {
		return nil, err
	}
	units, err := display.ParseQuantity(form.Amount, form.Asset)
	withdrawal := &api.Withdrawal{Asset: form.Asset, Payee: form.Payee, Units: units, Description: form.Description}
	if err == nil {
		err = errors.Join(api.CheckID("wallet", form.Wallet), api.CheckID("request_id", form.RequestID), withdrawal.Validate())
	}
	if err != nil {
		return nil, newInvalidRequest(err)
	}
	wallet, err := c.Client.GetWallet(request.Context(), c.Business, form.Wallet)
	if err != nil {
		return nil, err
	} else if wallet.Chain != form.Payee.Chain {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "The address %s is on %s, and wallet %s is on %s.", form.Payee, form.Payee.Chain, wallet.ID, wallet.Chain)
	}
	change := &api.Change{Kind: api.ChangeWithdrawal, Wallet: form.Wallet, RequestID: form.RequestID, Withdrawal: withdrawal}
	change.ID = record.ComputeChangeID(c.Business, change)
	return &draft{change: change, freezeCount: &wallet.FreezeCount}, nil
}

// sendWithdrawal takes the ID of an authorization, which fixes the payee and the quantity.
func (c *caller) sendWithdrawal(request *http.Request) (any, error) {
	if c.SendWithdrawal == nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "Only a key file can send a withdrawal.")
	}
	change, err := review.Find(request.Context(), c.Client.ListHistoryOfKind(c.Business, api.ChangeWithdrawal), "", c.Business, request.PathValue("id"))
	if err != nil {
		return nil, err
	} else if change.Kind != api.ChangeWithdrawal {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "change %s is no withdrawal", change.ID)
	}
	sent, err := c.SendWithdrawal(request.Context(), change)
	if isForbidden(err) {
		err = api.NewProblem(api.ProblemVersionConflict, "This key is no admin's, or a freeze, an edit or 24 hours have ended the authorization.")
	}
	return sent, err
}

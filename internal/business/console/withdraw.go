package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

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

		AllowsDuplicate bool `json:"allows_duplicate"`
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
	if !form.AllowsDuplicate {
		err = c.rejectDuplicateWithdrawal(request.Context(), change)
	}
	return &draft{change: change, freezeCount: &wallet.FreezeCount}, err
}

// rejectDuplicateWithdrawal returns a problem if the same transfer is pending, or was authorized within api.WithdrawalLifetime,
// under another request ID. The page loses its request ID at a reload, so a retry would otherwise be a second withdrawal.
func (c *caller) rejectDuplicateWithdrawal(ctx context.Context, change *api.Change) error {
	isDuplicate := func(other *api.Change) bool {
		a, b := change.Withdrawal, other.Withdrawal
		return b != nil && other.Wallet == change.Wallet && other.RequestID != change.RequestID && a.Asset == b.Asset && a.Payee == b.Payee && a.Units == b.Units
	}
	newProblem := func(other *api.Change, state string) error {
		detail := fmt.Sprintf("An equal withdrawal, %s, %s. Check or continue it under Policy changes.", other.RequestID, state)
		return &api.Problem{Status: http.StatusConflict, Code: "duplicate_withdrawal", Detail: detail}
	}
	// In this order, a change that gets its quorum between the two reads is in at least one.
	for other, err := range c.Client.ListChanges(c.Business).All(ctx) {
		if err != nil {
			return err
		} else if isDuplicate(&other) {
			return newProblem(&other, "is pending")
		}
	}
	for other, err := range c.Client.ListHistoryOfKind(c.Business, api.ChangeWithdrawal).All(ctx) {
		if err != nil || time.Since(other.Time) > api.WithdrawalLifetime {
			return err
		} else if isDuplicate(&other) {
			return newProblem(&other, "was authorized in the last 24 hours")
		}
	}
	return nil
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

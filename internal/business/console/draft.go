package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// currentPolicy is a business's or a wallet's policy, as one node reports it.
type currentPolicy struct {
	Business *api.BusinessPolicy `json:"business_policy,omitzero"`
	Wallet   *api.WalletPolicy   `json:"wallet_policy,omitzero"`
	Chain    api.Chain           `json:"chain,omitzero"`
	Address  api.Address         `json:"address,omitzero"`
	IsClosed bool                `json:"closed"`

	version  uint64
	hash     api.Hash
	freezeID *api.Hash
}

// fetchPolicy returns the business's policy if walletID is empty.
func (c *caller) fetchPolicy(ctx context.Context, walletID string) (currentPolicy, error) {
	if walletID == "" {
		document, err := c.Client.GetBusiness(ctx, c.Business)
		if err != nil {
			return currentPolicy{}, err
		}
		return currentPolicy{Business: document, version: document.Version, hash: policy.HashBusiness(document), freezeID: document.FreezeID}, nil
	}
	wallet, err := c.Client.GetWallet(ctx, c.Business, walletID)
	if err != nil {
		return currentPolicy{}, err
	}
	document := &wallet.Policy
	return currentPolicy{nil, document, wallet.Chain, display.GetFundingAddress(wallet), wallet.Closed, document.Version, policy.HashWallet(document), document.FreezeID}, nil
}

func (c *caller) getPolicy(request *http.Request) (any, error) {
	wallet, err := getWalletFilter(request)
	if err != nil {
		return nil, err
	}
	return c.fetchPolicy(request.Context(), wallet)
}

// A draft is a change that an admin reviews and then signs. base is zero unless the change replaces a policy. The signed
// request names its hash, so the cluster rejects a change whose diff was made from a forged policy.
type draft struct {
	change *api.Change
	base   currentPolicy
	// freezeCount is the api.Wallet.FreezeCount of a new withdrawal, so that a freeze after its review stops it.
	freezeCount *uint64
}

type draftBuilder func(*caller, *http.Request) (*draft, error)

var errStaleDraft = api.NewProblem(api.ProblemVersionConflict, "The policy has changed since this page read it. Review the change again.")

// draftEdit applies the request's body to the policy in force. The page sends only the top-level keys that it changes,
// and null to remove one, because JavaScript would round a fee limit above 2^53.
func (c *caller) draftEdit(request *http.Request) (*draft, error) {
	var edit struct {
		Version uint64                    `json:"version"`
		Values  map[string]jsontext.Value `json:"values"`
	}
	wallet, err := getWalletFilter(request)
	if err = errors.Join(err, json.UnmarshalRead(io.LimitReader(request.Body, api.MaxBodySize), &edit)); err != nil {
		return nil, newInvalidRequest(err)
	}
	base, err := c.fetchPolicy(request.Context(), wallet)
	if err != nil {
		return nil, err
	} else if base.version != edit.Version {
		return nil, errStaleDraft
	}
	change := &api.Change{Kind: api.ChangeBusinessPolicy, Wallet: wallet}
	if wallet == "" {
		change.BusinessPolicy, err = editPolicy(base.Business, base.version+1, edit.Values, policy.ValidateBusiness)
	} else {
		change.Kind = api.ChangeWalletPolicy
		change.WalletPolicy, err = editPolicy(base.Wallet, base.version+1, edit.Values, func(p *api.WalletPolicy) error { return policy.ValidateWallet(p, base.Chain) })
	}
	if err != nil {
		return nil, newInvalidRequest(err)
	}
	if wallet != "" {
		err = c.checkWalletPolicy(request.Context(), change.WalletPolicy)
	}
	change.ID = record.ComputeChangeID(c.Business, change)
	return &draft{change: change, base: base}, err
}

// checkWalletPolicy returns a problem if document names a group, a list or an approver that the business lacks.
func (c *caller) checkWalletPolicy(ctx context.Context, document *api.WalletPolicy) error {
	business, err := c.Client.GetBusiness(ctx, c.Business)
	if err != nil {
		return err
	} else if err := policy.NewBusiness(business).CheckWallet(document); err != nil {
		return newInvalidRequest(err)
	}
	return nil
}

// getVersion takes an edit.
func getVersion(change *api.Change) uint64 {
	if change.BusinessPolicy != nil {
		return change.BusinessPolicy.Version
	}
	return change.WalletPolicy.Version
}

func editPolicy[P any](current *P, version uint64, values map[string]jsontext.Value, validate func(*P) error) (*P, error) {
	var members map[string]jsontext.Value
	encoded, err := api.Encode(current)
	if err = errors.Join(err, json.Unmarshal(encoded, &members)); err != nil {
		return nil, err
	}
	maps.Copy(members, values)
	maps.DeleteFunc(members, func(key string, value jsontext.Value) bool {
		return key == "freeze_id" || key == "base_version" || value.Kind() == 'n'
	})
	members["version"] = fmt.Append(nil, version)
	if encoded, err = api.Encode(members); err != nil {
		return nil, err
	}
	edited := new(P)
	if err := api.DecodeRequest(encoded, edited); err != nil {
		return nil, err
	}
	return edited, validate(edited)
}

// draftPendingChange takes the cursor of the listChanges call that returned the change.
func (c *caller) draftPendingChange(request *http.Request) (*draft, error) {
	ctx := request.Context()
	change, err := review.Find(ctx, c.Client.ListChanges(c.Business), request.FormValue("cursor"), c.Business, request.PathValue("id"))
	switch {
	case hasProblemCode(err, api.ProblemNotFound):
		return nil, api.NewProblem(api.ProblemVersionConflict, "This change is no longer waiting. It is under History or Discarded.")
	case err != nil:
		return nil, err
	case !isEdit(change):
		return &draft{change: change}, nil
	}
	base, err := c.fetchPolicy(ctx, change.Wallet)
	if err == nil && base.version+1 != getVersion(change) {
		return nil, errStaleDraft
	}
	return &draft{change: change, base: base}, err
}

// identify returns a text that differs if the change, the policy that it replaces, or a freeze that it overrides does.
func (d *draft) identify() string {
	return fmt.Sprintf("%v.%v.%v.%d", d.change.ID, d.base.hash, d.getLiftedFreeze(), *cmp.Or(d.freezeCount, new(uint64)))
}

func (d *draft) getLiftedFreeze() *api.Hash {
	if c := d.change; c.BusinessPolicy != nil && c.BusinessPolicy.Frozen || c.WalletPolicy != nil && c.WalletPolicy.Frozen {
		return nil
	}
	return d.base.freezeID
}

type draftReview struct {
	// DraftID is the parameter draft_id of the call that signs the draft.
	DraftID  string   `json:"draft_id"`
	ChangeID api.Hash `json:"change_id"`
	Summary  string   `json:"summary"`
	Diff     string   `json:"diff"`
	Warnings []string `json:"warnings,omitempty"`
	// HasWithdrawals says that the quorum only authorizes the change's withdrawals, which an admin must then send.
	HasWithdrawals bool `json:"has_withdrawals"`
	// LiftedFreezes are those of a policy that the change unfreezes, newest first.
	LiftedFreezes []freezeSummary `json:"lifted_freezes,omitempty"`
	// Competitors are the first of the pending changes that end if this one takes effect.
	Competitors []competitor `json:"competitors,omitempty"`
}

func (c *caller) diffDraft(ctx context.Context, d *draft) (string, error) {
	switch {
	case d.change.BusinessPolicy != nil:
		return review.DiffBusiness(d.base.Business, d.change.BusinessPolicy)
	case d.change.WalletPolicy != nil:
		return policyfile.Diff(d.base.Wallet, d.change.WalletPolicy)
	}
	diff, _, err := review.Diff(ctx, c.Client, c.Business, d.change)
	return formatBatchPayees(d.change) + diff, err
}

func reviewDraft(buildDraft draftBuilder) handler {
	return func(c *caller, request *http.Request) (any, error) {
		d, err := buildDraft(c, request)
		if err != nil {
			return nil, err
		}
		if err := c.checkPasskeyScope(d); err != nil {
			return nil, api.NewProblem(api.ProblemInvalidRequest, "Only a key file can sign this change, because %v.", err)
		}
		result := draftReview{DraftID: d.identify(), ChangeID: d.change.ID, Summary: review.Summarize(d.change)}
		result.HasWithdrawals = d.change.Withdrawal != nil || d.change.Batch != nil && len(d.change.Batch.Withdrawals) > 0
		if result.Diff, err = c.diffDraft(request.Context(), d); err != nil {
			return nil, err
		}
		if result.HasWithdrawals || isEdit(d.change) {
			if err := c.addDelayWarning(request.Context(), d, &result); err != nil {
				return nil, err
			}
		}
		err = c.addCompetitors(request.Context(), d, &result)
		if err != nil || d.getLiftedFreeze() == nil {
			return result, err
		}
		if result.LiftedFreezes, err = c.fetchFreezes(request.Context(), d.change.Wallet); err != nil {
			return nil, err
		}
		freeze, err := review.FindRecoveryFreeze(request.Context(), c.Client, c.Business)
		if freeze != nil {
			result.Warnings = append(result.Warnings, review.FormatRecoveryWarning(freeze))
		}
		return result, err
	}
}

// addDelayWarning takes a withdrawal, a batch or an edit.
func (c *caller) addDelayWarning(ctx context.Context, d *draft, result *draftReview) (err error) {
	document := d.base.Business
	if document == nil {
		if document, err = c.Client.GetBusiness(ctx, c.Business); err != nil {
			return err
		}
	}
	var wallet *policy.Wallet
	if d.base.Wallet != nil {
		wallet = policy.NewWallet(d.base.Wallet)
	}
	business := policy.NewBusiness(document)
	if d.change.NotBefore.IsZero() && business.DelaysChange(d.change, wallet, max(business.GetQuorum(), len(d.change.SentBy))) {
		result.Warnings = append(result.Warnings, fmt.Sprintf("After its quorum, this change waits for the withdrawal delay of %s, and an admin must then sign it again.",
			time.Duration(document.WithdrawalDelaySeconds)*time.Second))
	}
	return nil
}

// voteResult is zero for a change that has taken effect.
type voteResult struct {
	MissingVoteCount int `json:"missing_votes"`
	// NotBefore is the end of the delay of a change that has its quorum.
	NotBefore time.Time `json:"not_before,omitzero"`
}

// signDraft builds the draft again, and signs it only if it is the one that the admin has reviewed.
func signDraft(buildDraft draftBuilder) handler {
	return func(c *caller, request *http.Request) (any, error) {
		draftID := request.URL.Query().Get("draft_id")
		d, err := buildDraft(c, request)
		if err == nil && d.identify() != draftID {
			err = errStaleDraft
		}
		if hasProblemCode(err, api.ProblemVersionConflict) && c.hasTakenEffect(request.Context(), draftID) {
			return voteResult{}, nil
		} else if err != nil {
			return nil, err
		}
		sender := c.Client.WithBaseHash(d.base.hash)
		if d.freezeCount != nil {
			sender = sender.WithFreezeCount(*d.freezeCount)
		}
		err = review.Send(request.Context(), sender, c.Business, d.change, d.getLiftedFreeze())
		if pending, isPending := errors.AsType[*client.PendingChangeError](err); isPending {
			return voteResult{max(pending.Change.Required-len(pending.Change.SentBy), 1), pending.Change.NotBefore}, nil
		}
		return voteResult{}, err
	}
}

// hasTakenEffect reports whether the recent history has the draft's change, as it does after a vote whose answer was lost.
// It ignores the kinds whose ID can recur, because an earlier occurrence says nothing about this one.
func (c *caller) hasTakenEffect(ctx context.Context, draftID string) bool {
	changeID, _, _ := strings.Cut(draftID, ".")
	page, err := c.Client.ListHistory(c.Business, "").GetPage(ctx, "", changePageSize)
	return err == nil && slices.ContainsFunc(page.Items, func(change api.Change) bool {
		return change.ID.String() == changeID && (isEdit(&change) || change.Kind == api.ChangeCreateWallets || change.Kind == api.ChangeCloseWallet)
	})
}

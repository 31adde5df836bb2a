package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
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
	return currentPolicy{nil, document, wallet.Chain, wallet.Closed, document.Version, policy.HashWallet(document), document.FreezeID}, nil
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
		business, err := c.Client.GetBusiness(request.Context(), c.Business)
		if err != nil {
			return nil, err
		} else if err := policy.NewBusiness(business).CheckWallet(change.WalletPolicy); err != nil {
			return nil, newInvalidRequest(err)
		}
	}
	change.ID = record.ComputeChangeID(c.Business, change)
	return &draft{change, base}, nil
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
	var version uint64
	switch {
	case hasProblemCode(err, api.ProblemNotFound):
		return nil, api.NewProblem(api.ProblemVersionConflict, "This change is no longer waiting. It is under History or Discarded.")
	case err != nil:
		return nil, err
	case change.BusinessPolicy != nil:
		version = change.BusinessPolicy.Version
	case change.WalletPolicy != nil:
		version = change.WalletPolicy.Version
	default:
		return &draft{change: change}, nil
	}
	base, err := c.fetchPolicy(ctx, change.Wallet)
	if err == nil && base.version+1 != version {
		return nil, errStaleDraft
	}
	return &draft{change, base}, err
}

// identify returns a text that differs if the change, the policy that it replaces, or the freeze that it lifts does.
func (d *draft) identify() string {
	return fmt.Sprintf("%v.%v.%v", d.change.ID, d.base.hash, d.getLiftedFreeze())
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
	Summary  string   `json:"summary"`
	Diff     string   `json:"diff"`
	Warnings []string `json:"warnings,omitempty"`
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
	return diff, err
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
		result := draftReview{DraftID: d.identify(), Summary: review.Summarize(d.change)}
		if result.Diff, err = c.diffDraft(request.Context(), d); err != nil {
			return nil, err
		}
		err = c.addCompetitors(request.Context(), d, &result)
		if err != nil || d.getLiftedFreeze() == nil {
			return result, err
		}
		freeze, err := review.FindRecoveryFreeze(request.Context(), c.Client, c.Business)
		if freeze != nil {
			result.Warnings = append(result.Warnings, review.FormatRecoveryWarning(freeze))
		}
		return result, err
	}
}

// voteResult says how many more admins must sign a change.
type voteResult struct {
	MissingVoteCount int `json:"missing_votes"`
}

// signDraft builds the draft again, and signs it only if it is the one that the admin has reviewed.
func signDraft(buildDraft draftBuilder) handler {
	return func(c *caller, request *http.Request) (any, error) {
		d, err := buildDraft(c, request)
		if err != nil {
			return nil, err
		} else if d.identify() != request.FormValue("draft_id") {
			return nil, errStaleDraft
		}
		err = review.Send(request.Context(), c.Client.WithBaseHash(d.base.hash), c.Business, d.change, d.getLiftedFreeze())
		if pending, isPending := errors.AsType[*client.PendingChangeError](err); isPending {
			return voteResult{max(pending.Change.Required-len(pending.Change.SentBy), 1)}, nil
		}
		return voteResult{}, err
	}
}

package x402

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

const (
	schemeExact = "exact"
	// maxOfferCount bounds the dry runs, and the reasons in an error, that one seller can cause.
	maxOfferCount   = 100
	maxReasonLength = 300
)

// paymentFlows has the values of extra.paymentFlow that the reference client accepts, with the default first.
var paymentFlows = []string{"authorization", "upfront", "escrow"}

// requirements is an offer as a seller sends it. Its integers are numbers or strings.
type requirements struct {
	Scheme            string         `json:"scheme"`
	Network           string         `json:"network"`
	Asset             string         `json:"asset"`
	PayTo             string         `json:"payTo"`
	Amount            jsontext.Value `json:"amount"`
	AmountV1          jsontext.Value `json:"maxAmountRequired"`
	MaxTimeoutSeconds jsontext.Value `json:"maxTimeoutSeconds"`
	Extra             jsontext.Value `json:"extra"`
}

// offer is one that the wallet can pay if its policy allows intent.
type offer struct {
	terms
	// encoding is the offer as the seller sent it.
	encoding  jsontext.Value
	network   string
	intent    api.Intent
	flowIndex int
}

// parseOffers returns the valid offers, cheapest first, or a *NoPayableOfferError. It does not call the cluster.
func parseOffers(adapter chainAdapter, purchase Purchase, required *paymentRequired) ([]*offer, error) {
	if err := required.validate(); err != nil {
		return nil, &NoPayableOfferError{Reasons: []string{err.Error()}}
	}
	var offers []*offer
	var reasons []string
	for _, encoding := range required.Accepts {
		if parsed, err := parseOffer(adapter, purchase, required.getVersion(), encoding); err == nil {
			offers = append(offers, parsed)
		} else if len(reasons) < maxOfferCount {
			reasons = append(reasons, fmt.Sprintf("%.*s", maxReasonLength, err.Error()))
		}
	}
	if len(offers) == 0 {
		return nil, &NoPayableOfferError{Reasons: reasons}
	}
	slices.SortStableFunc(offers, func(a, b *offer) int {
		return cmp.Or(cmp.Compare(a.intent.Amount, b.intent.Amount), cmp.Compare(a.flowIndex, b.flowIndex))
	})
	return offers, nil
}

func parseOffer(adapter chainAdapter, purchase Purchase, version int, encoding jsontext.Value) (*offer, error) {
	var r requirements
	if err := json.Unmarshal(encoding, &r, sellerJSON); err != nil {
		return nil, fmt.Errorf("the seller's offer is invalid: %w", err)
	}
	if kind := r.Extra.Kind(); r.Extra != nil && kind != '{' && kind != 'n' {
		return nil, errors.New("the seller's offer is invalid: extra is no object")
	}
	extra := parseObject(r.Extra)
	flow := extra.getText("paymentFlow", paymentFlows[0])
	network, price := adapter.network, r.Amount
	if version == 1 {
		network, price = adapter.networkV1, r.AmountV1
	}
	asset, _ := parseAddress(r.Asset)
	payee, payeeErr := parseAddress(r.PayTo)
	amount, flowIndex := api.Amount(parseInteger(price)), slices.Index(paymentFlows, flow)
	switch {
	case r.Scheme != schemeExact:
		return nil, fmt.Errorf("the seller's scheme is %q, expected %q", r.Scheme, schemeExact)
	case r.Network != network || asset != adapter.usdc:
		return nil, fmt.Errorf("the seller asks for asset %q on %q, expected USDC on %s", r.Asset, r.Network, network)
	case flowIndex < 0:
		return nil, fmt.Errorf("the seller's extra.paymentFlow is %q, expected one of %q", flow, paymentFlows)
	case amount == 0:
		return nil, fmt.Errorf("the seller's amount %s must be a positive decimal integer of micro-dollars", price)
	case payeeErr != nil || payee.Chain != asset.Chain:
		return nil, fmt.Errorf("the seller's payTo is %q, expected an address on %s", r.PayTo, asset.Chain)
	case amount > purchase.MaxAmount:
		return nil, fmt.Errorf("the seller's price %s exceeds the purchase's maximum of %s", amount, purchase.MaxAmount)
	}
	terms, err := adapter.parseTerms(&r, extra, version)
	if err = cmp.Or(checkSinglePayee(extra), err); err != nil {
		return nil, err
	}
	intent := api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount, Description: purchase.Description}
	return &offer{terms: terms, encoding: encoding, network: network, intent: intent, flowIndex: flowIndex}, intent.Validate()
}

// checkSinglePayee rejects splits, which need a transfer to each of several payees.
func checkSinglePayee(extra jsonObject) error {
	var splits []jsontext.Value
	if extra.hasValue("splits") && (json.Unmarshal(extra["splits"], &splits, sellerJSON) != nil || len(splits) > 0) {
		return errors.New("the seller asks for extra.splits, and a payment has one payee")
	}
	return nil
}

// parseAddress ignores the EIP-55 checksum, as x402 clients and facilitators do.
func parseAddress(text string) (api.Address, error) {
	if strings.HasPrefix(text, "0x") {
		text = strings.ToLower(text)
	}
	return api.ParseAddress(text)
}

// selectOffer returns the offer that the stored payment is for or, without such a payment, the first that the policy
// allows. If there is none, it returns the first, so that the cluster's answer gives the reason.
func selectOffer(ctx context.Context, wallet *client.Wallet, requestID string, offers []*offer) (*offer, error) {
	if len(offers) == 1 {
		return offers[0], nil
	}
	stored, err := wallet.GetPayment(ctx, requestID, 0)
	if err == nil {
		return cmp.Or(findStoredOffer(offers, stored), offers[0]), nil
	} else if !hasType[*api.Problem](err) {
		return nil, err
	}
	allowed, err := findAllowedOffer(ctx, wallet, offers)
	return cmp.Or(allowed, offers[0]), err
}

// findAllowedOffer returns the first offer that the policy allows, or nil.
func findAllowedOffer(ctx context.Context, wallet *client.Wallet, offers []*offer) (*offer, error) {
	for _, offer := range offers[:min(len(offers), maxOfferCount)] {
		result, err := wallet.CheckPayment(ctx, api.CheckRequest{Intent: offer.intent})
		if err == nil && result.Allowed {
			return offer, nil
		} else if err != nil && !hasType[*api.Problem](err) {
			return nil, err
		}
	}
	return nil, nil
}

// findStoredOffer returns an offer with the intent of stored, if possible one whose terms stored meets, or nil.
func findStoredOffer(offers []*offer, stored *api.Payment) (match *offer) {
	for _, offer := range offers {
		if offer.intent != stored.Intent {
			continue
		}
		if stored.Status != api.StatusSigned {
			return offer
		}
		if _, err := offer.encodePayload(stored); err == nil {
			return offer
		}
		match = cmp.Or(match, offer)
	}
	return match
}

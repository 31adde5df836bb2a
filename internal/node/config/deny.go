package config

import (
	"fmt"
	"strings"

	"github.com/cuvane/cuvane/api"
)

// Deny lists the payments that this node refuses to sign, whatever their policy allows.
type Deny struct {
	// Payees are addresses on any chain.
	Payees     []string `toml:"payees,omitempty"`
	Businesses []string `toml:"businesses,omitempty"`
	// Wallets have the form "business/wallet".
	Wallets []string `toml:"wallets,omitempty"`
	// AmountAbove is a dollar amount, or nil for no limit.
	AmountAbove *string `toml:"amount_above,omitempty"`
}

// DenyRules is the parsed form of Deny. It is safe for concurrent use.
type DenyRules struct {
	payees     map[api.Address]bool
	businesses map[string]bool
	wallets    map[walletName]bool
	// amountAbove is nil for no limit.
	amountAbove *api.Amount
}

type walletName struct{ business, wallet string }

// Compile parses the rules. A value that could never match a payment is an error.
func (d Deny) Compile() (*DenyRules, error) {
	rules := &DenyRules{
		payees:     make(map[api.Address]bool),
		businesses: make(map[string]bool),
		wallets:    make(map[walletName]bool),
	}
	for i, text := range d.Payees {
		payee, err := api.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("deny.payees[%d]: %w", i, err)
		}
		rules.payees[payee] = true
	}
	for i, business := range d.Businesses {
		if err := api.CheckID("business", business); err != nil {
			return nil, fmt.Errorf("deny.businesses[%d]: %w", i, err)
		}
		rules.businesses[business] = true
	}
	for i, text := range d.Wallets {
		business, wallet, _ := strings.Cut(text, "/")
		if api.CheckID("business", business) != nil || api.CheckID("wallet", wallet) != nil {
			return nil, fmt.Errorf("deny.wallets[%d] = %.300q: expected a business ID, a slash and a wallet ID", i, text)
		}
		rules.wallets[walletName{business, wallet}] = true
	}
	if d.AmountAbove != nil {
		limit, err := api.ParseAmount(*d.AmountAbove)
		if err != nil {
			return nil, fmt.Errorf("deny.amount_above: %w", err)
		}
		rules.amountAbove = &limit
	}
	return rules, nil
}

// FindMatch returns the configuration key of the first rule that denies a payment, or "" if none does.
func (r *DenyRules) FindMatch(business, wallet string, intent *api.Intent) string {
	switch {
	case r.payees[intent.Payee]:
		return "deny.payees"
	case r.businesses[business]:
		return "deny.businesses"
	case r.wallets[walletName{business, wallet}]:
		return "deny.wallets"
	// Only USDC has a known value in dollars, so any quantity of another asset may exceed the limit.
	case r.amountAbove != nil && (intent.Asset != api.AssetUSDC || intent.Amount > *r.amountAbove):
		return "deny.amount_above"
	}
	return ""
}

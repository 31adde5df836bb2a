package client

import (
	"net/http"
	"net/url"

	"github.com/cuvane/cuvane/api"
)

// WalletPolicyItem is a wallet's ID with its current policy.
type WalletPolicyItem struct {
	ID     string           `json:"id"`
	Policy api.WalletPolicy `json:"policy"`
}

// ListWalletPolicies lists the policies of the wallets whose IDs start with prefix, by ID. Unlike
// [Client.ListWallets], it includes the wallets whose keys are still being generated, so it finds every
// wallet for [Client.RotateAgent].
func (c *Client) ListWalletPolicies(business, prefix string) *List[WalletPolicyItem] {
	request := c.newCall(http.MethodGet, businessPath+"/wallets", business)
	return &List[WalletPolicyItem]{client: c, request: request, query: url.Values{"prefix": {prefix}, "include": {"generating"}}}
}

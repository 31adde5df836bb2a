package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	businessPath = "{business}"
	walletPath   = businessPath + "/wallets/{wallet}"
	paymentPath  = walletPath + "/payments/{request_id}"
	// keyGenerationTime is how long a healthy node may take to create wallets.
	keyGenerationTime = 10 * time.Second
)

// PutBusiness creates a business, with version 1 and a platform key, or replaces its policy.
// A nil error acknowledges the change: no later payment is signed under an older version.
func (c *Client) PutBusiness(ctx context.Context, business string, policy api.BusinessPolicy) (*api.BusinessPolicy, error) {
	request := c.newCall(http.MethodPut, businessPath, business).withPolicy(policy, c.baseHash)
	return fetch[api.BusinessPolicy](ctx, c, request, nil)
}

// withPolicy sets the body, and states which of a policy's keys this client knows.
func (request *call) withPolicy(policy any, baseHash api.Hash) *call {
	request.target += fmt.Sprintf("?%s=%d", api.PolicySchemaParameter, api.PolicySchemaVersion)
	if baseHash != (api.Hash{}) {
		request.target += fmt.Sprintf("&%s=%s", api.BaseHashParameter, baseHash)
	}
	return request.withBody(policy, api.MaxBodySize)
}

// WithBaseHash returns a client whose policy edits have hash as their [api.BaseHashParameter].
func (c *Client) WithBaseHash(hash api.Hash) *Client {
	copied := *c
	copied.baseHash = hash
	return &copied
}

// GetBusiness returns a business's policy.
func (c *Client) GetBusiness(ctx context.Context, business string) (*api.BusinessPolicy, error) {
	return fetch[api.BusinessPolicy](ctx, c, c.newCall(http.MethodGet, businessPath, business), nil)
}

// WithFreezeCallKey returns a client whose freezes have the public key of key as their [api.CallIDParameter], so that all its
// freezes of one target take effect once. key must be new and secret: it renews the assertion of a passkey's freeze.
func (c *Client) WithFreezeCallKey(key PrivateKey) *Client {
	copied := *c
	copied.freezeCallKey = key
	return &copied
}

// newFreeze returns a call that can be signed again, and so outlasts an outage as a payment does. A passkey's freeze is one
// only under WithFreezeCallKey, because its assertion must cover the call ID.
func (c *Client) newFreeze(pattern string, ids ...string) *call {
	request := c.newCall(http.MethodPost, pattern+"/freeze", ids...)
	if request.callKey = c.freezeCallKey; request.callKey == nil && !c.isPasskey {
		request.callKey = GenerateKey()
	}
	if request.callKey != nil {
		request.target += "?" + api.CallIDParameter + "=" + request.callKey.Public().String()
	}
	return request
}

// FreezeBusiness stops all of a business's payments. One admin or a platform key suffices; lifting
// the freeze is a PutBusiness by the admin quorum, with the FreezeID of the policy that they read.
// A platform key gets only Version and Frozen.
func (c *Client) FreezeBusiness(ctx context.Context, business string) (*api.BusinessPolicy, error) {
	return fetch[api.BusinessPolicy](ctx, c, c.newFreeze(businessPath, business), nil)
}

// GetBusinessBudget returns today's use of the business's daily cap.
func (c *Client) GetBusinessBudget(ctx context.Context, business string) (*api.Budget, error) {
	return fetch[api.Budget](ctx, c, c.newCall(http.MethodGet, businessPath+"/budget", business), nil)
}

func (c *Client) sendCreation(ctx context.Context, business string, wallets []api.NewWallet) ([]api.Wallet, error) {
	request := c.newCall(http.MethodPost, businessPath+"/wallets", business).
		withBody(api.CreateWalletsRequest{Wallets: wallets}, api.MaxBodySize)
	request.hold = keyGenerationTime
	created, err := fetch(ctx, c, request, func(created *api.CreateWalletsResponse) error {
		if len(created.Wallets) != len(wallets) {
			return fmt.Errorf("the answer has %d wallets, expected %d", len(created.Wallets), len(wallets))
		}
		for i, wallet := range created.Wallets {
			if wallet.ID != wallets[i].ID || wallet.Chain != wallets[i].Chain {
				return fmt.Errorf("wallets[%d] is %q on %s, expected %q on %s", i, wallet.ID, wallet.Chain, wallets[i].ID, wallets[i].Chain)
			}
		}
		return c.confirmAddresses(business, created.Wallets...)
	})
	if err != nil {
		return nil, err
	}
	return created.Wallets, nil
}

// GetWallet returns a wallet with its policy, its budget and its confirmed address. Without MinFundingConfirmations,
// the address is [api.WithheldAddress].
func (c *Client) GetWallet(ctx context.Context, business, wallet string) (*api.Wallet, error) {
	return fetch(ctx, c, c.newCall(http.MethodGet, walletPath, business, wallet), func(actual *api.Wallet) error {
		if actual.ID != wallet {
			return fmt.Errorf("the answer is wallet %q, expected %q", actual.ID, wallet)
		}
		wallets := []api.Wallet{*actual}
		err := c.confirmReadAddresses(business, wallets...)
		*actual = wallets[0]
		return err
	})
}

// PutWalletPolicy replaces a wallet's policy. policy.Version must be the current version plus one.
// A nil error acknowledges the change: no later payment is signed under an older version.
func (c *Client) PutWalletPolicy(ctx context.Context, business, wallet string, policy api.WalletPolicy) (*api.WalletPolicy, error) {
	request := c.newCall(http.MethodPut, walletPath+"/policy", business, wallet).withPolicy(policy, c.baseHash)
	return fetch[api.WalletPolicy](ctx, c, request, nil)
}

// FreezeWallet stops a wallet's payments. One admin suffices; lifting the freeze is a
// PutWalletPolicy by the admin quorum, with the FreezeID of the policy that they read.
func (c *Client) FreezeWallet(ctx context.Context, business, wallet string) (*api.WalletPolicy, error) {
	return fetch[api.WalletPolicy](ctx, c, c.newFreeze(walletPath, business, wallet), nil)
}

// CloseWallet ends a wallet's payments and edits permanently, and returns its last policy. It moves no
// money, and withdrawals remain possible.
func (c *Client) CloseWallet(ctx context.Context, business, wallet string) (*api.WalletPolicy, error) {
	return fetch[api.WalletPolicy](ctx, c, c.newCall(http.MethodPost, walletPath+"/close", business, wallet), nil)
}

// RotateAgent replaces or removes an agent's key in up to api.MaxWalletsPerRequest wallets, as one change.
// A nil error acknowledges that none of them signs a later payment for the old key.
func (c *Client) RotateAgent(ctx context.Context, business string, rotation api.AgentRotation) error {
	request := c.newCall(http.MethodPost, businessPath+"/agent-rotations", business).withBody(rotation, api.MaxBodySize)
	_, err := fetch[api.AgentRotation](ctx, c, request, nil)
	return err
}

// SendWalletBatch closes many wallets, or authorizes a withdrawal from each, as one change. [Wallet.SignWithdrawal] then has each
// withdrawal signed.
func (c *Client) SendWalletBatch(ctx context.Context, business string, batch api.WalletBatch) error {
	request := c.newCall(http.MethodPost, businessPath+"/wallet-batches", business).withBody(batch, api.MaxBodySize)
	_, err := fetch[api.WalletBatch](ctx, c, request, nil)
	return err
}

// confirmAddresses checks that three operators signed each wallet's address, so that no two of them
// can have a business fund an address of their own. It sets each wallet's UnconfirmedOperators from the
// verified proof, so that a node cannot hide a missing confirmation.
func (c *Client) confirmAddresses(business string, wallets ...api.Wallet) error {
	signers := make(map[api.Hash]cluster.OperatorSet) // Wallets that were created together share a root.
	manifests := c.manifests.chain.Load()
	for i := range wallets {
		wallet := &wallets[i]
		if err := manifests.CheckNewestEpoch(wallet.Proof.Epoch); err != nil {
			return fmt.Errorf("address_proof of wallet %q: %w", wallet.ID, err)
		}
		if wallet.Chain != wallet.Address.Chain {
			return fmt.Errorf("address %s of wallet %q is not on chain %s", wallet.Address, wallet.ID, wallet.Chain)
		}
		root := wallet.Proof.ComputeRoot(api.HashWalletLeaf(business, wallet.ID, wallet.Address))
		if signers[root] == 0 {
			signers[root] = manifests.GetNewest().FindSigners(api.AppendWalletsStatement(nil, c.clusterID, root), wallet.Proof.Signatures)
		}
		if count := signers[root].Len(); count < cluster.Threshold {
			return fmt.Errorf("address %s of wallet %q has valid signatures of %d operators, expected %d",
				wallet.Address, wallet.ID, count, cluster.Threshold)
		}
		holders := signers[root]
		if wallet.Proof.Holders != nil {
			holders = cluster.SelectOperators(wallet.Proof.Holders)
		}
		wallet.UnconfirmedOperators = holders.ListMissingNumbers()
	}
	return nil
}

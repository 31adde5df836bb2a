package chainapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Client calls a mock chain over HTTP. It is safe for concurrent use.
type Client struct {
	url  string
	http *http.Client
}

// NewClient returns a Client of the mock chain at url, such as "http://127.0.0.1:7399".
func NewClient(url string) *Client {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}
	return &Client{strings.TrimSuffix(url, "/"), &http.Client{Transport: transport, Timeout: 30 * time.Second}}
}

// Fund adds amount to the owner's balance.
func (c *Client) Fund(ctx context.Context, owner api.Address, amount api.Amount) error {
	return c.call(ctx, "/v1/fund", Funding{owner, amount}, &BalanceResponse{})
}

// GetBalance returns the owner's balance.
func (c *Client) GetBalance(ctx context.Context, owner api.Address) (api.Amount, error) {
	var response BalanceResponse
	err := c.call(ctx, "/v1/balances/"+owner.String(), nil, &response)
	return response.Balance, err
}

// GetBlockhash returns a new Solana blockhash.
func (c *Client) GetBlockhash(ctx context.Context) ([32]byte, error) {
	var response BlockhashResponse
	err := c.call(ctx, "/v1/blockhash", nil, &response)
	return response.Blockhash, err
}

// Submit returns the receipt for submission. A rejection or a violation is a status, not an error.
func (c *Client) Submit(ctx context.Context, submission SignedTransaction) (Receipt, error) {
	var receipt Receipt
	err := c.call(ctx, "/v1/transactions", submission, &receipt)
	return receipt, err
}

// ListViolations returns the violations since the mock chain started.
func (c *Client) ListViolations(ctx context.Context) (Violations, error) {
	var violations Violations
	err := c.call(ctx, "/v1/violations", nil, &violations)
	return violations, err
}

// call sends a POST with body, or a GET if body is nil.
func (c *Client) call(ctx context.Context, path string, body, result any) error {
	method, encoded := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, encoded)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		var failure ErrorResponse
		_ = json.NewDecoder(response.Body).Decode(&failure) // the status is enough without a detail
		return fmt.Errorf("verifier answered %s %s with %s: %s", method, path, response.Status, failure.Detail)
	}
	return json.NewDecoder(response.Body).Decode(result)
}

// HasPath reports whether the mock chain's server has anything at path.
func (c *Client) HasPath(ctx context.Context, path string) (bool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, c.url+path, nil)
	if err != nil {
		return false, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return false, fmt.Errorf("verifier: %w", err)
	}
	return response.StatusCode != http.StatusNotFound, response.Body.Close()
}

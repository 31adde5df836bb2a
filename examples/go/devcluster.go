package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// devChain is the URL of a development cluster's verifier. In production, a Solana RPC server replaces it, and
// submitPayment calls sendTransaction.
type devChain string

// loadDevCluster reads dev.json. In production, the operators publish the URLs and the cluster ID.
func loadDevCluster(path string) (config client.Config, chain devChain, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return config, "", err
	}
	var description struct {
		ClusterID   api.Hash   `json:"cluster_id"`
		CAFile      string     `json:"ca_file"`
		VerifierURL devChain   `json:"verifier_url"`
		Nodes       []api.Node `json:"nodes"`
	}
	if err := json.Unmarshal(data, &description); err != nil {
		return config, "", fmt.Errorf("%s: %w", path, err)
	}
	config.ClusterID = description.ClusterID
	for _, node := range description.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	config.RootCAs, err = client.LoadRootCAs(description.CAFile)
	return config, description.VerifierURL, err
}

// submitPayment returns "executed", or "duplicate" if an earlier run submitted the payment.
func (c devChain) submitPayment(ctx context.Context, payment *api.Payment) (string, error) {
	body, err := json.Marshal(map[string][]byte{"message": payment.Transaction, "signature": payment.Signature})
	if err != nil {
		return "", err
	}
	var receipt struct{ Status, Detail string }
	if err := c.sendRequest(ctx, http.MethodPost, "/v1/transactions", body, &receipt); err != nil {
		return "", err
	}
	if receipt.Status != "executed" && receipt.Status != "duplicate" {
		return "", fmt.Errorf("the verifier answered %s: %s", receipt.Status, receipt.Detail)
	}
	return receipt.Status, nil
}

func (c devChain) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, string(c)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the verifier answered %s %s with %s", method, path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(result)
}

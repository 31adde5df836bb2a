// Package demo runs the main job end to end on a temporary five-process cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const (
	businessID = "acme"
	walletID   = "purchasing-agent"
	// shardCount is small so that the demo also starts quickly on a laptop.
	shardCount = 8
)

// demo is the state that the steps share.
type demo struct {
	binary, directory string

	cluster  *devcluster.Cluster
	verifier *chainapi.Client
	builder  client.SolanaTransfer

	admin, approver, agent *client.Client
	wallet                 *client.Wallet
	policy                 api.WalletPolicy
	supplier, newSupplier  api.Address
	// first is the first payment, which a later step sends again.
	first        api.PaymentRequest
	firstPayment *api.Payment
}

// Run starts a cluster with the cuvane executable at binary, and prints what each step showed. It
// returns an error unless every step held, and leaves no process or file behind.
func Run(ctx context.Context, binary string, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "cuvane-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	d := &demo{binary: binary, directory: directory}
	if d.cluster, err = devcluster.Start(ctx, devcluster.Options{Directory: directory, Binary: binary, ShardCount: shardCount}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	fmt.Fprintf(output, "Started five operators' nodes and the verifier, a stand-in blockchain. Cluster %.16s…\n", d.cluster.Description().ClusterID)

	steps := []struct {
		title string
		run   func(context.Context) (string, error)
	}{
		{"Create a wallet", d.createWallet},
		{"Pay an allowed payee", d.payAllowedPayee},
		{"Forge the payee", d.forgePayee},
		{"Ask a person", d.approvePayment},
		{"Race for the last cent", d.raceForLastCent},
		{"Edit the policy", d.editPolicy},
		{"Kill two nodes and retry", d.retryAfterKill},
		{"Replace an operator", d.replaceOperator},
	}
	for i, step := range steps {
		result, err := step.run(ctx)
		if err != nil {
			return fmt.Errorf("step %d (%s): %w", i+1, step.title, err)
		}
		fmt.Fprintf(output, "\n%d. %s\n   %s\n", i+1, step.title, result)
	}
	violations, err := d.verifier.ListViolations(ctx)
	if err != nil || violations.Count > 0 {
		return errors.Join(err, fmt.Errorf("the verifier reports violations: %+v", violations))
	}
	fmt.Fprintln(output, "\nEvery step held. The verifier saw no bad signature and no second signature.")
	return nil
}

// connect returns a client with the platform's key.
func (d *demo) connect(ctx context.Context) (*client.Client, error) {
	description := d.cluster.Description()
	d.verifier = chainapi.NewClient(description.VerifierURL)
	d.builder = client.SolanaTransfer{GetBlockhash: d.verifier.GetBlockhash}
	rootCAs, err := client.LoadRootCAs(description.CAFile)
	if err != nil {
		return nil, err
	}
	key, err := client.LoadKey(description.PlatformKeyFile)
	if err != nil {
		return nil, err
	}
	config := client.Config{ClusterID: description.ClusterID, RootCAs: rootCAs, Key: key}
	for _, node := range description.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	return client.Connect(ctx, config)
}

func newIntent(payee api.Address, amount api.Amount) api.Intent {
	return api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount}
}

// pay gets a payment signed and has the mock chain execute it.
func (d *demo) pay(ctx context.Context, requestID string, intent api.Intent) (*api.Payment, error) {
	payment, err := d.wallet.Pay(ctx, requestID, intent, d.builder)
	if err != nil {
		return nil, err
	}
	return payment, d.submit(ctx, payment.Transaction, payment.Signature, chainapi.StatusExecuted)
}

func (d *demo) submit(ctx context.Context, transaction, signature []byte, expected chainapi.Status) error {
	receipt, err := d.verifier.Submit(ctx, chainapi.SignedTransaction{Message: transaction, Signature: signature})
	if err == nil && receipt.Status != expected {
		return fmt.Errorf("the verifier answered %s (%s), expected %s", receipt.Status, receipt.Detail, expected)
	}
	return err
}

// expectRefusal returns the reason in err, which must be a refusal with the expected code.
func expectRefusal(err error, expected api.ReasonCode) (*api.Reason, error) {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok && refusal.Payment.Reason.Code == expected {
		return refusal.Payment.Reason, nil
	}
	return nil, errors.Join(fmt.Errorf("expected a refusal with code %s", expected), err)
}

// Command go is a purchasing agent for a development cluster. docs/agents.md says how to run it.
//
// It makes three purchases: one is signed at once, one waits for a person, and one is refused.
// Running it again pays nothing twice.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

type options struct {
	devFile, keyFile, business, wallet string
	payee                              api.Address
}

// A purchase's ID comes from the agent's own records, so it is the same after a crash.
type purchase struct {
	id, description string
	amount          api.Amount
}

var purchases = []purchase{
	{"po-1001", "Search API credits", 12 * api.Dollar},
	{"po-1002", "8 GPUs for one day", 300 * api.Dollar},
	{"po-1003", "A year of GPUs", 9000 * api.Dollar},
}

func main() {
	var o options
	flag.StringVar(&o.devFile, "dev", "dev/dev.json", "the `file` that cuvane dev wrote")
	flag.StringVar(&o.keyFile, "key", "agent.pem", "the agent's key `file`")
	flag.StringVar(&o.business, "business", "acme", "the business's `ID`")
	flag.StringVar(&o.wallet, "wallet", "purchasing", "the wallet's `ID`")
	flag.Func("payee", "the supplier's `address` (required)", func(text string) error { return o.payee.UnmarshalText([]byte(text)) })
	flag.Parse()
	if o.payee == (api.Address{}) {
		log.Fatal("-payee is required")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := runAgent(ctx, o, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

type agent struct {
	wallet *client.Wallet
	chain  devChain
	payee  api.Address
	output io.Writer
}

func runAgent(ctx context.Context, o options, output io.Writer) error {
	config, chain, err := loadDevCluster(o.devFile)
	if err != nil {
		return err
	}
	if config.Key, err = client.LoadKey(o.keyFile); err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	a := agent{chain: chain, payee: o.payee, output: output}
	if a.wallet, err = connection.OpenWallet(ctx, o.business, o.wallet); err != nil {
		return err
	}
	for _, p := range purchases {
		if err := a.makePurchase(ctx, p); err != nil {
			return fmt.Errorf("purchase %s: %w", p.id, err)
		}
	}
	return nil
}

func (a *agent) makePurchase(ctx context.Context, p purchase) error {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: a.payee, Amount: p.amount, Description: p.description}
	builder := client.SolanaTransfer{RPCURL: string(a.chain) + "/solana"}

	payment, err := a.wallet.StartPayment(ctx, p.id, intent, builder)
	if err == nil && payment.Status != api.StatusSigned {
		fmt.Fprintf(a.output, "%s: waiting for a person: cuvane approve %s %[1]s\n", p.id, payment.Wallet)
		// ResumePayment waits for the decision, and then has a transaction with a fresh blockhash signed.
		payment, err = a.wallet.ResumePayment(ctx, p.id, intent, builder)
	}
	if refusal, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		// A refusal is final, and no signature exists.
		fmt.Fprintf(a.output, "%s: refused: %s: %s\n", p.id, refusal.Code, refusal.Message)
		return nil
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		// The payment may be signed. A new ID could pay twice, and the same ID cannot.
		return fmt.Errorf("%w; run the agent again", err)
	}
	if err != nil {
		return err
	}

	// Cuvane signs, and the agent submits. The chain executes one transaction at most once.
	status, err := a.chain.submitPayment(ctx, payment)
	if err != nil {
		return err
	}
	fmt.Fprintf(a.output, "%s: $%s signed by operators %v: %s\n", p.id, p.amount, payment.Signers, status)
	return nil
}

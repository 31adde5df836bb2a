package client_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func ExampleWallet_Pay() {
	var (
		wallet       *client.Wallet                          // from Client.OpenWallet
		getBlockhash func(context.Context) ([32]byte, error) // from a Solana RPC client
	)
	intent := api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 12*api.Dollar + api.Dollar/2}
	payment, err := wallet.Pay(context.Background(), "order-17", intent, client.SolanaTransfer{GetBlockhash: getBlockhash})

	var refusal *client.RefusedError
	switch {
	case err == nil:
		fmt.Printf("broadcast %x with signature %x\n", payment.Transaction, payment.Signature)
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("call Pay again with order-17")
	case errors.As(err, &refusal):
		fmt.Println("refused:", refusal.Code)
	default:
		fmt.Println(err)
	}
}

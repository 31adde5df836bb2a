package chainrpc

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// FetchBaseOptions returns wallet's next nonce, and a fee cap that leaves room for the gas price to double.
func (c *Client) FetchBaseOptions(ctx context.Context, wallet api.Address) (options client.BaseTransactionOptions, err error) {
	fetch := func(method string, parameters ...any) uint64 {
		var value hexutil.Uint64
		if err == nil {
			value, err = Call[hexutil.Uint64](ctx, c, method, parameters...)
		}
		return uint64(value)
	}
	options.Nonce = fetch("eth_getTransactionCount", wallet.String(), "pending")
	options.MaxFeePerGas, options.MaxPriorityFeePerGas = 2*fetch("eth_gasPrice"), fetch("eth_maxPriorityFeePerGas")
	return options, err
}

// ErrSimulationFailed matches the error of a message that the server ran and that did not succeed.
var ErrSimulationFailed = errors.New("its simulation failed")

// SimulateSolanaMessage returns an error if a message with one signer would fail now.
func (c *Client) SimulateSolanaMessage(ctx context.Context, message []byte) error {
	type simulation struct {
		Err  any
		Logs []string
	}
	result, err := Call[struct{ Value simulation }](ctx, c, "simulateTransaction",
		encodeSolanaTransaction(message, make([]byte, ed25519.SignatureSize)), map[string]any{"encoding": "base64", "commitment": "confirmed"})
	if err == nil && result.Value.Err != nil {
		return fmt.Errorf("%w with %.200s and the log %.1000s", ErrSimulationFailed, fmt.Sprint(result.Value.Err), fmt.Sprint(result.Value.Logs))
	}
	return err
}

// SendPayment broadcasts a signed transaction whose fee the wallet pays. It does not wait for a block.
func (c *Client) SendPayment(ctx context.Context, payment *api.Payment) error {
	if payment.Intent.Payee.Chain == api.ChainSolana {
		_, err := Call[string](ctx, c, "sendTransaction",
			encodeSolanaTransaction(payment.Transaction, payment.Signature), map[string]any{"encoding": "base64", "preflightCommitment": "confirmed"})
		return err
	}
	signed, err := client.EncodeBaseTransaction(payment)
	if err == nil {
		_, err = Call[string](ctx, c, "eth_sendRawTransaction", hexutil.Bytes(signed))
	}
	return err
}

func encodeSolanaTransaction(message, signature []byte) string {
	const signatureCount = 1
	return base64.StdEncoding.EncodeToString(slices.Concat([]byte{signatureCount}, signature, message))
}

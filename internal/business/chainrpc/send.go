package chainrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/lib/slottime"
)

// ErrCannotExecute matches the error of a transaction that, by the server's answers, would not execute now.
var ErrCannotExecute = errors.New("the transaction cannot execute now")

// SimulateSolanaMessage returns an error if a message with one signer would fail now.
func (c *Client) SimulateSolanaMessage(ctx context.Context, message []byte) error {
	type simulation struct {
		Err  any
		Logs []string
	}
	encoded, err := encodeSolanaTransaction(message, make([]byte, solana.SignatureLength))
	if err != nil {
		return err
	}
	result, err := Call[struct{ Value simulation }](ctx, c, "simulateTransaction", encoded, map[string]any{"encoding": "base64", "commitment": "confirmed"})
	if err == nil && result.Value.Err != nil {
		return fmt.Errorf("%w: its simulation failed with %.200s and the log %.1000s", ErrCannotExecute, fmt.Sprint(result.Value.Err), fmt.Sprint(result.Value.Logs))
	}
	return err
}

// SendPayment broadcasts a signed transaction whose fee the wallet pays. It does not wait for a block.
// Servers reject a transaction that they already have, which is an error only if it has failed.
func (c *Client) SendPayment(ctx context.Context, payment *api.Payment) error {
	if payment.Intent.Payee.Chain == api.ChainSolana {
		return c.sendSolanaPayment(ctx, payment)
	}
	return c.sendBasePayment(ctx, payment)
}

// MeasureSlotDuration is [slottime.MeasureDuration] for this server.
func (c *Client) MeasureSlotDuration(ctx context.Context) time.Duration {
	return slottime.MeasureDuration(ctx, c.serverURL, func(ctx context.Context) ([]slottime.Sample, error) {
		return Call[[]slottime.Sample](ctx, c, slottime.Method, 1)
	})
}

// FetchBlockhash returns the blockhash of the latest confirmed Solana block.
func (c *Client) FetchBlockhash(ctx context.Context) ([32]byte, error) {
	blockhash, _, err := c.FetchBlockhashWithSlot(ctx)
	return blockhash, err
}

// FetchBlockhashWithSlot returns an error if the server says that it is behind, because its blockhash may have expired.
func (c *Client) FetchBlockhashWithSlot(ctx context.Context) (_ [32]byte, slot uint64, _ error) {
	if _, err := Call[string](ctx, c, "getHealth"); errors.Is(err, ErrServerFault) { // Some providers lack the method.
		return [32]byte{}, 0, err
	}
	result, err := Call[struct {
		Context struct{ Slot uint64 }
		Value   struct{ Blockhash solana.Hash }
	}](ctx, c, "getLatestBlockhash", map[string]any{"commitment": "confirmed"})
	if err == nil && result.Value.Blockhash.IsZero() {
		err = errors.New("the result of getLatestBlockhash has no blockhash")
	}
	return result.Value.Blockhash, result.Context.Slot, err
}

// SendSolanaTransaction broadcasts message unless the server's simulation fails.
func (c *Client) SendSolanaTransaction(ctx context.Context, message []byte, signatures ...[]byte) error {
	encoded, err := encodeSolanaTransaction(message, signatures...)
	if err == nil {
		_, err = Call[string](ctx, c, "sendTransaction", encoded, map[string]any{"encoding": "base64", "preflightCommitment": "confirmed"})
	}
	return err
}

func (c *Client) sendSolanaPayment(ctx context.Context, payment *api.Payment) error {
	signature := solana.SignatureFromBytes(payment.Signature)
	err := c.SendSolanaTransaction(ctx, payment.Transaction, payment.Signature)
	if !errors.Is(err, ErrNoResult) {
		return err
	}
	switch status, statusError := c.FetchSignatureStatus(ctx, signature.String(), 0); {
	case statusError != nil || status == nil:
		return err
	case status.Err != nil:
		return fmt.Errorf("transaction %s failed on the chain with %.200s", signature, fmt.Sprint(status.Err))
	}
	return nil
}

func (c *Client) sendBasePayment(ctx context.Context, payment *api.Payment) error {
	signed, err := client.EncodeBaseTransaction(payment)
	if err == nil {
		_, err = Call[string](ctx, c, "eth_sendRawTransaction", hexutil.Bytes(signed))
	}
	if !errors.Is(err, ErrNoResult) {
		return err
	}
	id := crypto.Keccak256Hash(signed).Hex()
	if isKnown, _ := c.HasBaseTransaction(ctx, id); !isKnown {
		return err
	}
	receipt, err := CallOptional[struct{ Status hexutil.Uint64 }](ctx, c, "eth_getTransactionReceipt", id)
	if receipt != nil && receipt.Status != 1 {
		return fmt.Errorf("transaction %s failed on the chain", id)
	}
	return err
}

// HasBaseTransaction reports whether the server has the transaction in a block or in its pool.
func (c *Client) HasBaseTransaction(ctx context.Context, transactionID string) (bool, error) {
	transaction, err := CallOptional[struct{}](ctx, c, "eth_getTransactionByHash", transactionID)
	return transaction != nil, err
}

func encodeSolanaTransaction(message []byte, signatures ...[]byte) (string, error) {
	var transaction solana.Transaction
	for _, signature := range signatures {
		transaction.Signatures = append(transaction.Signatures, solana.SignatureFromBytes(signature))
	}
	if err := transaction.Message.UnmarshalWithDecoder(bin.NewBinDecoder(message)); err != nil {
		return "", err
	}
	if signerCount := transaction.Message.Header.NumRequiredSignatures; int(signerCount) != len(signatures) {
		return "", fmt.Errorf("the message has %d signers, expected %d", signerCount, len(signatures))
	}
	return transaction.ToBase64()
}

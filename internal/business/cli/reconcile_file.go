package cli

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// maxLostPaymentsFileSize allows for about a million payments.
const maxLostPaymentsFileSize = 256 << 20

// droppedPaymentLine is a line of an operator's dropped-payments file. That of an earlier release lacks the optional fields.
type droppedPaymentLine struct {
	Business  string `json:"business"`
	Wallet    string `json:"wallet"`
	RequestID string `json:"request_id"`
	Intent    struct {
		Asset       string      `json:"asset"`
		Payee       api.Address `json:"payee"`
		Amount      api.Amount  `json:"amount"`
		Description string      `json:"description,omitzero"`
	} `json:"intent"`
	Agent        api.Key   `json:"agent,omitzero"`
	SealedAt     time.Time `json:"sealed_at"`
	SealID       api.Hash  `json:"seal_id,omitzero"`
	PayloadHash  api.Hash  `json:"payload_hash,omitzero"`
	Fee          uint64    `json:"fee,omitzero"`
	IsWithdrawal bool      `json:"withdrawal,omitzero"`
}

// signersByPayload holds, by api.LostPayment.PayloadHash, the addresses that a line's transaction names as its signers.
type signersByPayload map[api.Hash][]api.Address

// readLostPayments returns the payments of business in the files at paths, and the number of lines of other businesses. It fills signers.
func readLostPayments(business string, paths []string, signers signersByPayload) (payments []api.LostPayment, otherCount int, _ error) {
	for _, path := range paths {
		text, err := policyfile.ReadTextWithLimit(path, maxLostPaymentsFileSize)
		if err != nil {
			return nil, 0, err
		}
		if len(bytes.TrimSpace(text)) == 0 { // A failed export must not read as a list without payments.
			return nil, 0, fmt.Errorf("%s is empty: leave it out if it stands for no payments", path)
		}
		parsed, skippedCount, err := parseLostPayments(business, text, signers)
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", path, err)
		}
		payments, otherCount = append(payments, parsed...), otherCount+skippedCount
	}
	return payments, otherCount, nil
}

// parseLostPayments reads a sequence of JSON objects, or of arrays of them.
func parseLostPayments(business string, text []byte, signers signersByPayload) (payments []api.LostPayment, otherCount int, _ error) {
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(text)); ; {
		if kind := tokens.PeekKind(); kind == '[' && tokens.StackDepth() == 0 || kind == ']' && tokens.StackDepth() == 1 {
			if _, err := tokens.ReadToken(); err == nil {
				continue
			}
		}
		start := len(text) - len(bytes.TrimLeft(text[tokens.InputOffset():], ", \t\r\n"))
		var payment *api.LostPayment
		object, err := tokens.ReadValue()
		if errors.Is(err, io.EOF) {
			return payments, otherCount, nil
		} else if err != nil {
			err = fmt.Errorf("expected a JSON object for each payment: %w", err)
		} else {
			payment, err = decodeLostPayment(business, object, signers)
		}
		switch {
		case err != nil:
			return nil, 0, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:start], []byte("\n")), err)
		case payment == nil:
			otherCount++
		default:
			payments = append(payments, *payment)
		}
	}
}

// decodeLostPayment returns nil for a droppedPaymentLine of another business.
func decodeLostPayment(business string, object []byte, signers signersByPayload) (*api.LostPayment, error) {
	var members map[string]jsontext.Value
	if json.Unmarshal(object, &members) != nil || members["intent"] == nil {
		return decodeAdminLine(object, members, signers)
	}
	var line droppedPaymentLine
	if err := api.Decode(object, &line); err != nil || line.Business != business {
		return nil, err
	}
	payment := &api.LostPayment{Wallet: line.Wallet, RequestID: line.RequestID, Payee: line.Intent.Payee, Agent: line.Agent, PayloadHash: line.PayloadHash, IsDropped: true}
	if !line.IsWithdrawal {
		payment.Amount, payment.Fee = line.Intent.Amount, line.Fee
	}
	if line.SealID != (api.Hash{}) {
		payment.TransactionID = line.SealID[:]
	}
	return payment, payment.Validate()
}

// decodeAdminLine reads an api.LostPayment, which may have a transaction in place of its payload_hash.
func decodeAdminLine(object []byte, members map[string]jsontext.Value, signers signersByPayload) (*api.LostPayment, error) {
	payment, encoded := new(api.LostPayment), members["transaction"]
	if encoded == nil {
		return payment, api.Decode(object, payment)
	}
	if delete(members, "transaction"); members["payload_hash"] != nil {
		return nil, errors.New("it has transaction and payload_hash: expected only one of them")
	}
	object, err := json.Marshal(members, json.Deterministic(true))
	if err := cmp.Or(err, api.Decode(object, payment)); err != nil {
		return nil, err
	}
	var transaction []byte
	if err = json.Unmarshal(encoded, &transaction); err == nil {
		payment.PayloadHash, err = hashPayload(payment.Payee.Chain, transaction)
	}
	if err != nil {
		return nil, fmt.Errorf("transaction: expected the unsigned bytes that the agent sent, in base64: %w", err)
	}
	signers[payment.PayloadHash] = listSigners(payment.Payee.Chain, transaction)
	return payment, checkPayeeAndAmount(payment, transaction)
}

// listSigners takes a transaction that hashPayload has accepted. An EIP-1559 transaction names no signer.
func listSigners(chainID api.Chain, transaction []byte) []api.Address {
	if chainID == api.ChainBase {
		return evm.ListSigners(transaction)
	}
	terms, _ := solana.DecodeTerms(transaction)
	return terms.Signers
}

// checkSigners returns an error if the transaction of payment is that of another wallet in walletIDs. A wallet that was created
// again has a new address, so an unknown signer proves nothing.
func checkSigners(payment *api.LostPayment, signers []api.Address, walletIDs map[api.Address]string) error {
	var otherID string
	for _, signer := range signers {
		if walletIDs[signer] == payment.Wallet {
			return nil
		}
		otherID = cmp.Or(walletIDs[signer], otherID)
	}
	if otherID == "" {
		return nil
	}
	return fmt.Errorf("the line of request ID %q has wallet %q, but its transaction is one of wallet %q", payment.RequestID, payment.Wallet, otherID)
}

// checkPayeeAndAmount compares a line with its transaction. It exempts the amount 0, which withdrawals and withdrawn lines have.
func checkPayeeAndAmount(payment *api.LostPayment, transaction []byte) error {
	if payment.Amount == 0 {
		return nil
	}
	decodeAmount := solana.DecodeAmount
	if payment.Payee.Chain == api.ChainBase {
		decodeAmount = evm.DecodeAmount
	}
	switch amount, err := decodeAmount(transaction, payment.Payee); {
	case err != nil:
		return fmt.Errorf("transaction: %w", err)
	case amount != payment.Amount:
		return fmt.Errorf("amount is %s, but transaction pays %s", payment.Amount, amount)
	}
	return nil
}

// hashPayload returns the api.LostPayment.PayloadHash of transaction.
func hashPayload(chainID api.Chain, transaction []byte) (api.Hash, error) {
	if chainID == api.ChainBase { // The transaction states its network, so the settings do not affect its payload.
		payload, err := evm.New(cluster.NewDefaultBaseSettings()).DerivePayload(transaction)
		return sha256.Sum256(payload), err
	}
	_, err := solana.DecodeTerms(transaction)
	return sha256.Sum256(transaction), err
}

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

// maxLostPaymentsFileSize allows for about 400,000 payments with their transactions.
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

// A sentLine is a line with a transaction. sender is zero if neither that nor the line names it.
type sentLine struct {
	line   *api.LostPayment
	sender api.Address
}

// readLostPayments returns the payments of business in the files at paths, and the number of lines of other businesses. It appends to senders.
func readLostPayments(business string, paths []string, senders *[]sentLine) (payments []api.LostPayment, otherCount int, _ error) {
	for _, path := range paths {
		text, err := policyfile.ReadTextWithLimit(path, maxLostPaymentsFileSize)
		if err != nil {
			return nil, 0, err
		}
		if len(bytes.TrimSpace(text)) == 0 { // A failed export must not read as a list without payments.
			return nil, 0, fmt.Errorf("%s is empty: leave it out if it stands for no payments", path)
		}
		parsed, skippedCount, err := parseLostPayments(business, text, senders)
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", path, err)
		}
		payments, otherCount = append(payments, parsed...), otherCount+skippedCount
	}
	return payments, otherCount, nil
}

// parseLostPayments reads a sequence of JSON objects, or of arrays of them.
func parseLostPayments(business string, text []byte, senders *[]sentLine) (payments []api.LostPayment, otherCount int, _ error) {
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
			payment, err = decodeLostPayment(business, object, senders)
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
func decodeLostPayment(business string, object []byte, senders *[]sentLine) (*api.LostPayment, error) {
	var members map[string]jsontext.Value
	if json.Unmarshal(object, &members) != nil || members["intent"] == nil {
		return decodeAdminLine(object, members, senders)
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

// decodeAdminLine reads an api.LostPayment, which may have a transaction in place of its payload_hash, and then a sender.
func decodeAdminLine(object []byte, members map[string]jsontext.Value, senders *[]sentLine) (*api.LostPayment, error) {
	payment, encoded, encodedSender := new(api.LostPayment), members["transaction"], members["sender"]
	switch {
	case members["offsets"] != nil:
		return nil, errors.New("it has offsets, which this command computes: expected none")
	case encoded == nil && encodedSender != nil:
		return nil, errors.New("it has sender: expected that only beside transaction")
	case encoded == nil:
		return payment, api.Decode(object, payment)
	case members["payload_hash"] != nil:
		return nil, errors.New("it has transaction and payload_hash: expected only one of them")
	}
	delete(members, "transaction")
	delete(members, "sender")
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
	sender, statedSender := findSender(payment, transaction), api.Address{}
	if encodedSender != nil {
		if err := json.Unmarshal(encodedSender, &statedSender); err != nil {
			return nil, fmt.Errorf("sender: %w", err)
		}
		if sender = cmp.Or(sender, statedSender); sender != statedSender {
			return nil, fmt.Errorf("sender is %s, but transaction is from %s", statedSender, sender)
		}
	}
	*senders = append(*senders, sentLine{payment, sender})
	return payment, checkPayeeAndAmount(payment, transaction)
}

// findSender takes a transaction that hashPayload has accepted. For an EIP-1559 transaction, only the wallet's signature shows it.
func findSender(payment *api.LostPayment, transaction []byte) api.Address {
	if payment.Payee.Chain == api.ChainSolana {
		return solana.DecodeSender(transaction)
	}
	if signers := evm.ListSigners(transaction); len(signers) > 0 {
		return signers[0]
	}
	signer, _ := evm.RecoverSigner(transaction, payment.TransactionID)
	return signer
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

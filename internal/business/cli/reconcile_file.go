package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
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
	SealedAt     time.Time `json:"sealed_at"`
	SealID       api.Hash  `json:"seal_id,omitzero"`
	Fee          uint64    `json:"fee,omitzero"`
	IsWithdrawal bool      `json:"withdrawal,omitzero"`
}

// readLostPayments returns the payments of business in the files at paths, and the number of lines of other businesses.
func readLostPayments(business string, paths []string) (payments []api.LostPayment, otherCount int, _ error) {
	for _, path := range paths {
		text, err := policyfile.ReadTextWithLimit(path, maxLostPaymentsFileSize)
		if err != nil {
			return nil, 0, err
		}
		if len(bytes.TrimSpace(text)) == 0 { // A failed export must not read as a list without payments.
			return nil, 0, fmt.Errorf("%s is empty: leave it out if it stands for no payments", path)
		}
		parsed, skippedCount, err := parseLostPayments(business, text)
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", path, err)
		}
		payments, otherCount = append(payments, parsed...), otherCount+skippedCount
	}
	return payments, otherCount, nil
}

// parseLostPayments reads a sequence of JSON objects, or of arrays of them.
func parseLostPayments(business string, text []byte) (payments []api.LostPayment, otherCount int, _ error) {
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
			payment, err = decodeLostPayment(business, object)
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
func decodeLostPayment(business string, object []byte) (*api.LostPayment, error) {
	var keys struct {
		Intent jsontext.Value `json:"intent"`
	}
	if json.Unmarshal(object, &keys) != nil || keys.Intent == nil {
		payment := new(api.LostPayment)
		return payment, api.Decode(object, payment)
	}
	var line droppedPaymentLine
	if err := api.Decode(object, &line); err != nil || line.Business != business {
		return nil, err
	}
	payment := &api.LostPayment{Wallet: line.Wallet, RequestID: line.RequestID, Payee: line.Intent.Payee}
	if !line.IsWithdrawal {
		payment.Amount, payment.Fee = line.Intent.Amount, line.Fee
	}
	if line.SealID != (api.Hash{}) {
		payment.TransactionID = line.SealID[:]
	}
	return payment, payment.Validate()
}

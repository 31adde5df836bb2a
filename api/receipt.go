package api

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// HeaderReceipt holds a [Receipt] as JSON. It is set on the 200 of every admin change, on every
// answer about one payment whose status is refused, and on the answer to a GET of one signed payment.
const HeaderReceipt = "Cuvane-Receipt"

// HeaderRequireReceipt with the value "true" makes any answer about one signed payment carry HeaderReceipt.
// The sender of a PUT needs it if another request ID could have had the same bytes signed.
const HeaderRequireReceipt = "Cuvane-Require-Receipt"

// ReceiptLevel says what the signers of a receipt had checked.
type ReceiptLevel string

const (
	// LevelApplied means that each signer found the verdict in its own ledger.
	LevelApplied ReceiptLevel = "applied"
	// LevelCleared means that each signer also compared its log with those of the other operators.
	LevelCleared ReceiptLevel = "cleared"
)

// GetQuorum returns the number of operators that must sign at this level, or zero for an unknown level.
func (l ReceiptLevel) GetQuorum() int {
	switch l {
	case LevelApplied:
		return 4
	case LevelCleared:
		return 3
	}
	return 0
}

// Receipt proves that a quorum of operators hold a verdict in their own ledgers. Each signed the root
// of a Merkle tree, one of whose leaves is that verdict.
type Receipt struct {
	// Epoch is that of all the signatures.
	Epoch KeyEpoch     `json:"epoch,omitzero"`
	Level ReceiptLevel `json:"level"`
	// Path lists the sibling hashes from the verdict's leaf to the root.
	Path       []Hash              `json:"path"`
	Signatures []OperatorSignature `json:"signatures"`
}

// HashRefusalLeaf returns the Merkle leaf of a refused payment, whose Reason must be set. It omits the
// reason's message, which two releases may word differently.
func HashRefusalLeaf(business string, payment *Payment) Hash {
	intent, reason := &payment.Intent, payment.Reason
	text := append(make([]byte, 0, 512), "\x00refusal\n"...)
	for _, line := range [...]string{business, payment.Wallet, payment.RequestID, intent.Asset} {
		text = append(append(text, line...), '\n')
	}
	text, _ = intent.Payee.AppendText(text) // An address and an amount always have a text form.
	text, _ = intent.Amount.AppendText(append(text, '\n'))
	descriptionHash := sha256.Sum256([]byte(intent.Description))
	text = hex.AppendEncode(append(text, '\n'), descriptionHash[:])
	text = strconv.AppendUint(append(text, '\n'), payment.PolicyVersion.Business, 10)
	text = strconv.AppendUint(append(text, '\n'), payment.PolicyVersion.Wallet, 10)
	text = append(append(text, '\n'), reason.Code...)
	for _, amount := range [...]*Amount{reason.Limit, reason.Remaining} {
		if text = append(text, '\n'); amount != nil {
			text, _ = amount.AppendText(text)
		}
	}
	return sha256.Sum256(strconv.AppendInt(append(text, '\n'), int64(reason.Objector), 10))
}

// HashSealLeaf returns the Merkle leaf of a sealed payment. It binds the transaction to the request ID and
// the intent, which the wallet's signature does not.
func HashSealLeaf(business string, payment *Payment) Hash {
	intent, units := &payment.Intent, ""
	if payment.Withdrawal != nil {
		units = payment.Withdrawal.Units.String()
	}
	return sha256.Sum256(fmt.Appendf(make([]byte, 0, 512), "\x00seal\n%s\n%s\n%s\n%s\n%s\n%s\n%x\n%s\n%x",
		business, payment.Wallet, payment.RequestID,
		intent.Asset, intent.Payee, intent.Amount, sha256.Sum256([]byte(intent.Description)),
		units, sha256.Sum256(payment.Transaction)))
}

// HashFailureLeaf returns the Merkle leaf of a payment that is failed, or refused before a recovery. It says that the log will
// never return a signature for its request ID, although one may exist.
func HashFailureLeaf(business string, payment *Payment) Hash {
	return sha256.Sum256(fmt.Appendf(nil, "\x00failure\n%s\n%s\n%s", business, payment.Wallet, payment.RequestID))
}

// HashAcknowledgementLeaf returns the Merkle leaf of an admin request that has taken effect. The
// request's signature covers its path, body and timestamp, so the receipt of an earlier freeze does
// not fit a later one.
func HashAcknowledgementLeaf(key Key, signature [64]byte) Hash {
	return sha256.Sum256(fmt.Appendf(nil, "\x00acknowledgement\n%s\n%x", key, signature))
}

// AppendReceiptStatement appends the statement that an operator signs to confirm the verdicts under a
// Merkle root.
func AppendReceiptStatement(statement []byte, clusterID Hash, shard uint16, root Hash, level ReceiptLevel) []byte {
	statement = append(append(statement, "cuvane-receipt-v1\n"...), clusterID[:]...)
	return append(append(binary.BigEndian.AppendUint16(statement, shard), root[:]...), level...)
}

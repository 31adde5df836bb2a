package settlement

import (
	"fmt"
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

// Transfer is a payment with the values that identify it on its chain.
type Transfer struct {
	Payment *api.Payment
	Wallet  api.Address
	// TransactionID is set if the payment is signed and the wallet pays its fee. A relay sets it to its own transaction.
	TransactionID string
	// ProbableSignatureTime, unless it is zero, replaces Payment.DecidedAt as the start of a search. No outcome depends on it.
	ProbableSignatureTime time.Time
	// Base is set if the payment is on Base and may have a signature.
	Base      *evm.ReplayTerms
	blockhash solana.Hash
}

// GroupKey is equal for payments that a [Checker] must get one at a time and newest first, because they share
// an account's history or its nonces.
type GroupKey struct{ wallet, requestID string }

// GetGroupKey groups payments by wallet. An EIP-3009 authorization depends on no other payment, so it is its own group.
func GetGroupKey(payment *api.Payment) GroupKey {
	if payment.Intent.Payee.Chain == api.ChainBase {
		if terms, err := evm.DecodeReplayTerms(payment.Transaction); err == nil && terms.Authorization != nil {
			return GroupKey{payment.Wallet, payment.RequestID}
		}
	}
	return GroupKey{wallet: payment.Wallet}
}

// mayHaveSignature includes failed payments, because one operator may hold their signature.
func mayHaveSignature(payment *api.Payment) bool {
	return payment.Status == api.StatusSigned || payment.Status == api.StatusFailed
}

// DecodeTransfer describes a payment of wallet, which may be zero if the result is not for a Checker.
func DecodeTransfer(payment *api.Payment, wallet api.Address) (*Transfer, error) {
	transfer := &Transfer{Payment: payment, Wallet: wallet}
	if !mayHaveSignature(payment) || payment.HasUnknownOutcome() { // The latter's stored bytes may be invalid.
		return transfer, nil
	}
	decode := transfer.decodeSolana
	if payment.Intent.Payee.Chain == api.ChainBase {
		decode = transfer.decodeBase
	}
	if err := decode(); err != nil {
		return nil, fmt.Errorf("decode the transaction of payment %q of wallet %q: %w", payment.RequestID, payment.Wallet, err)
	}
	return transfer, nil
}

// NonceIndex maps an account nonce to the IDs of the EIP-1559 transactions that have it.
type NonceIndex map[uint64][]string

// IndexByAccountNonce indexes the signed EIP-1559 transactions among one wallet's payments.
func IndexByAccountNonce(payments iter.Seq2[api.Payment, error]) (NonceIndex, error) {
	index := make(NonceIndex)
	for payment, err := range payments {
		if err != nil {
			return nil, err
		}
		transfer, err := DecodeTransfer(&payment, api.Address{})
		if err != nil {
			return nil, err
		}
		if transfer.Base != nil && transfer.TransactionID != "" {
			index[transfer.Base.AccountNonce] = append(index[transfer.Base.AccountNonce], transfer.TransactionID)
		}
	}
	return index, nil
}

func (t *Transfer) decodeSolana() error {
	var message solana.Message
	if err := message.UnmarshalWithDecoder(bin.NewBinDecoder(t.Payment.Transaction)); err != nil {
		return err
	}
	t.blockhash = message.RecentBlockhash
	paysFee := message.Header.NumRequiredSignatures == 1 || len(message.AccountKeys) > 0 && message.AccountKeys[0] == t.Wallet.Bytes
	if paysFee && t.Payment.Status == api.StatusSigned {
		t.TransactionID = solana.SignatureFromBytes(t.Payment.Signature).String()
	}
	return nil
}

func (t *Transfer) decodeBase() error {
	terms, err := evm.DecodeReplayTerms(t.Payment.Transaction)
	t.Base = &terms
	if err != nil || terms.Authorization != nil || t.Payment.Status != api.StatusSigned {
		return err
	}
	signed, err := evm.AttachSignature(t.Payment.Transaction, t.Payment.Signature)
	t.TransactionID = crypto.Keccak256Hash(signed).Hex()
	return err
}

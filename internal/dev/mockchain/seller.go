package mockchain

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const (
	samplePrice = api.Dollar / 100
	// recoveryIDOffset is what x402 adds to the recovery ID of a signature on Base.
	recoveryIDOffset = 27
)

var (
	// samplePayees are the payees of the manual's examples.
	samplePayees = map[api.Chain]api.Address{
		api.ChainSolana: convertKey(solana.MustPublicKeyFromBase58("9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin")),
		api.ChainBase:   convertBaseAddress(common.HexToAddress("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed")),
	}
	// sampleFeePayer never signs, because the mock chain charges no fee.
	sampleFeePayer = solana.MustPublicKeyFromBase58("4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T")
)

// serveSampleSeller sells a report with x402 version 2, for any method. It delivers again for a payment that it has executed.
func (c *Chain) serveSampleSeller(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	receipt, err := c.settleSamplePayment(request.Header.Get("Payment-Signature"))
	if err == nil {
		_ = json.NewEncoder(writer).Encode(object{"report": "sunny", "paid": receipt.Amount, "payer": receipt.Wallet}) // It fails only if the client is gone.
		return
	}
	demand, _ := json.Marshal(object{ // Each value has an encoding.
		"x402Version": 2, "error": err.Error(), "accepts": c.listSampleOffers(),
		"resource": object{"url": "http://" + request.Host + request.URL.Path, "description": "A sample report", "mimeType": "application/json"},
	})
	writer.Header().Set("Payment-Required", base64.StdEncoding.EncodeToString(demand))
	writer.WriteHeader(http.StatusPaymentRequired)
	_, _ = writer.Write(demand)
}

func (c *Chain) listSampleOffers() []object {
	describeOffer := func(chain api.Chain, network, asset string, extra object) object {
		return object{
			"scheme": "exact", "network": network, "asset": asset, "extra": extra, "payTo": samplePayees[chain],
			"amount": strconv.FormatUint(uint64(samplePrice), 10), "maxTimeoutSeconds": 300,
		}
	}
	onSolana, onBase := c.networks.solana, c.networks.base
	return []object{
		describeOffer(api.ChainSolana, fmt.Sprintf("solana:%.32s", genesisHashes[onSolana]), onSolana.mint.String(), object{"feePayer": sampleFeePayer}),
		describeOffer(api.ChainBase, "eip155:"+onBase.chainID.String(), onBase.token.Hex(), object{"name": onBase.tokenName, "version": "2"}),
	}
}

func (c *Chain) settleSamplePayment(header string) (chainapi.Receipt, error) {
	if header == "" {
		return chainapi.Receipt{}, errors.New("the request has no header Payment-Signature")
	}
	submission, decoded, err := c.decodeSamplePayment(header)
	if err != nil {
		return chainapi.Receipt{}, fmt.Errorf("decode the header Payment-Signature: %w", err)
	}
	account, err := c.findAccount(samplePayees[submission.Chain])
	if err != nil || decoded.destination != account || decoded.amount != samplePrice {
		return chainapi.Receipt{}, cmp.Or(err, fmt.Errorf("the payment is %s to account %s, expected %s to %s", decoded.amount, decoded.destination, samplePrice, account))
	}
	receipt := c.Submit(submission)
	if receipt.Status != chainapi.StatusExecuted && receipt.Status != chainapi.StatusDuplicate {
		return receipt, errors.New(receipt.Detail)
	}
	return receipt, nil
}

func (c *Chain) decodeSamplePayment(header string) (submission chainapi.SignedTransaction, decoded transfer, err error) {
	var payment struct {
		Payload struct {
			Transaction   []byte
			Authorization json.RawMessage
			Signature     hexutil.Bytes
		}
	}
	encoding, err := base64.StdEncoding.DecodeString(header)
	if err := cmp.Or(err, json.Unmarshal(encoding, &payment)); err != nil {
		return submission, decoded, err
	}
	if payload := payment.Payload; len(payload.Signature) == crypto.SignatureLength {
		payload.Signature[crypto.RecoveryIDOffset] -= recoveryIDOffset
		submission = chainapi.SignedTransaction{Chain: api.ChainBase, Message: fmt.Appendf(nil, `{"message":%s}`, payload.Authorization), Signature: payload.Signature}
		decoded, err = c.networks.base.decodeTransfer(submission.Message, submission.Signature)
		return submission, decoded, err
	}
	transaction, err := solana.TransactionFromBytes(payment.Payload.Transaction)
	if err != nil {
		return submission, decoded, err
	}
	message, err := transaction.Message.MarshalBinary()
	if err == nil {
		decoded, err = c.networks.solana.decodeTransfer(message, nil)
	}
	index := slices.Index(transaction.Message.AccountKeys, decoded.wallet.Bytes)
	if err != nil || index >= len(transaction.Signatures) {
		return submission, decoded, cmp.Or(err, fmt.Errorf("the transaction has no signature of wallet %s", decoded.wallet))
	}
	return chainapi.SignedTransaction{Chain: api.ChainSolana, Message: message, Signature: transaction.Signatures[index][:]}, decoded, nil
}

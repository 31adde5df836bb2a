package x402

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

const (
	// The compute budget and the memo's limit are those of the reference client.
	computeUnitLimit = 20_000
	computeUnitPrice = 1
	maxMemoSize      = 256
	// These describe USDC on Solana.
	tokenProgram = "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA"
	usdcDecimals = "6"
	// recoveryIDOffset is what a token contract expects to be added to a signature's recovery ID.
	recoveryIDOffset = 27
)

var baseNetworksV1 = map[uint64]string{8453: "base", 84532: "base-sepolia"}

// chainAdapter is what a chain adds to the scheme.
type chainAdapter struct {
	// network is a CAIP-2 identifier, and networkV1 its name in x402 version 1.
	network, networkV1 string
	usdc               api.Address
	// parseTerms returns an error if the wallet cannot meet an offer's terms.
	parseTerms func(r *requirements, extra jsonObject, version int) (terms, error)
}

// terms is what an offer requires of a transaction, besides the payee and the amount.
type terms struct {
	builder client.TransactionBuilder
	// encodePayload returns an error if a signed payment does not meet the terms.
	encodePayload func(*api.Payment) (map[string]any, error)
}

func (c *Client) newAdapter(network client.Network) chainAdapter {
	if network.USDC.Chain == api.ChainBase {
		id := fmt.Sprintf("eip155:%d", network.ChainID)
		parseTerms := func(r *requirements, extra jsonObject, _ int) (terms, error) {
			return parseBaseTerms(c.Wallet, network, r, extra)
		}
		return chainAdapter{id, cmp.Or(baseNetworksV1[network.ChainID], id), network.USDC, parseTerms}
	}
	if network.IsSolanaDevnet {
		return chainAdapter{"solana:EtWTRABZaYq6iMfeYKouRu166VU2xqa1", "solana-devnet", network.USDC, c.parseSolanaTerms}
	}
	return chainAdapter{"solana:5eykt4UsFv8P8NJdTREpY1vzqKqZKvdp", "solana", network.USDC, c.parseSolanaTerms}
}

// field is a member of an offer's extra that changes what must be signed.
type field struct{ name, actual, expected string }

func checkFields(purpose string, fields []field) error {
	for _, field := range fields {
		if field.actual != field.expected {
			return fmt.Errorf("the seller's extra.%s is %q, expected %q %s", field.name, field.actual, field.expected, purpose)
		}
	}
	return nil
}

// parseBaseTerms requires the token's EIP-712 domain in extra, because the seller verifies the signature under that.
func parseBaseTerms(wallet *client.Wallet, network client.Network, r *requirements, extra jsonObject) (terms, error) {
	chainID, contract := formatInteger(network.ChainID), strings.ToLower(r.Asset)
	if err := checkFields("for EIP-3009 under USDC's EIP-712 domain", []field{
		{"assetTransferMethod", extra.getText("assetTransferMethod", "eip3009"), "eip3009"},
		{"name", extra.getText("name", ""), network.TokenName},
		{"version", extra.getText("version", ""), network.TokenVersion},
		{"chainId", extra.getText("chainId", chainID), chainID},
		{"verifyingContract", strings.ToLower(extra.getText("verifyingContract", contract)), contract},
	}); err != nil {
		return terms{}, err
	}
	seconds := min(parseInteger(r.MaxTimeoutSeconds), math.MaxInt32)
	if seconds == 0 {
		return terms{}, fmt.Errorf("the seller's maxTimeoutSeconds %s must be a positive integer", r.MaxTimeoutSeconds)
	}
	return terms{
		builder: wallet.NewBoundedAuthorizationBuilder(time.Duration(seconds) * time.Second),
		encodePayload: func(payment *api.Payment) (map[string]any, error) {
			return encodeBasePayload(wallet.PayerAddress(), payment)
		},
	}, nil
}

func encodeBasePayload(wallet api.Address, payment *api.Payment) (map[string]any, error) {
	stored, err := evm.DecodeReplayTerms(payment.Transaction)
	if err != nil || stored.Authorization == nil {
		return nil, errors.New("its transaction is no EIP-3009 authorization")
	}
	signature := slices.Clone(payment.Signature)
	signature[evm.SignatureSize-1] += recoveryIDOffset
	return map[string]any{
		"signature": fmt.Sprintf("%#x", signature),
		"authorization": map[string]string{
			"from": wallet.String(), "to": payment.Intent.Payee.String(), "value": formatInteger(uint64(payment.Intent.Amount)),
			"validAfter": formatInteger(stored.Authorization.ValidAfter), "validBefore": formatInteger(stored.Authorization.ValidBefore),
			"nonce": fmt.Sprintf("%#x", stored.Authorization.Nonce),
		},
	}, nil
}

func formatInteger(value uint64) string { return strconv.FormatUint(value, 10) }

// checkSolanaMessage returns an error unless the seller accepts a v0 message whose only effect is one transfer of USDC.
func checkSolanaMessage(extra jsonObject) error {
	if encoding := extra["transactionVersions"]; encoding != nil {
		var versions []any
		isUnknown := func(version any) bool { return version != 0.0 && version != 1.0 }
		if json.Unmarshal(encoding, &versions) != nil || slices.ContainsFunc(versions, isUnknown) || !slices.Contains(versions, 0.0) {
			return fmt.Errorf("the seller's extra.transactionVersions is %q, expected an array with 0 and at most also 1", encoding)
		}
	}
	return checkFields("for one transfer of USDC", []field{
		{"assetTransferMethod", extra.getText("assetTransferMethod", "default"), "default"},
		{"ataCreationRequired", extra.getText("ataCreationRequired", "false"), "false"},
		{"tokenProgram", extra.getText("tokenProgram", tokenProgram), tokenProgram},
		{"decimals", extra.getText("decimals", usdcDecimals), usdcDecimals},
	})
}

// parseSolanaTerms ignores extra.recentBlockhash, which is as old as the offer and may have expired.
func (c *Client) parseSolanaTerms(_ *requirements, extra jsonObject, version int) (terms, error) {
	if err := checkSolanaMessage(extra); err != nil {
		return terms{}, err
	}
	feePayerText, memo := extra.getText("feePayer", ""), extra.getText("memo", "")
	feePayer, err := api.ParseAddress(feePayerText)
	if err != nil || feePayer.Chain != api.ChainSolana || feePayer == c.Wallet.PayerAddress() {
		return terms{}, fmt.Errorf("the seller's extra.feePayer is %q, expected the address of a facilitator, not of the wallet", feePayerText)
	}
	if extra.hasValue("memo") && extra["memo"].Kind() != '"' || strings.ContainsRune(memo, utf8.RuneError) {
		return terms{}, fmt.Errorf("the seller's extra.memo is %q, expected a string of valid Unicode", memo)
	}
	if len(memo) > maxMemoSize {
		return terms{}, fmt.Errorf("the seller's extra.memo has %d bytes, expected at most %d", len(memo), maxMemoSize)
	}
	return terms{
		builder: client.SolanaTransfer{
			RPCURL: c.RPCURL, GetBlockhash: c.GetBlockhash, FeePayer: feePayer, ComputeUnitLimit: computeUnitLimit, ComputeUnitPrice: computeUnitPrice,
			Memo:      cmp.Or(memo, rand.Text()),  // A random memo keeps the purchase's ID from the seller.
			OmitsMemo: version == 1 && memo == "", // The facilitator of the package x402 accepts exactly three instructions.
		},
		encodePayload: func(payment *api.Payment) (map[string]any, error) {
			return encodeSolanaPayload(feePayer, memo, payment)
		},
	}, nil
}

func encodeSolanaPayload(feePayer api.Address, memo string, payment *api.Payment) (map[string]any, error) {
	const signerCount = 2
	switch stored, err := solana.DecodeTerms(payment.Transaction); {
	case err != nil:
		return nil, err
	case stored.Signers[0] != feePayer:
		return nil, fmt.Errorf("its fee payer is %s, and the seller's extra.feePayer is now %s", stored.Signers[0], feePayer)
	case stored.IsV1 || len(stored.Signers) != signerCount:
		return nil, fmt.Errorf("its transaction is no legacy or v0 message with %d signers", signerCount)
	case memo != "" && !slices.Equal(stored.Memos, []string{memo}):
		return nil, fmt.Errorf("its memos are %q, and the seller's extra.memo is now %q", stored.Memos, memo)
	}
	// The facilitator replaces the first signature.
	transaction := slices.Concat([]byte{signerCount}, make([]byte, ed25519.SignatureSize), payment.Signature, payment.Transaction)
	return map[string]any{"transaction": base64.StdEncoding.EncodeToString(transaction)}, nil
}

package api

import (
	"fmt"
	"time"

	"github.com/holiman/uint256"
)

// The native coins, which only a withdrawal can move.
const (
	AssetSOL = "SOL"
	AssetETH = "ETH"
)

// WithdrawalLifetime is how long after its quorum a withdrawal can be signed.
const WithdrawalLifetime = 24 * time.Hour

// MaxWithdrawalDelay bounds [BusinessPolicy.WithdrawalDelaySeconds].
const MaxWithdrawalDelay = 30 * 24 * time.Hour

// Units is a quantity in an asset's smallest unit: micro-dollars, lamports or wei. Its text form is a
// decimal integer.
type Units uint256.Int

// NewUnits converts count.
func NewUnits(count uint64) Units { return Units(*uint256.NewInt(count)) }

// Int returns a copy of u as an integer.
func (u Units) Int() *uint256.Int { return (*uint256.Int)(&u) }

func (u Units) String() string { return u.Int().Dec() }

// MarshalText implements encoding.TextMarshaler.
func (u Units) MarshalText() ([]byte, error) { return []byte(u.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *Units) UnmarshalText(text []byte) error {
	if !isDigits(string(text)) || (*uint256.Int)(u).SetFromDecimal(string(text)) != nil {
		return fmt.Errorf("%.80q must be a decimal integer below 2^256, in the asset's smallest unit", text)
	}
	return nil
}

// Withdrawal is a transfer that the admin quorum authorizes, and the body of PUT .../withdrawals/{request_id}.
// No payee list, cap or freeze applies to it.
type Withdrawal struct {
	// Asset is AssetUSDC, the chain's native coin, or the address of another token's mint or contract.
	Asset string  `json:"asset"`
	Payee Address `json:"payee"`
	Units Units   `json:"units"`
	// MaxFee bounds the fee and rent that the wallet pays, in lamports or wei. Zero stands for the default.
	MaxFee      uint64 `json:"max_fee,omitzero"`
	Description string `json:"description,omitzero"`
}

// GetNativeAsset returns the name of the coin in which the chain charges fees.
func (c Chain) GetNativeAsset() string {
	if c == ChainBase {
		return AssetETH
	}
	return AssetSOL
}

// GetToken returns the address in Asset, or the zero value if Asset is a name.
func (w *Withdrawal) GetToken() Address {
	token, _ := ParseAddress(w.Asset)
	return token
}

// GetIntent returns the intent of the withdrawal's payment. Its amount is in dollars, and therefore zero
// for any asset but USDC. A token's address has its standard spelling.
func (w *Withdrawal) GetIntent() Intent {
	intent := Intent{Asset: w.Asset, Payee: w.Payee, Description: w.Description}
	if w.Asset == AssetUSDC {
		intent.Amount = Amount(w.Units.Int().Uint64())
	} else if token := w.GetToken(); token.Chain != 0 {
		intent.Asset = token.String()
	}
	return intent
}

// Validate returns an error that names the first field that breaks the rules for a withdrawal.
func (w *Withdrawal) Validate() error {
	switch chain := w.Payee.Chain; {
	case w.Asset != AssetUSDC && w.Asset != chain.GetNativeAsset() && w.GetToken().Chain != chain:
		return fmt.Errorf("asset %.80q must be %q, %q or a token's address on %s, the payee's chain", w.Asset, AssetUSDC, chain.GetNativeAsset(), chain)
	case w.Units.Int().IsZero():
		return fmt.Errorf("units %q must be greater than zero", w.Units)
	case !w.Units.Int().IsUint64() && (w.Asset == AssetUSDC || chain == ChainSolana):
		return fmt.Errorf("units %q must be below 2^64 for asset %q", w.Units, w.Asset)
	}
	return checkDescription(w.Description)
}

// WithdrawalTransaction is the body of PUT .../withdrawals/{request_id}/transaction.
type WithdrawalTransaction struct {
	// Transaction is the bytes to sign.
	Transaction []byte `json:"transaction"`
}

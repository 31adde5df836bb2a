package policy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// DefaultWithdrawalFeeLamports covers a fee and the rent of the payee's token account.
const DefaultWithdrawalFeeLamports = 2_200_000

// GetWithdrawalLimits returns the limits that the transaction of a withdrawal evaluated at now must keep.
func GetWithdrawalLimits(withdrawal *api.Withdrawal, now int64) chain.Limits {
	return chain.Limits{
		MaxFeeLamports: cmp.Or(withdrawal.MaxFee, DefaultWithdrawalFeeLamports), MaxFeeWei: cmp.Or(withdrawal.MaxFee, DefaultMaxFeeWei),
		MaxValidity: DefaultMaxAuthorizationSeconds * time.Second, Now: now,
	}
}

// GetDefaultWithdrawalFee returns what a MaxFee of zero stands for, in lamports or wei.
func GetDefaultWithdrawalFee(walletChain api.Chain) uint64 {
	if walletChain == api.ChainBase {
		return DefaultMaxFeeWei
	}
	return DefaultWithdrawalFeeLamports
}

// IsEquivalentWithdrawal reports whether two valid withdrawals differ at most in their spelling.
func IsEquivalentWithdrawal(a, b *api.Withdrawal) bool {
	return bytes.Equal(AppendCanonicalWithdrawal(nil, a), AppendCanonicalWithdrawal(nil, b))
}

// AppendCanonicalWithdrawal is AppendWithdrawal with zero for the default MaxFee.
func AppendCanonicalWithdrawal(data []byte, withdrawal *api.Withdrawal) []byte {
	canonical := *withdrawal
	if canonical.MaxFee == GetDefaultWithdrawalFee(canonical.Payee.Chain) {
		canonical.MaxFee = 0
	}
	return AppendWithdrawal(data, &canonical)
}

// ListEquivalentWithdrawals returns withdrawal and, if its MaxFee is the default or zero, a copy with the other
// of those two values. They have different stored forms and change IDs.
func ListEquivalentWithdrawals(withdrawal *api.Withdrawal) []*api.Withdrawal {
	other, defaultFee := *withdrawal, GetDefaultWithdrawalFee(withdrawal.Payee.Chain)
	switch withdrawal.MaxFee {
	case 0:
		other.MaxFee = defaultFee
	case defaultFee:
		other.MaxFee = 0
	default:
		return []*api.Withdrawal{withdrawal}
	}
	return []*api.Withdrawal{withdrawal, &other}
}

// AppendWithdrawal appends the stored form of a valid withdrawal, which does not depend on the spelling of its asset.
func AppendWithdrawal(data []byte, withdrawal *api.Withdrawal) []byte {
	data = codec.AppendAddress(codec.AppendBytes(data, withdrawal.GetIntent().Asset), withdrawal.Payee)
	data = binary.AppendUvarint(codec.AppendBytes(data, withdrawal.Units.Int().Bytes()), withdrawal.MaxFee)
	return codec.AppendBytes(data, withdrawal.Description)
}

// ReadWithdrawal reads what AppendWithdrawal wrote.
func ReadWithdrawal(d *codec.Decoder) *api.Withdrawal {
	return &api.Withdrawal{
		Asset: d.ReadString(), Payee: d.ReadAddress(), Units: api.Units(*new(uint256.Int).SetBytes(d.ReadBytes())),
		MaxFee: d.ReadUvarint(), Description: d.ReadString(),
	}
}

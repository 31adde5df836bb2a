package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A withdrawal has two steps, because a blockhash expires while admins decide. The quorum first authorizes
// the transfer, as an admin change. One admin then sends the bytes, which become the one payment of that
// request ID. journal/withdrawals.md has the design.

// A WithdrawalGrant is an authorized withdrawal that has no payment yet. It ends at ExpiresAt, or as soon
// as either policy has another version, so a freeze or a change of admins cancels it.
type WithdrawalGrant struct {
	Withdrawal    *api.Withdrawal
	PolicyVersion api.PolicyVersion
	ExpiresAt     int64
}

// Append appends the stored form of g.
func (g *WithdrawalGrant) Append(data []byte) []byte {
	return codec.AppendUvarints(policy.AppendWithdrawal(data, g.Withdrawal), g.PolicyVersion.Business, g.PolicyVersion.Wallet, uint64(g.ExpiresAt))
}

func (g *WithdrawalGrant) Read(d *codec.Decoder) {
	*g = WithdrawalGrant{policy.ReadWithdrawal(d), api.PolicyVersion{Business: d.ReadUvarint(), Wallet: d.ReadUvarint()}, int64(d.ReadUvarint())}
}

// NewWithdrawalChange returns the change that authorizes a withdrawal.
func NewWithdrawalChange(businessID, walletID, requestID string, withdrawal *api.Withdrawal) *Change {
	return NewChange(api.ChangeWithdrawal, businessID, walletID, policy.AppendWithdrawal(codec.AppendBytes(nil, requestID), withdrawal))
}

// UsesBudget reports whether the payment counts against the caps, which bound only what agents spend.
func (r *Payment) UsesBudget() bool { return r.Withdrawal == nil }

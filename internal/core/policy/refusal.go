package policy

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Refusal holds the facts behind an api.Reason. It has no message, because replicas hash what they
// store: with stored messages, two releases that word one differently would diverge.
type Refusal struct {
	Code api.ReasonCode
	// Limit and Remaining are micro-dollars, except that the Limit of a rate is a count, and that of a
	// signer_disagreement is the operator that signed the objection, or zero. A fee cap is in lamports or wei,
	// unless Detail has the api.CapName from which it follows.
	Limit, Remaining uint64
	// Detail names the other request ID, the key or the operators that the code refers to.
	// For a group_cap_exceeded, it is the api.CapName, a space and the group.
	// For a payee_not_allowed, it is a TransferFault or empty.
	// For an outcome_unknown, it is the code of the superseded refusal, if any.
	Detail string
	// ChainLimits are those under which chain.Chain.Check refused the transaction.
	ChainLimits chain.Limits
}

// reasonCodes gives each code its stored number. New codes go at the end.
var reasonCodes = []api.ReasonCode{
	api.ReasonPayeeNotAllowed, api.ReasonPerPaymentLimitExceeded, api.ReasonDailyCapExceeded,
	api.ReasonBusinessCapExceeded, api.ReasonPayeeCapExceeded, api.ReasonMonthlyCapExceeded,
	api.ReasonRollingCapExceeded, api.ReasonRateLimitExceeded, api.ReasonTransactionMismatch,
	api.ReasonTransactionInvalid, api.ReasonFeeLimitExceeded, api.ReasonDuplicateTransaction,
	api.ReasonWalletFrozen, api.ReasonBusinessFrozen, api.ReasonAgentRevoked, api.ReasonApprovalRejected,
	api.ReasonCanceled, api.ReasonExpired, api.ReasonSignerDisagreement, api.ReasonBadShare,
	api.ReasonFeeCapExceeded, api.ReasonOutcomeUnknown,
	api.ReasonUnlistedLimitExceeded, api.ReasonUnlistedCapExceeded, api.ReasonAgentDailyCapExceeded, api.ReasonAgentTotalCapExceeded,
	api.ReasonBusinessSuspended, api.ReasonPayeeDenied, api.ReasonSealLost,
	api.ReasonBusinessMonthlyCapExceeded, api.ReasonGroupCapExceeded,
}

var capNames = map[api.ReasonCode]string{
	api.ReasonDailyCapExceeded:           "the wallet's daily_cap",
	api.ReasonBusinessCapExceeded:        "the business's daily_cap",
	api.ReasonBusinessMonthlyCapExceeded: "the business's monthly_cap",
	api.ReasonGroupCapExceeded:           "the group's cap",
	api.ReasonPayeeCapExceeded:           "this payee's payee_daily_cap",
	api.ReasonMonthlyCapExceeded:         "the wallet's monthly_cap",
	api.ReasonRollingCapExceeded:         "the wallet's rolling_24h_cap",
	api.ReasonUnlistedCapExceeded:        "the unlisted_payees.daily_cap",
	api.ReasonAgentDailyCapExceeded:      "this agent's daily_cap",
	api.ReasonAgentTotalCapExceeded:      "this agent's total_cap",
}

var paymentLimitNames = map[api.ReasonCode]string{
	api.ReasonPerPaymentLimitExceeded: "per_payment_limit",
	api.ReasonUnlistedLimitExceeded:   "unlisted_payees.per_payment_limit",
}

func (r *Refusal) isFromChain() bool {
	return r.Code == api.ReasonTransactionMismatch || r.Code == api.ReasonTransactionInvalid ||
		r.Code == api.ReasonFeeLimitExceeded
}

// IsReplaceable reports whether other bytes for the same intent can avoid r, which may be nil.
func (r *Refusal) IsReplaceable() bool {
	return r != nil && (r.isFromChain() || r.Code == api.ReasonDuplicateTransaction)
}

// Append appends the stored form of r.
func (r *Refusal) Append(data []byte) []byte {
	data = append(data, byte(slices.Index(reasonCodes, r.Code)))
	if limits := &r.ChainLimits; r.isFromChain() {
		data = binary.AppendUvarint(binary.AppendUvarint(data, limits.MaxFeeLamports), limits.MaxFeeWei)
		return binary.AppendVarint(binary.AppendVarint(data, int64(limits.MaxValidity/time.Second)), limits.Now)
	}
	return codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(data, r.Limit), r.Remaining), r.Detail)
}

// ReadRefusal reads what Refusal.Append wrote.
func ReadRefusal(d *codec.Decoder) *Refusal {
	number := int(d.ReadUint8())
	if number >= len(reasonCodes) {
		d.Fail("unknown reason code")
		return nil
	}
	r := &Refusal{Code: reasonCodes[number]}
	if limits := &r.ChainLimits; r.isFromChain() {
		limits.MaxFeeLamports, limits.MaxFeeWei = d.ReadUvarint(), d.ReadUvarint()
		limits.MaxValidity, limits.Now = time.Duration(d.ReadVarint())*time.Second, d.ReadVarint()
	} else {
		r.Limit, r.Remaining, r.Detail = d.ReadUvarint(), d.ReadUvarint(), d.ReadString()
	}
	return r
}

// Describe words the refusal of a transaction on walletChain that was meant to make transfer.
func (r *Refusal) Describe(walletChain chain.Chain, transaction []byte, transfer chain.Transfer) *api.Reason {
	if r.isFromChain() {
		if _, reason := walletChain.Check(transaction, transfer, r.ChainLimits); reason != nil && reason.Code == r.Code {
			return reason
		}
	}
	reason := r.DescribeWithoutMessage()
	switch capName, isCap := capNames[r.Code]; {
	case isCap:
		if name, group, hasGroup := strings.Cut(r.Detail, " "); hasGroup {
			capName = fmt.Sprintf("group %q's %s", group, strings.TrimPrefix(name, "group_"))
		}
		reason.Message = fmt.Sprintf("amount %s exceeds the %s left of %s of %s", transfer.Amount, reason.Remaining, capName, reason.Limit)
	case paymentLimitNames[r.Code] != "":
		reason.Message = fmt.Sprintf("amount %s exceeds the %s of %s", transfer.Amount, paymentLimitNames[r.Code], reason.Limit)
	default:
		reason.Message = r.formatMessage(transfer)
	}
	return reason
}

// DescribeWithoutMessage returns the fields of Describe that a receipt covers.
func (r *Refusal) DescribeWithoutMessage() *api.Reason {
	reason := &api.Reason{Code: r.Code}
	if _, isCap := capNames[r.Code]; isCap || paymentLimitNames[r.Code] != "" {
		reason.Limit, reason.Remaining = new(api.Amount(r.Limit)), new(api.Amount(r.Remaining))
	} else if r.Code == api.ReasonSignerDisagreement {
		reason.Objector = int(r.Limit)
	}
	return reason
}

func (r *Refusal) formatMessage(transfer chain.Transfer) string {
	switch r.Code {
	case api.ReasonPayeeNotAllowed:
		if transfer.Payee == transfer.Wallet {
			return fmt.Sprintf("payee %s is the wallet itself", transfer.Payee)
		}
		if cause := transferFaultTexts[TransferFault(r.Detail)]; cause != "" {
			return cause
		}
		return fmt.Sprintf("payee %s is in neither the wallet's payees nor its payee_lists", transfer.Payee)
	case api.ReasonRateLimitExceeded:
		return fmt.Sprintf("0 payments are left of the wallet's payments_per_minute of %d", r.Limit)
	case api.ReasonFeeCapExceeded:
		if r.Detail != "" {
			return fmt.Sprintf("the transaction's fee and rent may cost more than the %s left of the %s in fees that %s allows; "+
				"raise that cap or the wallet's daily fee cap, or let another account pay the fee", api.Amount(r.Remaining), api.Amount(r.Limit), r.Detail)
		}
		unit := "lamports"
		if transfer.Wallet.Chain == api.ChainBase {
			unit = "wei"
		}
		return fmt.Sprintf("the transaction may cost the wallet more than the %d left of its daily_fee_cap_%s of %d; "+
			"raise that cap, or let another account pay the fee", r.Remaining, unit, r.Limit)
	case api.ReasonDuplicateTransaction:
		if r.Detail == "" {
			return "the transaction is already reserved or signed under another request ID"
		}
		return fmt.Sprintf("the transaction is already reserved or signed under request ID %q", r.Detail)
	case api.ReasonWalletFrozen:
		return "the wallet is frozen"
	case api.ReasonBusinessFrozen:
		return "the business is frozen"
	case api.ReasonBusinessSuspended:
		return "the platform has suspended the business"
	case api.ReasonPayeeDenied:
		return fmt.Sprintf("the platform denies payments to %s", transfer.Payee)
	case api.ReasonAgentRevoked:
		return fmt.Sprintf("key %s was removed from agents, or expired, after the amount was reserved", r.Detail)
	case api.ReasonApprovalRejected:
		return fmt.Sprintf("approver %s rejected the payment", r.Detail)
	case api.ReasonCanceled:
		if r.Detail == "" {
			return "a policy changed before the withdrawal was sealed, which ended its authorization"
		}
		return fmt.Sprintf("key %s canceled the payment", r.Detail)
	case api.ReasonExpired:
		return fmt.Sprintf("the payment expired in status %s", r.Detail)
	case api.ReasonSignerDisagreement:
		return "a signer objected: " + r.Detail
	case api.ReasonOutcomeUnknown:
		return "the cluster lost data, and may have signed this request ID before that"
	case api.ReasonSealLost:
		return "fewer than three operators still have the keys that open this payment's signature, which may have been returned before; " +
			"check the chain before paying again"
	case api.ReasonBadShare:
		return fmt.Sprintf("a signer sent a bad share (identified operators: %s) and may hold a valid signature; "+
			"check the chain before paying again", r.Detail)
	}
	return "the transaction broke a rule of its chain that applied at the time"
}

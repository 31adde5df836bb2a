package display

import "github.com/cuvane/cuvane/api"

// FormatPaymentWarning says why payment may not end as its status suggests, or returns "".
func FormatPaymentWarning(payment *api.Payment) string {
	switch {
	case payment.ExpectedRefusal != nil:
		return "Even when approved, this payment is refused for good if its agent sends it again while " + payment.ExpectedRefusal.Message + "."
	case payment.IsTransactionExpired:
		return "The signed transaction has expired, and may have executed before that. Do not pay again until `cuvane settlement` shows that it did not."
	}
	return ""
}

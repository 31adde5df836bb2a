package logformat

import "testing"

func TestSamePaymentComparesEverySignedField(t *testing.T) {
	original := Request{Kind: PutPayment, Transaction: []byte{1}}
	if !original.IsSamePayment(new(original)) || original.IsSamePayment(nil) {
		t.Error("a payment must be the same as its copy, and differ from nil")
	}
	for field, change := range map[string]func(*Request){
		"Signature":      func(r *Request) { r.Signature[63]++ },
		"Key":            func(r *Request) { r.Key[0]++ },
		"Timestamp":      func(r *Request) { r.Timestamp++ },
		"Business":       func(r *Request) { r.Business = "other" },
		"Wallet":         func(r *Request) { r.Wallet = "other" },
		"RequestID":      func(r *Request) { r.RequestID = "other" },
		"Intent":         func(r *Request) { r.Intent.Amount++ },
		"ValidUntil":     func(r *Request) { r.ValidUntil++ },
		"amountDecimals": func(r *Request) { r.amountDecimals++ },
		"Transaction":    func(r *Request) { r.Transaction = []byte{2} },
		"target":         func(r *Request) { r.target, r.body = "/other", []byte("{}") },
	} {
		other := original
		if change(&other); original.IsSamePayment(&other) {
			t.Errorf("payments with different %s count as the same", field)
		}
	}
}

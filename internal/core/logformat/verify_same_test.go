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

func TestApprovalDigestCoversEverySignedField(t *testing.T) {
	digests := map[[32]byte]int{}
	for i, change := range []func(*Request, *[32]byte){
		func(*Request, *[32]byte) {},
		func(_ *Request, statementDigest *[32]byte) { statementDigest[31]++ },
		func(r *Request, _ *[32]byte) { r.Signature[63]++ },
		func(r *Request, _ *[32]byte) { r.Key[0]++ },
		func(r *Request, _ *[32]byte) { r.Timestamp++ },
		func(r *Request, _ *[32]byte) { r.ValidUntil++ },
		func(r *Request, _ *[32]byte) { r.amountDecimals++ },
		func(r *Request, _ *[32]byte) { r.Assertion = "x" },
		func(r *Request, _ *[32]byte) { r.target = "x" },
		func(r *Request, _ *[32]byte) { r.body = []byte("x") },
	} {
		request, statementDigest := new(Request), new([32]byte)
		change(request, statementDigest)
		digest := request.ExtendDigest(statementDigest)
		if other, found := digests[digest]; found {
			t.Errorf("changes %d and %d give the same digest", other, i)
		}
		digests[digest] = i
	}
}

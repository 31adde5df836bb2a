package signer

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestTagsSelectThePaymentsOfTheirEntry(t *testing.T) {
	const roundIndex = 7
	for _, test := range []struct {
		// Each letter is a tag. Those of reserved belong to the payments 2, 3 and so on.
		reserved, requested string
		expected            []logformat.PaymentID
	}{
		{"", "a", []logformat.PaymentID{0}},
		{"abc", "abc", []logformat.PaymentID{2, 3, 4}},
		{"xbyc", "abcd", []logformat.PaymentID{0, 3, 5, 0}},
		{"cab", "abc", []logformat.PaymentID{3, 4, 2}},
		{"aba", "aba", []logformat.PaymentID{2, 3, 4}},
		{"aaa", "a", []logformat.PaymentID{2}},
		{"a", "aa", []logformat.PaymentID{2, 2}},
	} {
		var reservations Reservations[ledger.Payment]
		for i, tag := range []byte("a" + test.reserved + "a") { // The first payment is of the previous entry, and the last of the next.
			payment := &ledger.Payment{ID: logformat.PaymentID(i + 1), Evaluation: &ledger.Evaluation{
				Index: roundIndex - 1 + uint64(min(i, 1)+max(0, i-len(test.reserved))), Request: &logformat.Request{Signature: [64]byte{tag}},
			}}
			reservations.Add(payment.Evaluation, payment)
		}
		request := &peerproto.SignRequest{Index: roundIndex}
		for _, tag := range []byte(test.requested) {
			request.Members = append(request.Members, peerproto.RoundMember{Tag: peerproto.RequestTag{tag}})
		}
		actual := make([]logformat.PaymentID, len(request.Members))
		for position, payment := range reservations.MatchTags(request) {
			if payment != nil {
				actual[position] = payment.ID
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("tags %q select %v among %q, expected %v", test.requested, actual, test.reserved, test.expected)
		}
	}
}

package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The transaction names no sender, so the request ID stays unused in the wallet that has signed it.
func TestLineMustNotHaveTheEIP1559TransactionOfAnotherWallet(t *testing.T) {
	signers, sender := signersByPayload{}, api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}
	payments, _, err := parseLostPayments("acme", fmt.Appendf(nil, `{"wallet": "w", "request_id": "order", "payee": "%s", "amount": "12.50", "transaction": %q}`,
		api.Address{Chain: api.ChainBase, Bytes: [32]byte{2}}, base64.StdEncoding.EncodeToString(buildLostTransactions(t)[api.ChainBase][1])), signers)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if checkSigners(&payments[0], signers[payments[0].PayloadHash], map[api.Address]string{sender: "other"}) == nil {
		violation = errors.New(`the line of wallet "w" is accepted with a transaction of wallet "other"`)
	}
	knownbug.ExpectFailure(t, violation)
}

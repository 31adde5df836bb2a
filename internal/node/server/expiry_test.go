package server

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A payment that three operators have voided keeps its bytes through an outage, and is sealed afterwards.
func TestFirstAnswerAfterAnOutageShowsAnEndedAuthorization(t *testing.T) {
	createdAt, address := time.Unix(1_800_000_000, 0), api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}
	validBefore := createdAt.Add(time.Minute)
	transaction, err := evm.New(cluster.NewDefaultBaseSettings()).BuildAuthorization(
		chain.Transfer{Wallet: address, Payee: address, Amount: 1}, evm.AuthorizationOptions{ValidBefore: uint64(validBefore.Unix())})
	if err != nil {
		t.Fatal(err)
	}
	for now, expected := range map[time.Time]bool{validBefore.Add(-time.Second): false, validBefore: true} {
		payment := &api.Payment{Status: api.StatusSigned, Intent: api.Intent{Payee: address}, Transaction: transaction, CreatedAt: createdAt, DecidedAt: now}
		if actual := isTransactionExpired(payment, now); actual != expected {
			t.Errorf("after %v, isTransactionExpired = %v, expected %v", now.Sub(createdAt), actual, expected)
		}
	}
}

package inspect

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A RecordReader describes one business's stored payments without a ledger.
type RecordReader struct {
	environment state.Environment
	business    state.Business
}

// NewRecordReader returns a RecordReader. chains is as in Config.
func NewRecordReader(manifest *cluster.Manifest, chains map[api.Chain]chain.Chain, businessID string) *RecordReader {
	return &RecordReader{state.Environment{Manifest: manifest, ClusterID: manifest.ComputeClusterID(), Shard: manifest.LocateShard(businessID), Chains: chains}, state.Business{ID: businessID}}
}

// DescribePayment returns a payment of the wallet with the given address, as the API shows it.
func (r *RecordReader) DescribePayment(record *record.Payment, address api.Address) (*api.Payment, error) {
	w := &state.Wallet{WalletRecord: state.WalletRecord{ChainID: address.Chain, Chain: r.environment.Chains[address.Chain], Address: address}}
	if !record.IsLost() && (w.Chain == nil || record.Intent.Payee.Chain != address.Chain) {
		return nil, fmt.Errorf("payee %s is not on the chain of wallet address %s", record.Intent.Payee, address)
	}
	s := &state.Store{Environment: r.environment}
	payment := s.RestorePayment(&r.business, w, record)
	if s.Err != nil {
		return nil, s.Err
	}
	return payment.Describe(), nil
}

// VerifyPayment is [RecordVerifier.Verify] for the wallet with the given address. It is safe for concurrent use.
func (r *RecordReader) VerifyPayment(payment *api.Payment, address api.Address) (_ *api.Payment, isValid bool) {
	return (&state.RecordVerifier{Chain: r.environment.Chains[address.Chain], Address: address}).Verify(payment)
}

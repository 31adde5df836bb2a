package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mr-tron/base58"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

// maxStatusCount is the limit of getSignatureStatuses.
const maxStatusCount = 256

// solanaBroadcaster adds the fee payer's signature to messages. A signed message cannot change, so its fee is
// chosen in the preflight.
type solanaBroadcaster struct {
	*queue
	network *solana.Chain
	gasKey  ed25519.PrivateKey
	terms   readCache[struct{}, solanaTerms]
	// payeeAccounts says whether a payee has a USDC account.
	payeeAccounts readCache[api.Address, bool]
}

func newSolanaBroadcaster(q *queue, seed [32]byte) *solanaBroadcaster {
	return &solanaBroadcaster{
		queue: q, network: solana.NewForNetwork(q.manifest.Solana), gasKey: ed25519.NewKeyFromSeed(seed[:]),
		terms: newReadCache[struct{}, solanaTerms](), payeeAccounts: newReadCache[api.Address, bool](),
	}
}

func (b *solanaBroadcaster) getGasAddress() api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: [32]byte(b.gasKey.Public().(ed25519.PublicKey))}
}

func (b *solanaBroadcaster) checkNetwork(ctx context.Context) error {
	return b.rpc.CheckGenesisHash(ctx, b.manifest.Solana)
}

// checkPayment is the only use of the gas key.
func (b *solanaBroadcaster) checkPayment(record *deliveryRecord) error {
	payment := &record.Payment
	//guard:reject R1 TestServesOnlyPaymentsThatTheClusterSigned
	if !b.network.VerifySignature(record.Wallet, payment.Transaction, payment.Signature) {
		return errInvalidSignature
	}
	fee, err := b.network.CheckSponsorship(payment.Transaction, record.getTransfer(), b.getGasAddress(), b.settings.MaxFee)
	if err != nil {
		return err
	}
	record.ReservedFee, record.SignedFee, record.ExpiresAt = fee, fee, time.Now().Add(chainrpc.MaxConfirmationAge)
	if record.FeePayerSignature = payment.Signature; fee > 0 {
		record.FeePayerSignature = ed25519.Sign(b.gasKey, payment.Transaction)
	}
	return nil
}

func getSolanaTransactionID(d *delivery) string { return base58.Encode(d.FeePayerSignature) }

func (b *solanaBroadcaster) advanceDeliveries(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(chainrpc.MaxConcurrentCalls)
	sent := b.selectDeliveries(func(d *delivery) bool { return d.TransactionID != "" || !d.nextSendAt.IsZero() })
	for page := range slices.Chunk(sent, maxStatusCount) {
		workers.Go(func() error { return b.readStatuses(ctx, page) })
	}
	_ = workers.Wait() // The next Wait returns this error too.
	unsent := b.selectUnsent()
	if len(unsent) > 0 {
		if err := b.store.syncChanges(); err != nil {
			return err
		}
	}
	for _, d := range unsent {
		workers.Go(func() error { return b.sendTransaction(ctx, d) })
	}
	return workers.Wait()
}

// sendTransaction lets the server simulate the transaction, because one that fails in a block costs its fee.
func (b *solanaBroadcaster) sendTransaction(ctx context.Context, d *delivery) error {
	signatures := slices.CompactFunc([][]byte{d.FeePayerSignature, d.Payment.Signature}, slices.Equal)
	err := b.rpc.SendSolanaTransaction(ctx, d.Payment.Transaction, signatures...)
	if err != nil && !errors.Is(err, chainrpc.ErrNoResult) {
		return err
	}
	b.updateDeliveries([]*delivery{d}, nil, func(int, *delivery) { d.recordAttempt(err) })
	return nil
}

func (b *solanaBroadcaster) readStatuses(ctx context.Context, deliveries []*delivery) error {
	ids := make([]string, len(deliveries))
	for i, d := range deliveries {
		ids[i] = getSolanaTransactionID(d)
	}
	statuses, err := chainrpc.Call[struct{ Value []*chainrpc.SignatureStatus }](ctx, b.rpc, "getSignatureStatuses", ids)
	if err != nil {
		return err
	}
	if len(statuses.Value) != len(ids) {
		return fmt.Errorf("getSignatureStatuses returned %d values, expected %d", len(statuses.Value), len(ids))
	}
	changes := changeSet{}
	b.updateDeliveries(deliveries, changes, func(i int, d *delivery) {
		switch status := statuses.Value[i]; {
		case status == nil:
			d.forgetInclusion()
		case status.ConfirmationStatus == "finalized":
			b.recordResult(d, settlement.NewExecutionResult(ids[i], status.Err == nil), changes)
		case status.ConfirmationStatus == "confirmed" && d.TransactionID == "":
			d.recordInclusion(ids[i], 0)
			b.chargeFee(d, d.SignedFee, changes)
		}
	})
	return nil
}

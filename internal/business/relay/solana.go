package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mr-tron/base58"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

// maxStatusCount is the limit of getSignatureStatuses.
const maxStatusCount = 256

// solanaBroadcaster adds the fee payer's signature to messages. A signed message cannot change, so its fee is
// chosen in the preflight.
type solanaBroadcaster struct {
	*queue
	gasKey ed25519.PrivateKey
	terms  readCache[struct{}, solanaTerms]
	// head belongs to the reads of terms.
	head headTracker
	// payeeAccounts says whether a payee has a USDC account.
	payeeAccounts readCache[api.Address, bool]
}

func newSolanaBroadcaster(q *queue, seed [32]byte) *solanaBroadcaster {
	return &solanaBroadcaster{
		queue: q, gasKey: ed25519.NewKeyFromSeed(seed[:]),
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
	if !b.solanaNetwork.VerifySignature(record.Wallet, payment.Transaction, payment.Signature) {
		return errInvalidSignature
	}
	fee, err := b.solanaNetwork.CheckSponsorship(payment.Transaction, record.getTransfer(), b.getGasAddress(), b.settings.MaxFee)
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

func (*solanaBroadcaster) getMaxStepCount() int { return maxOverlappingSteps }

// advanceDeliveries skips the deliveries whose call of an earlier step still runs, so that a hung call delays no other.
func (b *solanaBroadcaster) advanceDeliveries(ctx context.Context) error {
	var readers, senders errgroup.Group
	senders.SetLimit(chainrpc.MaxConcurrentCalls)
	sent := b.selectDeliveries(func(d *delivery) bool {
		isSelected := !d.isReadingStatus && (d.TransactionID != "" || !d.nextSendAt.IsZero())
		d.isReadingStatus = d.isReadingStatus || isSelected
		return isSelected
	})
	for page := range slices.Chunk(sent, maxStatusCount) {
		readers.Go(func() error {
			defer b.updateDeliveries(page, nil, func(_ int, d *delivery) { d.isReadingStatus = false })
			return b.readStatuses(ctx, page)
		})
	}
	now := time.Now()
	unsent := b.selectDeliveries(func(d *delivery) bool {
		isSelected := d.isSendDue(now)
		d.isSending = d.isSending || isSelected
		return isSelected
	})
	syncChanges := sync.OnceValue(b.store.syncChanges)
	for _, d := range unsent {
		senders.Go(func() error {
			defer b.updateDeliveries([]*delivery{d}, nil, func(int, *delivery) { d.isSending = false })
			if err := syncChanges(); err != nil {
				return err
			}
			return b.sendTransaction(ctx, d)
		})
	}
	return errors.Join(readers.Wait(), senders.Wait())
}

// claimFee reports whether d is open and has its gas claim. A delivery that followed its preflight needs no read for that.
func (b *solanaBroadcaster) claimFee(ctx context.Context, d *delivery) (isClaimed bool, _ error) {
	b.updateDeliveries([]*delivery{d}, nil, func(int, *delivery) { isClaimed = d.gasClaim >= d.ReservedFee })
	if isClaimed {
		return true, nil
	}
	gasBalance, err := b.fetchGasBalance(ctx, 0)
	if err != nil {
		return false, err
	}
	b.updateDeliveries([]*delivery{d}, nil, func(int, *delivery) {
		rejection := b.claimGas(d, d.ReservedFee, gasBalance)
		if isClaimed = rejection == nil; !isClaimed {
			d.recordAttempt(rejection)
		}
	})
	return isClaimed, nil
}

// sendTransaction lets the server simulate the transaction, because one that fails in a block costs its fee.
func (b *solanaBroadcaster) sendTransaction(ctx context.Context, d *delivery) error {
	if isClaimed, err := b.claimFee(ctx, d); !isClaimed {
		return err
	}
	signatures := slices.CompactFunc([][]byte{d.FeePayerSignature, d.Payment.Signature}, slices.Equal)
	err := b.rpc.SendSolanaTransaction(ctx, d.Payment.Transaction, signatures...)
	fault := selectServerFault(err)
	b.reportOutage(fault)
	b.updateDeliveries([]*delivery{d}, nil, func(int, *delivery) {
		if fault == nil {
			d.recordAttempt(err)
		} else if errors.Is(err, chainrpc.ErrNoResult) { // The error is no verdict, so it neither ends the hold nor raises the delay.
			d.nextSendAt = time.Now().Add(minRetryDelay)
		} else {
			d.nextSendAt = time.Now() // The server may have the transaction, so its status is read from now on.
		}
	})
	return fault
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
			b.forgetInclusion(d, changes)
		case status.ConfirmationStatus == "finalized":
			b.recordResult(d, settlement.NewExecutionResult(ids[i], status.Err == nil), status.Slot, changes)
		case status.ConfirmationStatus == "confirmed" && d.Block != status.Slot:
			b.recordInclusion(d, ids[i], status.Slot)
			b.chargeFee(d, d.SignedFee, changes)
		}
	})
	return nil
}

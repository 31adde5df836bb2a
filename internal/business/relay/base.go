package relay

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

const (
	finalityPollInterval = time.Second
	// maxSizePerPayment exceeds the bytes of a transaction with one authorization.
	maxSizePerPayment = 700
)

// baseBroadcaster submits EIP-3009 authorizations in batches, because a transaction pool takes few transactions of one account.
type baseBroadcaster struct {
	*queue
	network    *evm.Chain
	gasKey     *ecdsa.PrivateKey
	gasAddress api.Address
	terms      readCache[struct{}, baseTerms]
	// head belongs to the reads of terms.
	head headTracker
	// blockedReasons maps a wallet and a payee to why the token rejects their transfers, or to "".
	blockedReasons readCache[[2]api.Address, string]

	// These belong to advanceDeliveries. A batch moves to minedBatches from its receipt until its block is finalized. Both
	// are keyed by account nonce.
	batches, minedBatches map[uint64]*batch
	finalityPolledAt      time.Time
}

type baseBlock struct{ Number, Timestamp, BaseFeePerGas hexutil.Uint64 }

type baseTerms struct {
	// maxFeePerGas keeps a payment's share of any batch, with its L1 data fee, within max_fee.
	baseFee, maxFeePerGas uint64
	// obstacle is why no payment should be signed now.
	obstacle error
}

func loadBaseBroadcaster(q *queue, secret [32]byte) (*baseBroadcaster, error) {
	key, err := crypto.ToECDSA(secret[:])
	if err != nil {
		return nil, err
	}
	b := &baseBroadcaster{
		queue: q, network: evm.New(q.manifest.Base), gasKey: key, batches: make(map[uint64]*batch), minedBatches: make(map[uint64]*batch),
		gasAddress: api.Address{Chain: api.ChainBase, Bytes: [32]byte(common.RightPadBytes(crypto.PubkeyToAddress(key.PublicKey).Bytes(), 32))},
		terms:      newReadCache[struct{}, baseTerms](), blockedReasons: newReadCache[[2]api.Address, string](),
	}
	return b, b.loadBatches()
}

func (b *baseBroadcaster) getGasAddress() api.Address { return b.gasAddress }

func (b *baseBroadcaster) checkNetwork(ctx context.Context) error {
	if err := b.rpc.CheckChainID(ctx, b.manifest.Base.ChainID); err != nil {
		return err
	}
	code, err := chainrpc.Call[hexutil.Bytes](ctx, b.rpc, "eth_getCode", chainrpc.MulticallAddress, "latest")
	if err == nil && len(code) == 0 {
		return fmt.Errorf("the chain has no contract at %s, expected Multicall3", chainrpc.MulticallAddress)
	}
	return err
}

func (b *baseBroadcaster) fetchUSDCBalance(ctx context.Context, wallet api.Address) (blockBalance, error) {
	units, block, err := b.rpc.FetchBaseUSDCBalance(ctx, b.manifest, wallet)
	return blockBalance{saturateUnits(units), block}, err
}

func (b *baseBroadcaster) fetchTerms(ctx context.Context) (baseTerms, error) {
	terms, _, err := b.terms.getValue(struct{}{}, func(terms baseTerms) bool { return terms.obstacle == nil }, func() (terms baseTerms, _ error) {
		block, err := chainrpc.Call[baseBlock](ctx, b.rpc, "eth_getBlockByNumber", "latest", false)
		if err != nil {
			return terms, err
		}
		l1Reserve, err := b.rpc.FetchL1FeeReserve(ctx, maxSizePerPayment)
		if l1Reserve.LtUint64(b.settings.MaxFee) {
			terms.maxFeePerGas = (b.settings.MaxFee - l1Reserve.Uint64()) / (gasPerBatch + gasPerAuthorization)
		}
		terms.baseFee, terms.obstacle = uint64(block.BaseFeePerGas), b.head.checkHead(time.Unix(int64(block.Timestamp), 0), maxBaseHeadAge)
		if terms.baseFee > terms.maxFeePerGas {
			terms.obstacle = newRejection(api.ProblemGasUnavailable, "the base fee is %d wei, and the relay's max_fee allows %d after %s wei for the L1 data fee",
				terms.baseFee, terms.maxFeePerGas, l1Reserve)
		}
		return terms, err
	})
	return terms, err
}

func (b *baseBroadcaster) planTransfer(ctx context.Context, request *api.PreflightRequest) (plan api.PreflightResult, fee uint64, _ error) {
	transfer := chain.Transfer{Wallet: request.Wallet.Address, Payee: request.Intent.Payee}
	reason, _, err := b.blockedReasons.getValue([2]api.Address{transfer.Wallet, transfer.Payee}, func(reason string) bool { return reason == "" }, func() (string, error) {
		err := b.rpc.SimulateBaseTransfer(ctx, b.manifest.Base, transfer)
		if errors.Is(err, chainrpc.ErrCannotExecute) && strings.Contains(err.Error(), "revert") {
			return err.Error(), nil
		}
		return "", err
	})
	if err != nil {
		return plan, 0, err
	}
	if reason != "" {
		return plan, 0, newRejection(api.ProblemTransferBlocked, "%s", reason)
	}
	terms, err := b.fetchTerms(ctx)
	return plan, b.settings.MaxFee, cmp.Or(err, terms.obstacle)
}

func (b *baseBroadcaster) checkPayment(record *deliveryRecord) error {
	payment := &record.Payment
	//guard:reject R1 TestServesOnlyPaymentsThatTheClusterSigned
	if !b.network.VerifySignature(record.Wallet, payment.Transaction, payment.Signature) {
		return errInvalidSignature
	}
	terms, err := evm.DecodeReplayTerms(payment.Transaction)
	if err != nil || terms.Authorization == nil {
		return errors.New("it is not an EIP-3009 authorization")
	}
	record.ReservedFee, record.ExpiresAt = b.settings.MaxFee, time.Unix(int64(terms.Authorization.ValidBefore), 0)
	// An expired authorization is accepted too, so that its sender learns the outcome.
	lastSecond := chain.Limits{Now: record.ExpiresAt.Add(-time.Second).UnixMilli(), MaxValidity: time.Second}
	if _, reason := b.network.Check(payment.Transaction, record.getTransfer(), lastSecond); reason != nil {
		return errors.New(reason.Message)
	}
	return nil
}

func (*baseBroadcaster) getMaxStepCount() int { return 1 }

func (b *baseBroadcaster) advanceDeliveries(ctx context.Context) error {
	return errors.Join(b.advanceBatches(ctx), b.markFinalizedDeliveries(ctx))
}

func (b *baseBroadcaster) markFinalizedDeliveries(ctx context.Context) error {
	b.mutex.Lock()
	isIdle := len(b.deliveries) == 0 && len(b.minedBatches) == 0
	b.mutex.Unlock()
	if isIdle || time.Since(b.finalityPolledAt) < finalityPollInterval {
		return nil
	}
	b.finalityPolledAt = time.Now()
	finalized, err := chainrpc.Call[baseBlock](ctx, b.rpc, "eth_getBlockByNumber", "finalized", false)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	finalizedBlock := uint64(finalized.Number)
	b.finalizedBlockTime = time.Unix(int64(finalized.Timestamp), 0)
	for nonce, mined := range b.minedBatches {
		if mined.Inclusion.Block <= finalizedBlock {
			b.store.applyChanges(changeSet{mined.formatKey(): nil})
			delete(b.minedBatches, nonce)
		}
	}
	for _, d := range b.deliveries {
		d.isBlockFinalized = d.TransactionID != "" && d.Block <= finalizedBlock
	}
	return nil
}

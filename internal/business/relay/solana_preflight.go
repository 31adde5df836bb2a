package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	solanago "github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/lib/slottime"
)

const (
	solanaSignatureFee = 2 * solana.LamportsPerSignature
	// systemAccountRent is the least positive balance that a transaction may leave in an account without data.
	systemAccountRent = 890_880
	// minComputeUnitPrice is in micro-lamports.
	minComputeUnitPrice = 1000
	blockTimeTimeout    = time.Second

	// These bound the compute units of a transfer with the request ID as its memo.
	transferUnits        = 20_000
	unitsPerMemoByte     = 500
	accountCreationUnits = 60_000
)

type solanaTerms struct {
	blockhash    [32]byte
	unitPrice    uint64
	slotDuration time.Duration
}

// checkTokenAccount turns the result of a read of owner's USDC account into the relay's rejections.
func checkTokenAccount(owner api.Address, account token.Account, err error) error {
	switch {
	case errors.Is(err, solana.ErrPayeeIsNoOwner):
		return newRejection(api.ProblemTransferBlocked, "%v", err)
	case account.State == token.Frozen:
		return newRejection(api.ProblemTransferBlocked, "the USDC account of %s is frozen", owner)
	}
	return err
}

func (b *solanaBroadcaster) fetchUSDCBalance(ctx context.Context, wallet api.Address) (blockBalance, error) {
	account, slot, err := b.rpc.FetchTokenAccount(ctx, b.solanaNetwork.DeriveAccount(wallet))
	return blockBalance{account.Amount, slot}, checkTokenAccount(wallet, account, err)
}

func (b *solanaBroadcaster) hasPayeeAccount(ctx context.Context, payee api.Address) (bool, error) {
	exists, _, err := b.payeeAccounts.getValue(payee, func(exists bool) bool { return exists }, func() (bool, error) {
		account, err := b.rpc.FetchPayeeAccount(ctx, b.manifest.Solana, payee, nil)
		return account.State == token.Initialized, checkTokenAccount(payee, account, err)
	})
	return exists, err
}

// fetchTerms takes the upper quartile of the prices that recent blocks required. It names no account, because the
// result for an account that the relay writes is at least the relay's own bid, which would then never fall.
func (b *solanaBroadcaster) fetchTerms(ctx context.Context) (solanaTerms, error) {
	samples, err := chainrpc.Call[[]struct{ PrioritizationFee uint64 }](ctx, b.rpc, "getRecentPrioritizationFees", []api.Address{})
	if err != nil {
		return solanaTerms{}, err
	}
	prices := []uint64{0}
	for _, sample := range samples {
		prices = append(prices, sample.PrioritizationFee)
	}
	slices.Sort(prices)
	slotDuration := b.rpc.MeasureSlotDuration(ctx)
	blockhash, slot, err := b.rpc.FetchBlockhashWithSlot(ctx)
	if err == nil {
		err = b.checkSlot(ctx, slot, slotDuration)
	}
	return solanaTerms{blockhash, max(prices[len(prices)*3/4], minComputeUnitPrice), slotDuration}, err
}

// checkSlot returns an error if the server has stayed at slot for half the lifetime of its blockhash.
// A server may lack the time of its newest block.
func (b *solanaBroadcaster) checkSlot(ctx context.Context, slot uint64, slotDuration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, blockTimeTimeout)
	defer cancel()
	if blockTime, err := chainrpc.Call[int64](ctx, b.rpc, "getBlockTime", slot); err == nil {
		return b.head.checkHead(time.Unix(blockTime, 0), slottime.BlockhashLifetime/2*slotDuration)
	}
	return nil
}

func (b *solanaBroadcaster) planTransfer(ctx context.Context, request *api.PreflightRequest) (plan api.PreflightResult, fee uint64, _ error) {
	payee, units := request.Intent.Payee, uint64(transferUnits+unitsPerMemoByte*len(request.RequestID))
	hasAccount, err := b.hasPayeeAccount(ctx, payee)
	switch {
	case err != nil:
		return plan, 0, err
	case !hasAccount && !request.CreatePayeeAccount:
		return plan, 0, newRejection(api.ProblemPayeeAccountMissing, "payee %s has no USDC account: the payee can create it, or the payment can, with the wallet's SOL", payee)
	case !hasAccount:
		plan.CreatePayeeAccount, units = true, units+accountCreationUnits
	}
	terms, _, err := b.terms.getValue(struct{}{}, func(solanaTerms) bool { return true }, func() (solanaTerms, error) { return b.fetchTerms(ctx) })
	const microLamportsPerLamport = 1_000_000
	maxPriorityFee := min(b.settings.MaxFee-solanaSignatureFee, solanago.LAMPORTS_PER_SOL)
	plan.FeePayer, plan.Blockhash = b.getGasAddress(), api.Address{Chain: api.ChainSolana, Bytes: terms.blockhash}
	plan.SlotDurationMilliseconds = uint32(terms.slotDuration.Milliseconds())
	plan.ComputeUnitLimit, plan.ComputeUnitPrice = uint32(units), min(terms.unitPrice, maxPriorityFee*microLamportsPerLamport/units)
	return plan, solanaSignatureFee + (plan.ComputeUnitPrice*units+microLamportsPerLamport-1)/microLamportsPerLamport, err
}

// fetchRentBalance returns the lamports that wallet can spend, or an error if they do not pay for one token account.
// A payee can close its account and keep the rent, so the gas key never pays it.
func (q *queue) fetchRentBalance(ctx context.Context, wallet api.Address) (blockBalance, error) {
	lamports, slot, err := q.rpc.FetchLamports(ctx, wallet)
	balance := lamports - min(lamports, systemAccountRent)
	if err == nil && balance < solana.TokenAccountRent {
		err = newRejection(api.ProblemInsufficientFunds, "wallet %s needs a balance of %d lamports to pay the rent of the payee's USDC account",
			wallet, solana.TokenAccountRent+systemAccountRent)
	}
	return blockBalance{balance, slot}, err
}

package treasury

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

const (
	// refusalDelay and rejectionDelay separate a refused top-up from the next. The second follows a person's decision.
	refusalDelay   = time.Minute
	rejectionDelay = time.Hour
	// recentAge is the age up to which the relay is asked about a top-up before the chain is asked whether that has expired.
	recentAge = 5 * time.Minute
)

var errPendingApproval = errors.New("the top-up waits for approvers")

// A target is a wallet that has been low. Its fields only save calls and repeated reports.
type target struct {
	*Treasury
	id      string
	address api.Address

	// mutex is held by the wallet's one worker, and guards the fields below.
	mutex sync.Mutex
	// knownNumber is that of a top-up that exists, or zero.
	knownNumber uint64
	// finalResult is the relay's for the top-up finalRequestID.
	finalRequestID string
	finalResult    api.Settlement
	lastEvent      Event
}

// formatRequestID hashes walletID, which can be as long as a request ID. Running processes rely on the format.
func formatRequestID(walletID string, number uint64) string {
	return fmt.Sprintf("top-up:%.12x:%d", sha256.Sum256([]byte(walletID)), number)
}

func (t *target) report(event Event) {
	if event.Source, event.Wallet = t.SourceID, t.id; event != t.lastEvent {
		t.lastEvent = event
		t.Report(event)
	}
}

func (t *target) reportPayment(state State, payment *api.Payment, transactionID string) {
	t.report(Event{State: state, RequestID: payment.RequestID, Amount: payment.Intent.Amount, TransactionID: transactionID})
}

func (t *target) run(ctx context.Context) {
	err := t.activeWallets.Acquire(ctx, 1)
	if err == nil {
		err = t.topUpWallet(ctx)
		t.activeWallets.Release(1)
	}
	if err != nil && !errors.Is(err, errPendingApproval) && !errors.Is(ctx.Err(), context.Canceled) {
		t.report(Event{State: StateBlocked, Detail: err.Error()})
	}
}

// topUpWallet finishes the wallet's last top-up, and makes the next if the balance is still low.
func (t *target) topUpWallet(ctx context.Context) error {
	number, err := t.findLastNumber(ctx)
	if err != nil {
		return err
	}
	endBlock, err := t.finishTopUps(ctx, number)
	if err != nil {
		return err
	}
	read := t.Balances.FetchBalance(ctx, t.address)
	switch {
	case read.Amount == nil:
		return fmt.Errorf("the balance is unknown: %s", read.Error)
	case !read.IsBelow(t.Minimum):
		return nil
	case read.Block < endBlock:
		return fmt.Errorf("the RPC server answered from block %d, which may lack the last top-up; expected block %d or later", read.Block, endBlock)
	}
	payment, err := t.startTopUp(ctx, number+1, t.Target-*read.Amount)
	if err != nil {
		return err
	}
	if payment.Status != api.StatusSigned {
		return fmt.Errorf("top-up %s is %s: %s", payment.RequestID, payment.Status, payment.Reason.Message)
	}
	t.reportPayment(StateSigned, payment, "")
	if result := t.deliverPayment(ctx, payment); result.Outcome != api.OutcomeSettled {
		return fmt.Errorf("top-up %s is signed, and its settlement is %s: %s", payment.RequestID, result.Outcome, result.Detail)
	}
	return nil
}

func (t *target) getTopUp(ctx context.Context, number uint64) (*api.Payment, error) {
	return t.source.GetPayment(ctx, formatRequestID(t.id, number), 0)
}

// findLastNumber returns the number of a top-up whose successor does not exist, or zero. It makes a logarithmic number of reads.
func (t *target) findLastNumber(ctx context.Context) (uint64, error) {
	var missingNumber uint64
	for step := uint64(1); missingNumber != t.knownNumber+1; step *= 2 {
		if missingNumber != 0 {
			step = (missingNumber - t.knownNumber) / 2
		}
		switch _, err := t.getTopUp(ctx, t.knownNumber+step); {
		case err == nil:
			t.knownNumber += step
		case getProblemCode(err) == api.ProblemNotFound:
			missingNumber = t.knownNumber + step
		default:
			return 0, err
		}
	}
	return t.knownNumber, nil
}

// finishTopUps returns a block after which no top-up up to lastNumber can execute. Each was started after the end of
// its predecessors, so only the last one that may have a signature matters.
func (t *target) finishTopUps(ctx context.Context, lastNumber uint64) (endBlock uint64, _ error) {
	for number := lastNumber; number > 0; number-- {
		payment, err := t.getTopUp(ctx, number)
		if getProblemCode(err) == api.ProblemNotFound { // A recovery has lost it.
			t.knownNumber = 0
		}
		if err == nil {
			payment, err = t.completePayment(ctx, payment)
		}
		switch {
		case err != nil:
			return 0, err
		case payment.Status != api.StatusRefused || payment.HasUnknownOutcome():
			return t.findEndBlock(ctx, payment)
		case time.Now().Before(getRetryTime(payment)):
			return 0, fmt.Errorf("top-up %s was refused, and the next follows after %s: %s",
				payment.RequestID, getRetryTime(payment).UTC().Format(time.RFC3339), payment.Reason.Message)
		}
	}
	return 0, nil
}

func getRetryTime(refused *api.Payment) time.Time {
	if code := refused.Reason.Code; code == api.ReasonApprovalRejected || code == api.ReasonCanceled {
		return refused.DecidedAt.Add(rejectionDelay)
	}
	return refused.DecidedAt.Add(refusalDelay)
}

// startTopUp returns the final payment of a request ID, which another process may have started with another amount.
// The dry run keeps a cap that is used up from adding a refusal to the history in each round.
func (t *target) startTopUp(ctx context.Context, number uint64, amount api.Amount) (*api.Payment, error) {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: t.address, Amount: amount, Description: "Top-up of wallet " + t.id}
	check, err := t.Client.CheckPayment(ctx, t.Business, t.SourceID, api.CheckRequest{Intent: intent, PayeeWallet: t.id})
	if err != nil {
		return nil, err
	}
	var payment *api.Payment
	if check.Reason != nil {
		err = fmt.Errorf("the policy would refuse a top-up of %s: %s: %s", amount, check.Reason.Code, check.Reason.Message)
	} else {
		payment, err = t.submitPayment(ctx, formatRequestID(t.id, number), intent)
	}
	if err != nil {
		var readError error
		if payment, readError = t.getTopUp(ctx, number); readError != nil {
			return nil, err
		}
	}
	return t.completePayment(ctx, payment)
}

// submitPayment returns a refused or failed payment in place of its error.
func (t *target) submitPayment(ctx context.Context, requestID string, intent api.Intent) (*api.Payment, error) {
	source := t.source.WithPayeeWallet(t.id)
	payment, err := source.StartPayment(ctx, requestID, intent, source.NewRelayBuilder(t.Relay))
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return refused.Payment, nil
	}
	if failed, isFailed := errors.AsType[*client.FailedError](err); isFailed {
		return failed.Payment, nil
	}
	return payment, err
}

// completePayment returns payment in its final state, or errPendingApproval.
func (t *target) completePayment(ctx context.Context, payment *api.Payment) (_ *api.Payment, err error) {
	if !payment.Status.IsFinal() && payment.Intent.Payee != t.address {
		return nil, fmt.Errorf("request ID %s belongs to a payment to %s: cancel it", payment.RequestID, payment.Intent.Payee)
	}
	if payment.Status == api.StatusApproved || payment.Status == api.StatusSigning {
		if payment, err = t.submitPayment(ctx, payment.RequestID, payment.Intent); err != nil {
			return nil, err
		}
	}
	switch {
	case payment.Status == api.StatusPendingApproval:
		t.reportPayment(StatePendingApproval, payment, "")
		return nil, errPendingApproval
	case !payment.Status.IsFinal():
		return nil, fmt.Errorf("top-up %s is still %s", payment.RequestID, payment.Status)
	}
	return payment, nil
}

// deliverPayment waits for the relay's result. The caller's unit of activeWallets is free meanwhile.
func (t *target) deliverPayment(ctx context.Context, payment *api.Payment) api.Settlement {
	if t.finalRequestID == payment.RequestID {
		return t.finalResult
	}
	t.activeWallets.Release(1)
	settled, err := t.source.Deliver(ctx, payment, t.Relay)
	_ = t.activeWallets.Acquire(context.WithoutCancel(ctx), 1) // It fails only if its context ends.
	var result api.Settlement
	if unsettled, isUnsettled := errors.AsType[*client.UnsettledError](err); isUnsettled {
		result = unsettled.Settlement
	} else {
		result = api.Settlement{Outcome: api.OutcomeSettled, TransactionID: settled.TransactionID}
		t.reportPayment(StateSettled, payment, result.TransactionID)
	}
	if result.Outcome.IsFinal() {
		t.finalRequestID, t.finalResult = payment.RequestID, result
	}
	return result
}

// findEndBlock returns a block after which payment cannot execute: that of its transaction, or one in which it has expired.
// Whether an expired top-up has executed does not matter, so an old one needs no history from the relay or the RPC server.
func (t *target) findEndBlock(ctx context.Context, payment *api.Payment) (uint64, error) {
	rpc, err := t.Balances.ConnectServer(ctx, t.GetChain())
	if err != nil {
		return 0, err
	}
	if time.Since(payment.DecidedAt) > recentAge {
		if block, err := settlement.FindExpiryBlock(ctx, rpc, t.GetChain(), payment); !errors.Is(err, settlement.ErrMayExecute) {
			return block, err
		}
	}
	if payment.Status == api.StatusSigned {
		if result := t.deliverPayment(ctx, payment); result.Outcome.IsFinal() && result.TransactionID != "" {
			return rpc.FetchTransactionBlock(ctx, t.GetChain(), result.TransactionID)
		}
	}
	block, err := settlement.FindExpiryBlock(ctx, rpc, t.GetChain(), payment)
	if err != nil {
		return 0, fmt.Errorf("top-up %s has no final outcome: %w", payment.RequestID, err)
	}
	return block, nil
}

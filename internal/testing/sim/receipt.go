package sim

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// submitCommand passes request to the intake of set, and calls done exactly once.
func submitCommand(set *shard.Set, id cluster.Shard, request *logformat.Request, done func(ledger.Outcome, error)) {
	if err := set.Submit(intake.Command{Request: request, Shard: id, Timeout: history.MaxWait, Receiver: coordinator.ReceiverFunc(done)}); err != nil {
		done(ledger.Outcome{}, err)
	}
}

// submitWithReceipt is submitCommand, except that it passes on a refusal or an admin acknowledgement only
// once that has a receipt, as the HTTP server does. It verifies the receipt as an SDK does.
func (w *world) submitWithReceipt(set *shard.Set, request *logformat.Request, done func(ledger.Outcome, error)) {
	id := w.locateShard(request)
	submitCommand(set, id, request, func(outcome ledger.Outcome, err error) {
		var verdict receipt.VerdictLeaf
		switch {
		case err == nil && outcome.IsAcknowledgement():
			verdict = receipt.NewAcknowledgementLeaf(request.Key, request.Signature)
		case outcome.Payment != nil && outcome.Payment.Status == api.StatusRefused:
			verdict = receipt.NewRefusalLeaf(request.Business, outcome.Payment)
		default:
			done(outcome, err)
			return
		}
		set.GetShards()[id].CollectReceipt(verdict, func(collected *api.Receipt, err error) {
			if err != nil {
				done(ledger.Outcome{Problem: api.NewProblem(api.ProblemUnavailable, "%v", err)}, nil)
				return
			}
			if err := w.verifyReceipt(id, verdict.Leaf, collected); err != nil {
				w.fail("the receipt of %+v is invalid: %v", verdict.Key, err)
			}
			w.coverage["receipt "+string(collected.Level)]++
			done(outcome, nil)
		})
	})
}

// verifyReceipt takes any epoch that a node has activated. An SDK would repeat a call whose receipt is not of the newest.
func (w *world) verifyReceipt(id cluster.Shard, leaf api.Hash, collected *api.Receipt) error {
	return w.findNewestChain().Truncate(collected.Epoch).VerifyReceipt(id, leaf, collected)
}

package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// Observer learns what Apply does. Its methods run inside Apply and must not call Apply, Flush or a
// method that flushes.
type Observer interface {
	// AwaitsRequest reports whether a caller on this node waits for the request with that signature.
	AwaitsRequest(signature *[64]byte) bool
	// HandleOutcome gives the answer to a request for which AwaitsRequest returned true.
	HandleOutcome(signature *[64]byte, outcome Outcome)
	// HandlePayment reports that a payment was reserved, was evaluated again, changed its phase, or needs another
	// round because its seal named unusable keys. A payment that is refused at once was never open and is not reported.
	HandlePayment(*Payment)
	// HandleKeyBatch reports that a key batch was created or changed. Its dealings have no Data.
	HandleKeyBatch(*KeyBatch)
	// HandleEvent reports that a business has a new event, or another change that a long poll may await.
	HandleEvent(business string)
	// HandleTopic reports that topic.Key has lost a role, or that topic.Business has a new alert.
	HandleTopic(topic Topic)
	// HandleCheckpoint reports a logformat.Checkpoint in the entry being applied.
	HandleCheckpoint(logformat.Checkpoint)
}

// NoObserver is an Observer that ignores everything.
type NoObserver struct{}

// AwaitsRequest implements Observer.
func (NoObserver) AwaitsRequest(*[64]byte) bool { return false }

// HandleOutcome implements Observer.
func (NoObserver) HandleOutcome(*[64]byte, Outcome) {}

// HandlePayment implements Observer.
func (NoObserver) HandlePayment(*Payment) {}

// HandleKeyBatch implements Observer.
func (NoObserver) HandleKeyBatch(*KeyBatch) {}

// HandleEvent implements Observer.
func (NoObserver) HandleEvent(string) {}

// HandleTopic implements Observer.
func (NoObserver) HandleTopic(Topic) {}

// HandleCheckpoint implements Observer.
func (NoObserver) HandleCheckpoint(logformat.Checkpoint) {}

// Outcome is the answer to a request. Apart from Verifier and IsProvisional, exactly one field is set.
// Open may be used only on the Ledger's goroutine. The other fields are immutable, so any goroutine may
// read them.
type Outcome struct {
	Problem *api.Problem
	// IsProvisional is set only by Precheck. It means that the request could still take effect if someone sent
	// it again later. The leader must therefore put a logformat.Rejection of it in the log, and may return Problem
	// only after that has been applied.
	IsProvisional bool
	Payment       *api.Payment
	// Verifier is set if the signature of Payment comes from an entry that Apply did not verify.
	Verifier *state.RecordVerifier
	// Open is set for a PUT of a payment that is signing or sealed.
	Open           *Payment
	BusinessPolicy *api.BusinessPolicy
	Freeze         *api.BusinessFreeze
	WalletPolicy   *api.WalletPolicy
	Withdrawal     *api.Withdrawal
	Rotation       *api.AgentRotation
	Batch          *api.WalletBatch
	Reconciliation *api.ReconciliationResult
	Suspension     *api.Suspension
	DeniedPayees   *api.DeniedPayees
	// Pending is a change that waits for more admins.
	Pending *api.Change
	Wallets []api.Wallet
	// AwaitsKeys means that the wallets exist, but that three operators have not yet confirmed all their keys.
	// Once they have, Precheck of the same request returns the Wallets.
	AwaitsKeys bool
}

// The types of package state that an Observer and the Ledger's callers receive. Only the Ledger changes them.
type (
	// Payment is a payment in memory.
	Payment = state.Payment
	// Evaluation is the result of checking a payment against its policies.
	Evaluation = state.Evaluation
	// KeyBatch is the state of one key generation.
	KeyBatch = state.KeyBatch
	// Topic is what a long poll waits for.
	Topic = state.Topic
)

// DescribePayment returns p as the API shows it.
func (l *Ledger) DescribePayment(p *Payment) *api.Payment {
	description := p.Describe()
	if p.Phase.IsAwaiting() {
		description.ExpectedRefusal = l.store.PredictRefusal(&p.Record, p.Business, p.Wallet)
	}
	return description
}

func (l *Ledger) describeOutcome(p *Payment) Outcome {
	outcome := Outcome{Payment: l.DescribePayment(p)}
	if p.Record.Status == api.StatusSigned && p.EventSequence <= l.store.FindLastUnverifiedEvent(p.Business, l.meta.Version) {
		outcome.Verifier = &state.RecordVerifier{Chain: p.Wallet.Chain, Address: p.Wallet.Address}
	}
	return outcome
}

package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// confirmationTimeout bounds how long a creation whose wallets are ready waits for the signatures of the
// other operators that accepted their shares. Without them the wallets are returned as unconfirmed.
const confirmationTimeout = time.Second

// awaitsKeys reports whether the answer to a creation that has taken effect must still wait.
func (c *Coordinator) awaitsKeys(creation *SubmittedRequest) bool {
	if creation.confirmationDeadline == 0 {
		if c.config.Ledger.AwaitsKeys(creation.Request) {
			return true
		}
		creation.confirmationDeadline = c.now + confirmationTimeout
	}
	return c.now < creation.confirmationDeadline && c.config.Ledger.AwaitsConfirmations(creation.Request)
}

// answerCreation finishes a creation that has taken effect, or lets it wait for its keys. It does not check
// the request again, because the sender may have lost its role since.
func (c *Coordinator) answerCreation(creation *SubmittedRequest) error {
	if c.awaitsKeys(creation) {
		c.intake.awaitingKeys = append(c.intake.awaitingKeys, creation)
		return nil
	}
	outcome, err := c.config.Ledger.DescribeCreation(creation.Request)
	if err == nil {
		c.deliver(creation, outcome)
	}
	return err
}

// HandleKeyBatch takes a key batch that the ledger has created or changed.
func (c *Coordinator) HandleKeyBatch(batch *ledger.KeyBatch) {
	if len(batch.Dealings) == 0 {
		delete(c.dealers, batch.ID) // A new dealing attempt needs three new dealings.
	}
	if count := batch.Confirmed.Len(); count == cluster.Threshold || count > cluster.Threshold && !batch.AwaitsConfirmations() {
		c.recheckCreations()
	}
}

func (c *Coordinator) expireConfirmationWaits() {
	isExpired := func(s *SubmittedRequest) bool { return s.confirmationDeadline != 0 && c.now >= s.confirmationDeadline }
	if slices.ContainsFunc(c.intake.awaitingKeys, isExpired) {
		c.recheckCreations()
	}
}

func (c *Coordinator) recheckCreations() {
	c.intake.unchecked = append(c.intake.unchecked, c.intake.awaitingKeys...)
	c.intake.awaitingKeys = nil
}

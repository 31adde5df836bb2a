package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// endSigningBeforeVersion4 ends the signing of a detached, overdue payment. Only the replay of old entries needs it.
func (l *Ledger) endSigningBeforeVersion4(p *Payment) {
	expiresAt := cmp.Or(p.ApprovalDeadline, p.Record.ExpiresAt)
	if !l.hasRule(rule.ReplaceableExpiredBytes) || expiresAt <= l.meta.Head.Time || p.HasLateStop || p.Record.Withdrawal != nil {
		l.refuseAsExpired(p)
		return
	}
	p.Record.Status, p.Record.ExpiresAt = api.StatusApproved, expiresAt
	l.enterPhase(p, record.PhaseApproved)
	l.expireIfOverdue(p)
}

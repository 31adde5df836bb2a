package coordinator

import (
	"log/slog"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// slowPaymentDuration is the time at its leader from which a payment is logged.
	slowPaymentDuration = 400 * time.Millisecond
	slowLogInterval     = time.Second
)

// slowPayment describes the first payment of an opening. The others have the same stages from StageSign on.
type slowPayment struct {
	shard                  cluster.Shard
	request                *logformat.Request
	duration               time.Duration
	stages                 [StageCount]time.Duration
	signers, failedSigners cluster.OperatorSet
}

// slowLog holds the slowest payment of each slowLogInterval. It is safe for concurrent use.
type slowLog struct {
	mutex        sync.Mutex
	slowest      slowPayment
	paymentCount int
	nextLineAt   time.Duration
}

// recordIfSlow times an opening by its first member.
func (c *Coordinator) recordIfSlow(members []openingMember) {
	first := &members[0]
	b, waiter := first.payment.block, first.waiter
	if waiter == nil || c.now-waiter.arrivedAt < slowPaymentDuration || first.result == nil || b == nil {
		return
	}
	slow := slowPayment{shard: c.config.Shard, request: waiter.Request}
	if first.seal != nil {
		slow.signers = first.seal.Signers
	} else {
		slow.signers = first.pin.GetRound().Signers
	}
	// A retry may arrive after some of the stages.
	for stage, endedAt := range [StageCount]time.Duration{
		waiter.submittedAt, b.createdAt, b.enteredAt[phaseProposed], b.enteredAt[phaseSealed], b.enteredAt[phaseOpening], c.now,
	} {
		slow.stages[stage] = max(0, endedAt-waiter.arrivedAt-slow.duration)
		slow.duration += slow.stages[stage]
	}
	for operator := range cluster.AllOperators.All() {
		if b.failureCounts[operator-1] > 0 {
			slow.failedSigners = slow.failedSigners.With(operator)
		}
	}
	log := &c.service.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.paymentCount += len(members); slow.duration > log.slowest.duration {
		log.slowest = slow
	}
}

// LogSlowPayments writes at most one line in each slowLogInterval.
func (s *Service) LogSlowPayments(now time.Duration, logger *slog.Logger) {
	slow, paymentCount := s.slowLog.takeIfDue(now)
	if paymentCount == 0 {
		return
	}
	request := slow.request
	attributes := []any{
		"count", paymentCount, "longest", slow.duration.Round(time.Millisecond), "shard", slow.shard, "chain", request.Intent.Payee.Chain,
		"business", request.Business, "wallet", request.Wallet, "request_id", request.RequestID,
		"signers", slow.signers.ListNumbers(), "failed_signers", slow.failedSigners.ListNumbers(),
	}
	for stage := range StageCount {
		attributes = append(attributes, stage.String(), slow.stages[stage].Round(time.Millisecond))
	}
	logger.Info("slow payments", attributes...)
}

func (l *slowLog) takeIfDue(now time.Duration) (slowest slowPayment, paymentCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.paymentCount > 0 && now >= l.nextLineAt {
		slowest, paymentCount = l.slowest, l.paymentCount
		l.slowest, l.paymentCount, l.nextLineAt = slowPayment{}, 0, now+slowLogInterval
	}
	return slowest, paymentCount
}

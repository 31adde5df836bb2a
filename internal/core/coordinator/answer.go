package coordinator

import "github.com/cuvane/cuvane/internal/core/ledger"

// An answer is a payment that a worker passes to its receiver, because encoding it takes longer than deciding it.
type answer struct {
	receiver Receiver
	outcome  ledger.Outcome
}

// queueAnswer is submission.finish, except that a worker calls the receiver.
func (c *Coordinator) queueAnswer(submission *SubmittedRequest, outcome ledger.Outcome) {
	if submission.isFinished.CompareAndSwap(false, true) {
		c.service.Answers.Push(answer{submission.Receiver, outcome})
	}
}

func sendAnswers(answers []answer) {
	for i := range answers {
		answers[i].receiver.HandleResult(answers[i].outcome, nil)
	}
}

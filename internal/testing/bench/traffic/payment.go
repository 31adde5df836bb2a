package traffic

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// paymentTask follows one arrival to its final answer.
type paymentTask struct {
	*Generator
	id        history.PaymentID
	route     loadclient.Route
	isRetry   bool
	hotNumber int
	chain     api.Chain
	start     time.Time
	offset    time.Duration
	// lag is how long after its scheduled arrival the task began.
	lag time.Duration
}

func (t *paymentTask) run(ctx context.Context) {
	due := t.start.Add(t.offset)
	t.lag = time.Since(due)
	status := t.submit(ctx)
	t.Samples.recordFirstAnswer(t.offset, time.Since(t.start))
	if status == http.StatusAccepted && !t.isRetry {
		t.followUps.Go(func() { t.approve(ctx) })
		return
	}
	t.finish(t.classify(status), due)
}

func (t *paymentTask) submit(ctx context.Context) int {
	if len(t.SDKClients) > 0 {
		return t.submitWithSDK(ctx)
	}
	return t.putPayment(ctx, t.route, t.hotNumber != 0)
}

// putPayment sends the payment again for as long as a call ends with a replacement of its bytes.
func (t *paymentTask) putPayment(ctx context.Context, route loadclient.Route, isIsolated bool) int {
	for {
		builtAt, call := t.replacements.getBuildTime(t.id, 0), t.newPutCall(t.id)
		call.Route, call.IsIsolated = route, isIsolated
		if status := t.await(ctx, call); t.replacements.getBuildTime(t.id, 0) == builtAt {
			return status
		}
	}
}

// await makes a call that P5 covers, and returns its HTTP status, or 0 if its outcome is unknown.
func (t *paymentTask) await(ctx context.Context, call loadclient.Call) int {
	started := t.getTime()
	response, err := t.Client.Do(ctx, call)
	if err != nil {
		t.recordUnknownOutcome(started, err)
	} else {
		t.History.RecordWait(t.id, started, t.getTime())
	}
	return response.Status
}

// approve plays the approver, and then the agent that fetches its signature.
func (t *paymentTask) approve(ctx context.Context) {
	// The agent's second PUT needs a later timestamp, in milliseconds, than its first.
	delay := max(t.workload.ApprovalDelaySeconds.ToDuration(), time.Millisecond)
	if faults.SleepUntil(ctx, time.Now().Add(delay)) != nil {
		return
	}
	request := t.History.GetRequest(t.id)
	call := t.newReadCall(t.id, http.MethodPost, "/approvals")
	call.Key = &t.wallets[request.Wallet].business.approver
	var err error
	if call.Body, err = api.Encode(api.DecisionRequest{Decision: api.DecisionApprove, Intent: buildIntent(request)}); err != nil {
		t.reportError(err)
		return
	}
	approved := time.Now()
	t.History.RecordDecision(t.id, call.Key.Public, api.DecisionApprove, t.ConvertTime(approved))
	step, status := "approval", t.await(ctx, call)
	isExpected := status == http.StatusOK
	if isExpected {
		step, status = "PUT after the approval", t.putPayment(ctx, call.Route, false)
		isExpected = status != http.StatusAccepted
	}
	if !isExpected && status != 0 && status != http.StatusTooManyRequests {
		t.reportError(fmt.Errorf("the %s of payment %d (%s) got HTTP status %d", step, t.id, call.Target, status))
	}
	t.finish(t.classify(status), approved)
}

func (t *paymentTask) classify(status int) outcome {
	switch {
	case status == 0:
		return outcomeUnanswered
	case status == http.StatusTooManyRequests:
		t.shed.add(t.id)
		return outcomeShed
	case status == http.StatusConflict:
		return outcomeConflict
	case t.isRetry && carriesPayment(status):
		return outcomeRepeated
	case status == http.StatusOK:
		return outcomeSigned
	case status == http.StatusUnprocessableEntity:
		return outcomeRefused
	}
	return outcomeRejected
}

func (t *paymentTask) finish(result outcome, latencyStart time.Time) {
	t.Samples.record(t.offset, time.Since(t.start), sample{
		latency: toMicroseconds(time.Since(latencyStart)), lag: toMicroseconds(t.lag), hotNumber: uint32(t.hotNumber), outcome: result, chain: t.chain,
	})
}

func carriesPayment(status int) bool {
	return status == http.StatusOK || status == http.StatusAccepted || status == http.StatusUnprocessableEntity
}

func buildIntent(request history.Request) api.Intent {
	return api.Intent{Asset: api.AssetUSDC, Payee: request.Payee, Amount: request.Amount}
}

// newPutCall returns the agent's PUT of a payment. Each of its responses goes into the history.
func (g *Generator) newPutCall(id history.PaymentID) loadclient.Call {
	request := g.History.GetRequest(id)
	w := &g.wallets[request.Wallet]
	signedAt, builtAt := g.getTime(), g.replacements.getBuildTime(id, request.Sent)
	requestID, transaction := g.buildTransaction(id, request, builtAt)
	var query string
	var validUntil history.Time
	if request.Defect == "" { // A forged payee is to get its recorded refusal.
		milliseconds := int64(builtAt.Add(transactionLifetime)) / int64(time.Millisecond)
		query, validUntil = "?"+api.ValidUntilParameter+"="+strconv.FormatInt(milliseconds, 10), history.ConvertMilliseconds(milliseconds)
	}
	body, _ := api.Encode(api.PaymentRequest{Intent: buildIntent(request), Transaction: transaction}) // Only invalid UTF-8 is an error.
	return loadclient.Call{
		Method:    http.MethodPut,
		Target:    w.path + "/payments/" + requestID + query,
		Body:      body,
		Key:       &w.agent,
		Shard:     w.business.shard,
		Sender:    w.business.index,
		Timeout:   callTimeout,
		IsPayment: true,
		Observe: func(response loadclient.Response) {
			if response.Status == http.StatusTooManyRequests {
				return // The outcome is unknown, so there is nothing to record.
			}
			answer := g.parseAnswer(response, w, requestID)
			if payment := answer.Payment; payment != nil && putStatuses[payment.Status] != response.Status {
				g.reportError(fmt.Errorf("the PUT of payment %d got HTTP status %d with status %q", id, response.Status, payment.Status))
			}
			if problem := answer.Problem; problem != nil && problem.Code == api.ProblemTransactionRejected {
				if clusterTime := history.ConvertMilliseconds(problem.ClusterTime); clusterTime >= validUntil {
					g.replacements.replaceTransaction(id, builtAt, clusterTime)
				}
			}
			if response.Status == http.StatusConflict && g.replacements.getBuildTime(id, 0) != 0 {
				return // The conflict may be with its own other bytes, so Resolve reads the payment.
			}
			answer.SignedAt, answer.ValidUntil = signedAt, validUntil
			g.History.RecordAnswer(id, answer)
		},
	}
}

// newReadCall returns an admin's call on a payment's URL plus suffix. Each of its responses goes into the history.
func (g *Generator) newReadCall(id history.PaymentID, method, suffix string) loadclient.Call {
	request := g.History.GetRequest(id)
	w, requestID := &g.wallets[request.Wallet], formatRequestID(cmp.Or(request.ConflictsWith, id))
	call := w.business.newAdminCall(method, w.path+"/payments/"+requestID+suffix)
	call.Observe = func(response loadclient.Response) { g.History.RecordRead(id, g.parseAnswer(response, w, requestID)) }
	return call
}

// putStatuses gives the HTTP status of a PUT for each status of a payment.
var putStatuses = map[api.Status]int{
	api.StatusSigned:          http.StatusOK,
	api.StatusPendingApproval: http.StatusAccepted,
	api.StatusApproved:        http.StatusAccepted,
	api.StatusRefused:         http.StatusUnprocessableEntity,
	api.StatusFailed:          http.StatusUnprocessableEntity,
}

func (g *Generator) parseAnswer(response loadclient.Response, w *wallet, requestID string) history.Answer {
	answer := history.Answer{Sent: g.ConvertTime(response.Sent), Received: g.ConvertTime(response.Received)}
	if payment := new(api.Payment); carriesPayment(response.Status) && api.DecodePayment(response.Body, payment) == nil &&
		payment.RequestID == requestID && payment.Wallet == w.name {
		answer.Payment = payment
	} else {
		answer.Problem = response.ParseProblem()
	}
	return answer
}

package server

import (
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// Deny rules are in each operator's own configuration, so a dry run asks one node of each operator.

// minRuleQueryTimeout is how long a dry run waits for an operator, beyond three quorum round trips.
const minRuleQueryTimeout = 300 * time.Millisecond

// A ruleQuery asks whether a node's deny rules match a payment. The reply has status 403 if so, and otherwise 200.
type ruleQuery struct {
	business, wallet string
	// intent has no description.
	intent api.Intent
}

func appendRuleQuery(message []byte, id uint64, query *ruleQuery) []byte {
	message = codec.AppendBytes(codec.AppendBytes(appendMessageHeader(message, messageRuleQuery, id), query.business), query.wallet)
	message = append(append(message, byte(query.intent.Payee.Chain)), query.intent.Payee.Bytes[:]...)
	return codec.AppendUvarints(codec.AppendBytes(message, query.intent.Asset), uint64(query.intent.Amount))
}

func readRuleQuery(d *codec.Decoder) *ruleQuery {
	query := &ruleQuery{business: d.ReadString(), wallet: d.ReadString()}
	query.intent.Payee.Chain = api.Chain(d.ReadUint8())
	d.ReadFixed(query.intent.Payee.Bytes[:])
	query.intent.Asset, query.intent.Amount = d.ReadString(), api.Amount(d.ReadUvarint())
	return query
}

func (s *Server) answerRuleQuery(query *ruleQuery) *response {
	if s.config.Backend.IsDenied(query.business, query.wallet, &query.intent) {
		return &response{status: http.StatusForbidden}
	}
	return &response{status: http.StatusOK}
}

// applyDenyRules completes the result of a dry run.
func (s *Server) applyDenyRules(c *call, dryRun *ledger.DryRun) *api.CheckResult {
	result := &dryRun.CheckResult
	if dryRun.Intent == nil || !result.Allowed {
		return result
	}
	answering, denying := s.queryOperators(&ruleQuery{c.business, c.wallet, *dryRun.Intent}, c.deadline)
	if result.DeniedBy = denying.ListNumbers(); denying != 0 && (answering&^denying).Len() < cluster.Threshold {
		result.Allowed, result.ApprovalsRequired, result.Reason = false, 0, &api.Reason{
			Code:    api.ReasonSignerDisagreement,
			Message: fmt.Sprintf("the local rules of operators %v deny the payment, and fewer than %d others answer", result.DeniedBy, cluster.Threshold),
		}
	}
	return result
}

// queryOperators leaves the call at least half of its time until deadline.
func (s *Server) queryOperators(query *ruleQuery, deadline time.Time) (answering, denying cluster.OperatorSet) {
	addAnswer := func(node cluster.NodeID, answer *response) {
		if answering = answering.With(node.Operator()); answer.status == http.StatusForbidden {
			denying = denying.With(node.Operator())
		}
	}
	addAnswer(s.config.Self, s.answerRuleQuery(query))
	answers := make(responseChannel, cluster.OperatorCount)
	f := &forward{responder: answers}
	s.forwards.open(f)
	defer s.forwards.close(f)
	asked, message := answering, appendRuleQuery(nil, f.id, query)
	for _, node := range s.listNodes() {
		if !asked.Contains(node.ID.Operator()) && s.config.Peers.Send(node.ID, message) {
			asked = asked.With(node.ID.Operator())
		}
	}
	timeout := time.After(min(minRuleQueryTimeout+3*s.config.Backend.GetQuorumRoundTrip(), time.Until(deadline)/2))
	for asked&^answering != 0 {
		select {
		case answer := <-answers:
			addAnswer(answer.via, &answer)
		case <-timeout:
			return answering, denying
		}
	}
	return answering, denying
}

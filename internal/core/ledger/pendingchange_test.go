package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestPendingChangesOfABusinessAreBounded(t *testing.T) {
	// Summaries stand for the changes of other admins, whose requests would take seconds to sign and apply.
	b := state.Business{Policy: policy.NewBusiness(new(newBusinessPolicy()))}
	b.Proposals = slices.Repeat([]record.Proposal{{Proposer: unauthorized.key, CreatedAt: 1}}, record.MaxProposalsPerBusiness)
	b.Proposals[0].CreatedAt = 0
	if problem := checkProposalQuota(&b, admin1.key, urgencyNone, record.ProposalLifetime-1); problem == nil || problem.Code != api.ProblemQuotaExceeded {
		t.Errorf("the problem at the limit is %v, expected code %s", problem, api.ProblemQuotaExceeded)
	}
	if problem := checkProposalQuota(&b, admin1.key, urgencyNone, record.ProposalLifetime); problem != nil {
		t.Errorf("the problem after one change has expired is %v, expected none", problem)
	}
}

func TestStoredBodiesOfOneChangeAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	const fittingCount = record.MaxProposalSize/api.MaxBodySize - 1
	f, admins := newFixture(t), []actor{admin1}
	for i := range fittingCount + 1 {
		admins = append(admins, newActor(fmt.Sprint("voter", i)))
	}
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admins...) }), "ok")
	f.confirmKeys(admins[1:]...)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = len(admins) }), "ok")
	document := must(api.Encode(newCreation(newWalletPolicy(), "new")))
	// Padding makes different bodies of one change.
	sendVote := func(index int) Outcome {
		body := append(bytes.Repeat([]byte{' '}, api.MaxBodySize-len(document)-index), document...)
		return f.submit(f.signBody(admins[index], "POST", "/wallets", body))
	}
	for index := range fittingCount {
		f.expect(sendVote(index), "pending")
	}
	f.expect(sendVote(fittingCount), string(api.ProblemTooLarge))
}

package sim

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestRejectionOutlivesItsLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		edited, owner := *s.wallet.policy, s.wallet.business
		edited.Version, edited.PayeeLists = 2, []string{"vendors"}
		request := s.signRequest(s.credentials.admin, "PUT", s.wallet.getPath()+"/policy", &edited)
		requireRejection := func(expectedDetail string) {
			s.submit(request, func(answer response) {
				s.require(answer.Problem != nil && answer.Problem.Code == api.ProblemInvalidRequest, "the answer is %+v, expected a 400", answer)
				s.require(strings.Contains(answer.Problem.Detail, expectedDetail), "the problem is %v, expected %q in it", answer.Problem, expectedDetail)
			})
			s.waitForCalls(setupTimeout)
		}
		requireRejection("is not a list of the business policy")

		s.nodes[0].kill()
		withList := *owner.policy
		withList.Version, withList.PayeeLists = 2, map[string][]api.Address{"vendors": {}}
		s.history.RecordBusinessEdit(owner.id, &withList, s.getTime())
		s.submitChange(s.credentials.admin, "PUT", owner.getPath(), &withList, func(answer response) {
			owner.policy = &withList
			s.history.AcknowledgeBusinessEdit(owner.id, withList.Version, answer.received)
		})
		s.waitForCalls(setupTimeout)
		requireRejection("was rejected before")
		s.finish()
	})
}

func TestRequestFromTheFutureNeverTakesEffect(t *testing.T) {
	runScript(t, func(s *scenario) {
		const excess = 2 * time.Second
		admin, target := s.credentials.admin, s.wallet.getPath()+"/freeze"
		timestamp := s.getUnixMilli() + (api.MaxClockSkew + excess).Milliseconds()
		text := api.AppendSigningText(nil, api.Hash(s.credentials.clusterID), "POST", target, timestamp, nil)
		request := must(logformat.ParseRequest("POST", target, admin.key, timestamp, [64]byte(ed25519.Sign(admin.private, text)), nil))
		for _, expectedDetail := range []string{"from the cluster's time", "was rejected before"} {
			s.submit(request, func(answer response) {
				s.require(answer.Problem != nil && answer.Problem.Code == api.ProblemUnauthenticated, "the answer is %+v, expected a 401", answer)
				s.require(strings.Contains(answer.Problem.Detail, expectedDetail), "the problem is %v, expected %q in it", answer.Problem, expectedDetail)
			})
			s.waitForCalls(setupTimeout)
			s.runFor(2 * excess)
		}
		s.finish()
	})
}

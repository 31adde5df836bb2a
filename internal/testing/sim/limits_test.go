package sim

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestLargestRequestFitsALogEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		policy, admin, target, timestamp := *s.wallet.policy, s.credentials.admin, s.wallet.getPath()+"/policy", s.getUnixMilli()
		policy.Version++
		body := must(api.Encode(&policy))
		body = append(body, bytes.Repeat([]byte{' '}, api.MaxBodySize-len(body))...)
		text := api.AppendSigningText(nil, api.Hash(s.credentials.clusterID), "PUT", target, timestamp, body)
		request := must(logformat.ParseRequest("PUT", target, admin.key, timestamp, [64]byte(ed25519.Sign(admin.private, text)), body))
		s.history.RecordWalletEdit(s.wallet.id, &policy, s.getTime())
		s.submit(request, func(answer response) {
			s.require(answer.WalletPolicy != nil, "a body of %d bytes was answered with: %v", len(body), answer.Problem)
		})
		s.waitForCalls(10 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

func TestOversizedKeyProposalDoesNotStallTheShard(t *testing.T) {
	runScript(t, func(s *scenario) {
		sender := s.nodes[1]
		sender.isDishonest = true
		sender.process.Send(s.nodes[0].id, 0, &peerproto.KeyProposal{KeyMessage: logformat.KeyMessage{
			Kind: logformat.KeyRepair, Batch: 1, Operator: sender.id.Operator(), Data: make([]byte, replica.MaxEntryBytes),
		}})
		s.runFor(2 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

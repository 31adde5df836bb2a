package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func TestBusyLeaderSendsRecordsAheadOfTheLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		var previewCount int
		for _, n := range s.nodes {
			n.rewrite = func(sent *packet) []*packet {
				if _, message, _ := peerproto.DecodeMessage(sent.data); message != nil {
					if _, isPreview := message.(*peerproto.RecordPreview); isPreview {
						previewCount++
					}
				}
				return []*packet{sent}
			}
		}
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		s.require(previewCount == 0, "idle nodes got %d previews", previewCount)

		s.nodes[4].process.passDelay = time.Millisecond // It then reports that all its workers are busy.
		s.runFor(time.Second)
		read := s.newValidPayment()
		s.pay(read, api.StatusSigned)
		s.getPayment(read)
		s.waitForCalls(history.MaxWait)
		s.require(read.answer.Status == api.StatusSigned, "the read shows status %s, expected signed", read.answer.Status)

		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		openCount := len(s.monitor.references[0].ledger.ListOpenPayments())
		s.require(previewCount == 8 && openCount == 0, "two payments had %d previews, and %d are open: expected 8 and none", previewCount, openCount)
	})
}

package signer

import (
	"log/slog"
	"testing"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestSharesThatDoNotLoadRaiseAnAlarm(t *testing.T) {
	signer, abstentions := newStalledSigner()
	signer.config.Alarms = alarm.NewList(slog.New(slog.DiscardHandler))
	request := &logformat.Request{Kind: logformat.PutPayment}
	round := newRound(testLink, 0, &peerproto.SignRequest{Members: make([]peerproto.RoundMember, 1), Verified: []*logformat.Request{request}})
	round.approved = []approvedMember{{evaluation: &ledger.Evaluation{Request: request}, keys: new(ledger.KeyBatch)}}
	signer.signRounds([]*Round{round})
	if raised := signer.config.Alarms.GetAll(); abstentions.count != 1 || len(raised) != 1 || raised[0].Kind != alarm.MissingKeyFile {
		t.Errorf("%d abstentions and alarms %v, expected one abstention and %s", abstentions.count, raised, alarm.MissingKeyFile)
	}
}

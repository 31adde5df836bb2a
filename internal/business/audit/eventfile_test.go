package audit

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestVerifiedEventsHaveTheMarksOfLaterEvents(t *testing.T) {
	refuse := func(requestID string) api.Event {
		payment := &api.Payment{Wallet: walletID, RequestID: requestID, Status: api.StatusRefused, Intent: newIntent(1), Reason: &api.Reason{Code: api.ReasonExpired}}
		return api.Event{Payment: payment}
	}
	list := func(requestID string) api.Event {
		line := api.LostPayment{Wallet: walletID, RequestID: requestID, Payee: payee}
		return api.Event{Change: &api.Change{Kind: api.ChangeReconciliation, Reconciliation: &api.Reconciliation{Payments: []api.LostPayment{line}}}}
	}
	freeze := api.Event{Change: &api.Change{Kind: api.ChangeBusinessPolicy, LostSince: time.UnixMilli(1)}}
	for name, test := range map[string]struct {
		events   []api.Event
		expected []string
	}{
		"no recovery":             {[]api.Event{refuse("a")}, nil},
		"list of an earlier ID":   {[]api.Event{refuse("a"), freeze, refuse("b"), list("a"), refuse("c")}, []string{"a"}},
		"list of a later refusal": {[]api.Event{refuse("a"), freeze, refuse("b"), refuse("c"), list("b"), refuse("d")}, []string{"a", "b", "c"}},
	} {
		var spool, written bytes.Buffer
		marks, input, output := recoveryMarks{listIndexes: map[requestName]uint64{}}, bufio.NewWriter(&spool), bufio.NewWriter(&written)
		for i, event := range test.events {
			event.Sequence = uint64(1000*i + i + 1)
			marks.addEvent(&event, uint64(i+1))
			must(0, writeLine(input, &event))
		}
		must(0, input.Flush())
		must(0, marks.copyEvents(bytes.NewReader(spool.Bytes()), output))
		must(0, output.Flush())
		var marked []string
		must(0, readEvents(bytes.NewReader(written.Bytes()), func(event *api.Event, index uint64) error {
			if expected := uint64(1000*(len(test.events)-1)) + index; event.Sequence != expected {
				t.Errorf("%s: event %d has sequence %d, expected %d", name, index, event.Sequence, expected)
			}
			if event.Payment != nil && event.Payment.IsBeforeRecovery {
				marked = append(marked, event.Payment.RequestID)
			}
			return nil
		}))
		if !slices.Equal(marked, test.expected) {
			t.Errorf("%s: %v have before_recovery, expected %v", name, marked, test.expected)
		}
	}
}

package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/console"
)

// consoleSettlementWait is short, because a person waits in a dialog. The relay goes on after it.
const consoleSettlementWait = 15 * time.Second

// newWithdrawalSender returns the part of `cuvane withdraw` that follows the vote.
func (s *session) newWithdrawalSender(urls rpcURLs) console.WithdrawalSender {
	return func(ctx context.Context, change *api.Change) (*console.SentWithdrawal, error) {
		copied, output := *s, new(bytes.Buffer)
		copied.ctx, copied.printer = ctx, &printer{output: bufio.NewWriter(output), messages: io.Discard, isJSON: true}
		err := copied.sendAuthorizedWithdrawal(change, urls[change.Withdrawal.Payee.Chain])
		if err := cmp.Or(copied.output.Flush(), err); output.Len() == 0 {
			return nil, err
		}
		sent := new(console.SentWithdrawal)
		if err != nil {
			sent.Failure = err.Error()
		}
		return sent, json.Unmarshal(output.Bytes(), sent)
	}
}

// sendAuthorizedWithdrawal prints the payment once the cluster has decided on it. rpcURL may be empty.
func (s *session) sendAuthorizedWithdrawal(change *api.Change, rpcURL string) error {
	options := &withdrawOptions{withdrawal: *change.Withdrawal, requestID: change.RequestID, relay: relayOptions{s.getRelayURL(""), consoleSettlementWait}}
	if options.rpcURL = rpcURL; change.Withdrawal.Asset != api.AssetUSDC {
		options.relay.url = ""
	}
	relay, err := s.selectWithdrawalRelay(options)
	if err != nil {
		return err
	}
	options.rpcURL = cmp.Or(rpcURL, s.getRPCURL(change.Withdrawal.Payee.Chain))
	wallet, err := s.client.OpenWallet(s.ctx, s.business, change.Wallet)
	if err != nil {
		return err
	}
	builder, err := s.selectWithdrawalBuilder(wallet, change.Wallet, options, relay)
	if err = cmp.Or(err, s.checkWithdrawalServer(options)); err != nil {
		return err
	}
	return s.sendWithdrawal(wallet, change.Wallet, options, builder, relay, nil)
}

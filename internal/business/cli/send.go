package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

// relayOptions holds the flags of a command that can send through a relay.
type relayOptions struct {
	url            string
	settlementWait time.Duration
}

func addRelayURLFlag(command *cobra.Command, url *string) {
	command.Flags().StringVar(url, "relay-url", "", "the `URL` of the relay that pays the fee ($CUVANE_RELAY_URL, or the profile's)")
}

func (o *relayOptions) addFlags(command *cobra.Command) {
	addRelayURLFlag(command, &o.url)
	command.Flags().DurationVar(&o.settlementWait, "settlement-wait", time.Hour, "with a relay, wait this long for a finalized block")
}

var (
	errNoRelay            = errors.New("--submit needs a relay: pass --relay-url, or run `cuvane profile set NAME --relay-url URL`")
	errRelayWithoutSubmit = errors.New("--relay-url needs --submit")
)

func (s *session) getRelayURL(flagValue string) string {
	return cmp.Or(flagValue, os.Getenv("CUVANE_RELAY_URL"), s.profile.RelayURL)
}

// selectRelay returns nil if no relay is configured. A development cluster's relay reaches only the verifier, so it
// does not count if the command has an RPC server.
func (s *session) selectRelay(flagValue string, hasRPCServer bool) (*client.Relay, error) {
	url := s.getRelayURL(flagValue)
	if url == "" && s.profile.VerifierURL != "" && !hasRPCServer {
		// `cuvane verifier` has no relay unless it gets --relay-config.
		if hasRelay, err := chainapi.NewClient(s.profile.VerifierURL).HasPath(s.ctx, devcluster.RelayPath+"/v1/status"); !hasRelay {
			return nil, err
		}
		url = s.profile.VerifierURL + devcluster.RelayPath
	}
	if url == "" {
		return nil, nil
	}
	return client.NewRelay(url)
}

// deliverPayment prints a signed payment with its settlement, and returns nil only if it has settled.
func (s *session) deliverPayment(wallet *client.Wallet, payment *api.Payment, relay *client.Relay, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(s.ctx, max(wait, time.Second))
	defer cancel()
	var reported api.Settlement
	start := time.Now()
	reportProgress := func(_ *api.Payment, state api.Settlement) {
		if state != reported && time.Since(start) > time.Second {
			reported = state
			s.printMessage("Waiting: %s", strings.TrimSuffix(state.Detail+": "+state.TransactionID, ": "))
		}
	}
	if s.messages != io.Discard { // The deliveries of a sweep share relay.
		relay.ReportProgress = reportProgress
	}
	state := api.Settlement{Outcome: api.OutcomeSettled}
	settled, verdict := wallet.Deliver(ctx, payment, relay)
	if unsettled, isUnsettled := errors.AsType[*client.UnsettledError](verdict); !isUnsettled {
		state.TransactionID = settled.TransactionID
	} else if state = unsettled.Settlement; state.Outcome.IsFinal() {
		verdict = &exitError{exitNotExecuted, verdict}
	}
	result := paymentResult{Payment: payment, TransactionID: state.TransactionID, Settlement: state.Outcome}
	text := formatPayment(payment) + formatFields(field{"Chain tx ID", state.TransactionID}, field{"Settlement", string(state.Outcome)})
	return cmp.Or(s.printResult(result, text), verdict)
}

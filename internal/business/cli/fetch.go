package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/client/x402"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/mcpserver"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

// maxResourceSize applies only where a body is held in memory.
const maxResourceSize = 256 << 20

func newFetchCommand() *cobra.Command {
	var input mcpserver.FetchInput
	command := &cobra.Command{
		Use: "fetch WALLET REQUEST_ID [URL]", Short: "Buy an HTTP resource from an x402 seller, with an agent's key",
		Long: `Send an HTTP request, pay its x402 seller if that asks for it, and print the response's body.

REQUEST_ID names the purchase. Repeating the command never pays twice, although a seller that is
paid may not deliver again. With a development cluster, URL defaults to its sample seller.

The exit codes are those of pay. A terminal gets the body with its control characters escaped.`,
		Example: `  cuvane fetch purchasing report-1 --key agent --fund
  cuvane fetch purchasing search-1 https://seller.example/search --key agent --body '{"query":"weather"}' --max-amount 0.05`,
		Args: cobra.RangeArgs(2, 3), ValidArgsFunction: completeWallet,
	}
	flags := command.Flags()
	flags.StringVar(&input.MaxAmount, "max-amount", "1", "the highest price to accept, in `dollars`")
	flags.StringVar(&input.Method, "method", "", "the HTTP `method` (default GET, or POST with --body)")
	flags.StringVar(&input.Body, "body", "", "the request's body, as `text`")
	flags.StringVar(&input.ContentType, "content-type", "", "the body's media `type` (default JSON or plain text, by its content)")
	flags.StringVar(&input.Description, "description", "", "the `text` that approvers see beside the URL")
	funds := flags.Bool("fund", false, "development cluster: give the wallet the test USDC that it lacks")
	return defineRemote(command, func(s *session, arguments []string) error {
		input.RequestID, input.URL = arguments[1], s.profile.VerifierURL+chainapi.SellerPath
		if len(arguments) == 3 {
			input.URL = arguments[2]
		} else if s.profile.VerifierURL == "" {
			return errors.New("URL is missing, and only a profile that was made with --dev has a sample seller")
		}
		response, payment, err := s.buyResource(arguments[0], input, *funds)
		if err != nil {
			return convertPurchaseError(err)
		}
		defer response.Body.Close()
		file, isFile := command.OutOrStdout().(*os.File)
		return s.printResource(response, payment, isFile && term.IsTerminal(int(file.Fd())))
	})
}

func (s *session) buyResource(walletID string, input mcpserver.FetchInput, funds bool) (*http.Response, *api.Payment, error) {
	request, purchase, err := input.PreparePurchase(s.ctx)
	if err != nil {
		return nil, nil, err
	}
	wallet, err := s.client.OpenWallet(s.ctx, s.business, walletID)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; an earlier command may have paid, so keep request ID %s", err, purchase.ID)
	}
	relay, err := s.selectRelay("", false)
	if err != nil {
		return nil, nil, err
	}
	buyer, err := s.newBuyer(wallet, relay, nil)
	if err != nil {
		return nil, nil, err
	}
	buyer.HTTPClient = nil // A person chose the URL, so it may be private.
	if funds {
		chain, err := s.getVerifier()
		if err != nil {
			return nil, nil, err
		}
		buyer.CheckFunds = func(ctx context.Context, _ string, intent api.Intent) error {
			return fundShortfall(ctx, chain, wallet.PayerAddress(), intent.Amount)
		}
	}
	if err := mcpserver.MatchStoredPurchase(s.ctx, wallet, &purchase); err != nil {
		return nil, nil, err
	}
	return buyer.Fetch(request, purchase)
}

func convertPurchaseError(err error) error {
	if pending, ok := errors.AsType[*x402.PendingApprovalError](err); ok {
		payment := pending.Payment
		return &exitError{exitPending, fmt.Errorf("%w; repeat this command after `cuvane approve %s %s`", err, payment.Wallet, payment.RequestID)}
	}
	if _, ok := errors.AsType[*x402.UnusablePaymentError](err); ok {
		return &exitError{exitNotExecuted, err}
	}
	if payment, _ := unwrapVerdict(nil, err); payment != nil {
		return getVerdict(payment)
	}
	return err
}

// fetchResult is the JSON output of fetch.
type fetchResult struct {
	HTTPStatus  int          `json:"http_status"`
	ContentType string       `json:"content_type"`
	Body        []byte       `json:"body_base64"`
	Payment     *api.Payment `json:"payment,omitzero"`
}

func (s *session) printResource(response *http.Response, payment *api.Payment, isTerminal bool) error {
	if payment != nil {
		s.printMessage("Paid $%s to %s.", display.FormatAmount(payment.Intent.Amount), payment.Intent.Payee)
	}
	var body []byte
	var err error
	if s.isJSON || isTerminal {
		body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResourceSize))
		result := fetchResult{response.StatusCode, response.Header.Get("Content-Type"), body, payment}
		err = errors.Join(err, s.printResult(result, string(body)))
	} else {
		_, err = io.Copy(s.output, response.Body)
	}
	switch {
	case err != nil && payment != nil:
		return fmt.Errorf("%w: payment %s was sent, and its response is incomplete: %w", client.ErrOutcomeUnknown, payment.RequestID, err)
	case err == nil && response.StatusCode >= http.StatusBadRequest:
		return fmt.Errorf("the seller answered with HTTP status %d, and asked for no payment", response.StatusCode)
	}
	return err
}

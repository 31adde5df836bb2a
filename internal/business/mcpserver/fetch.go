package mcpserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"time"
	"unicode/utf8"

	"code.dny.dev/ssrf"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/client/x402"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// fetchTimeout is below the 60 seconds that the reference MCP client allows a tool call.
	fetchTimeout  = 50 * time.Second
	maxBodySize   = 1 << 20
	maxHeaderSize = 256 << 10
	// maxEncodedBodySize bounds a text as JSON. A result has it twice, once escaped again, and the reference MCP client
	// disconnects at a message of 10 MiB.
	maxEncodedBodySize = 3 << 20
)

type fetchInput struct {
	RequestID string `json:"request_id" jsonschema:"The purchase's own ID. Use the same one for every attempt, and another one for each other purchase."`
	URL       string `json:"url" jsonschema:"The http or https URL to get."`
	MaxAmount string `json:"max_amount" jsonschema:"The highest price to accept, in US dollars with at most six decimals, such as 0.05."`
}

type fetchOutput struct {
	// Payment is nil if the seller asked for none.
	Payment     *api.Payment `json:"payment,omitempty"`
	HTTPStatus  int          `json:"http_status"`
	ContentType string       `json:"content_type,omitempty"`
	IsTruncated bool         `json:"truncated,omitempty"`
	Body        string       `json:"body,omitempty"`
	// BinaryBody replaces a body that is not UTF-8, or that exceeds maxEncodedBodySize.
	BinaryBody []byte `json:"body_base64,omitempty"`
}

// NewSellerClient returns an HTTP client that connects only to public addresses and to privateSellers. The check applies
// to each connection, so neither a DNS answer nor a redirect evades it. The client uses no proxy, which would hide the address.
func NewSellerClient(privateSellers []netip.AddrPort) *http.Client {
	guard := ssrf.New(ssrf.WithAnyPort())
	dialer := &net.Dialer{Control: func(network, address string, connection syscall.RawConn) error {
		if target, err := netip.ParseAddrPort(address); err == nil && slices.Contains(privateSellers, target) {
			return nil
		}
		return guard.Safe(network, address, connection)
	}}
	return &http.Client{Transport: httppool.NewTransport(&http.Transport{
		DialContext: dialer.DialContext, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxHeaderSize,
	})}
}

func (w *Wallet) fetchPaid(ctx context.Context, input fetchInput) (any, error) {
	maxAmount, err := api.ParseAmount(input.MaxAmount)
	if err != nil || maxAmount == 0 {
		return nil, fmt.Errorf("max_amount is %.80q, expected a positive number of dollars with at most six decimals, such as 0.05", input.MaxAmount)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, input.URL, nil)
	if err != nil {
		return nil, err
	}
	response, payment, err := w.Buyer.Fetch(request, x402.Purchase{ID: input.RequestID, MaxAmount: maxAmount, SkipsApprovalWait: true})
	if pending, isPending := errors.AsType[*x402.PendingApprovalError](err); isPending {
		return paymentOutput{pending.Payment, "This call sent no payment. Wait with get_payment while the status is pending_approval, then repeat fetch_paid, not pay, with the same arguments."}, nil
	} else if err != nil {
		return nil, addFetchNextStep(err)
	}
	defer response.Body.Close()
	output, err := readResource(response)
	if err != nil && payment != nil {
		err = addFetchNextStep(fmt.Errorf("%w: payment %q was sent: %w", client.ErrOutcomeUnknown, input.RequestID, err))
	}
	output.Payment = payment
	return output, err
}

func readResource(response *http.Response) (fetchOutput, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize+1))
	if err != nil {
		return fetchOutput{}, fmt.Errorf("read the seller's response: %w", err)
	}
	output := fetchOutput{HTTPStatus: response.StatusCode, ContentType: response.Header.Get("Content-Type"), IsTruncated: len(body) > maxBodySize}
	if output.IsTruncated {
		size := maxBodySize
		for size > maxBodySize-utf8.UTFMax && !utf8.RuneStart(body[size]) {
			size--
		}
		body = body[:size]
	}
	if encoded, _ := json.Marshal(string(body)); utf8.Valid(body) && len(encoded) <= maxEncodedBodySize {
		output.Body = string(body)
	} else {
		output.BinaryBody = body
	}
	return output, nil
}

func addFetchNextStep(err error) error {
	if _, isUnusable := errors.AsType[*x402.UnusablePaymentError](err); isUnusable {
		return fmt.Errorf("%w. Do not pay again; ask a person to run `cuvane settlement`", err)
	}
	if errors.Is(err, ssrf.ErrProhibitedIP) {
		return fmt.Errorf("%w. The address is private, and only a person can allow it, with `cuvane mcp --private-seller`. Report it, and keep the request_id", err)
	}
	if _, isRejected := errors.AsType[*x402.StatusError](err); isRejected {
		return fmt.Errorf("%w. After three failures, ask a person to run `cuvane settlement`: a seller that is already paid may not deliver again", addNextStep(err, "fetch_paid"))
	}
	return addNextStep(err, "fetch_paid")
}

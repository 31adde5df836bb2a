package mcpserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"code.dny.dev/ssrf"
	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/sync/singleflight"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/client/x402"
)

const (
	// fetchTimeout is below the 60 seconds that the reference MCP client allows a tool call.
	fetchTimeout = 50 * time.Second
	// maxDescribedURLSize and maxDescriptionSize keep a purchase's description within api.MaxDescriptionSize.
	maxDescribedURLSize, maxDescriptionSize = 400, 500
	keptResponseCount                       = 32
)

var fetchMethods = []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}

// unescapedQueryText matches what a browser percent-encodes in a query, and package url sends as it is.
var unescapedQueryText = regexp.MustCompile(`[ "<>[:^ascii:]]+`)

// FetchInput holds the arguments of fetch_paid and of `cuvane fetch`.
type FetchInput struct {
	RequestID   string `json:"request_id" jsonschema:"The purchase's own ID. Use the same one for every attempt, and another one for each other purchase."`
	URL         string `json:"url" jsonschema:"The http or https URL."`
	MaxAmount   string `json:"max_amount" jsonschema:"The highest price to accept, in US dollars with at most six decimals, such as 0.05."`
	Method      string `json:"method,omitempty" jsonschema:"GET, POST, PUT, PATCH or DELETE. The default is POST with a body, and otherwise GET."`
	Body        string `json:"body,omitempty" jsonschema:"The request's body, such as JSON text."`
	ContentType string `json:"content_type,omitempty" jsonschema:"The body's media type. The default is application/json for JSON, and otherwise text/plain."`
	Description string `json:"description,omitempty" jsonschema:"What is bought and why. Approvers read it beside the URL."`
}

func (i FetchInput) newRequest(ctx context.Context) (*http.Request, error) {
	defaultMethod, defaultType := http.MethodGet, ""
	if i.Body != "" {
		if defaultMethod, defaultType = http.MethodPost, "text/plain; charset=utf-8"; jsontext.Value(i.Body).IsValid() {
			defaultType = "application/json"
		}
	}
	method := cmp.Or(strings.ToUpper(i.Method), defaultMethod)
	switch {
	case !slices.Contains(fetchMethods, method):
		return nil, fmt.Errorf("method is %.80q, expected one of %q", i.Method, fetchMethods)
	case method == http.MethodGet && i.Body != "":
		return nil, errors.New("method is GET and the request has a body, expected another method or no body")
	case len(i.Description) > maxDescriptionSize:
		return nil, fmt.Errorf("description has %d bytes, expected at most %d", len(i.Description), maxDescriptionSize)
	}
	request, err := http.NewRequestWithContext(ctx, method, i.URL, strings.NewReader(i.Body))
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = unescapedQueryText.ReplaceAllStringFunc(request.URL.RawQuery, url.PathEscape)
	if contentType := cmp.Or(i.ContentType, defaultType); contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	return request, nil
}

// describePurchase starts with what the model cannot misstate. It omits the query and the URL's credentials, and ends
// with a hash of the whole request, so that the cluster answers another request under the same ID with a conflict.
func (i FetchInput) describePurchase(request *http.Request) string {
	host, _ := httpguts.PunycodeHostPort(request.URL.Host) // A Unicode name can look like another. After an error the request fails too.
	location := request.URL.Scheme + "://" + host + request.URL.EscapedPath()
	if len(location) > maxDescribedURLSize {
		location = location[:maxDescribedURLSize] + "…"
	}
	description := request.Method + " " + location
	if i.Description != "" {
		description += ": " + i.Description
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%s\n%s", request.Method, i.URL, request.Header.Get("Content-Type"), i.Body))
	return fmt.Sprintf("%s #%x", description, hash[:16])
}

// PreparePurchase returns the request, with a purchase that waits for no approver.
func (i FetchInput) PreparePurchase(ctx context.Context) (*http.Request, x402.Purchase, error) {
	maxAmount, err := api.ParseAmount(i.MaxAmount)
	if err != nil || maxAmount == 0 {
		return nil, x402.Purchase{}, fmt.Errorf("max_amount is %.80q, expected a positive number of dollars with at most six decimals, such as 0.05", i.MaxAmount)
	}
	request, err := i.newRequest(ctx)
	if err != nil {
		return nil, x402.Purchase{}, err
	}
	return request, x402.Purchase{ID: i.RequestID, Description: i.describePurchase(request), MaxAmount: maxAmount, SkipsApprovalWait: true}, nil
}

// MatchStoredPurchase returns a conflict if the purchase's ID belongs to another request. It may change the description.
func MatchStoredPurchase(ctx context.Context, wallet *client.Wallet, purchase *x402.Purchase) error {
	switch stored, err := wallet.GetPayment(ctx, purchase.ID, 0); {
	case err != nil || stored.HasUnknownOutcome() || stored.Intent.Description == purchase.Description:
	case stored.Intent.Description == "": // An SDK began this purchase, and recorded no request to compare.
		purchase.Description = ""
	default: // The cluster would find the conflict too, but only after the seller has got the request.
		return api.NewProblem(api.ProblemRequestIDConflict, "request_id %q belongs to a payment with status %s and description %q. Continue that purchase with its "+
			"own tool and arguments, and use a new request_id only for another purchase", purchase.ID, stored.Status, stored.Intent.Description)
	}
	return nil //nolint:nilerr // After a failed read, the cluster still finds the conflict.
}

// fetcher completes a purchase even if the host abandons its call, and keeps the response for the retry. Some hosts allow
// a call only 5 s, and a seller that is paid may not deliver again.
type fetcher struct {
	*Wallet
	serverContext context.Context
	purchases     singleflight.Group
	responses     *lru.Cache[string, fetchOutput]
}

func newFetcher(serverContext context.Context, wallet *Wallet) *fetcher {
	responses, _ := lru.New[string, fetchOutput](keptResponseCount) // Only a size below 1 is an error.
	return &fetcher{Wallet: wallet, serverContext: serverContext, responses: responses}
}

func (f *fetcher) fetchPaid(ctx context.Context, input FetchInput) (any, error) {
	request, purchase, err := input.PreparePurchase(f.serverContext)
	if err != nil {
		return nil, err
	}
	key := purchase.ID + " " + purchase.Description
	select {
	case result := <-f.purchases.DoChan(key, func() (any, error) { return f.buyResource(request, purchase, key) }):
		if output, isResponse := result.Val.(fetchOutput); isResponse && output.Payment == nil { // A free response is kept only until a call returns it.
			f.responses.Remove(key)
		}
		return result.Val, result.Err
	case <-ctx.Done():
		return nil, addNextStep(fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, ctx.Err()), "fetch_paid")
	}
}

func (f *fetcher) buyResource(request *http.Request, purchase x402.Purchase, key string) (any, error) {
	if output, isKept := f.responses.Get(key); isKept {
		return output, nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), fetchTimeout)
	defer cancel()
	if err := MatchStoredPurchase(ctx, f.Handle, &purchase); err != nil {
		return nil, err
	}
	response, payment, err := f.Buyer.Fetch(request.WithContext(ctx), purchase)
	if pending, isPending := errors.AsType[*x402.PendingApprovalError](err); isPending {
		return paymentOutput{pending.Payment, "This call sent no payment. Wait with get_payment while the status is pending_approval, then repeat fetch_paid, not pay, with the same arguments."}, nil
	} else if err != nil {
		return nil, addFetchNextStep(err)
	}
	defer response.Body.Close()
	output, err := readResource(response, f.OutputDirectory)
	switch {
	case err != nil && payment == nil:
		return nil, err
	case err != nil:
		return nil, addFetchNextStep(fmt.Errorf("%w: payment %q was sent: %w", client.ErrOutcomeUnknown, purchase.ID, err))
	case payment != nil:
		output.Payment = &paymentSummary{payment.RequestID, payment.Status, payment.Intent}
	}
	f.responses.Add(key, output)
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

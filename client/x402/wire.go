package x402

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
)

const (
	offerHeader = "Payment-Required"
	// maxBodySize is the reference client's limit on the body of a response with offers.
	maxBodySize       = 1 << 20
	paymentIdentifier = "payment-identifier"
)

// paymentHeaders has the header that carries a payment in each version of x402.
var paymentHeaders = map[int]string{1: "X-Payment", 2: "Payment-Signature"}

// paymentRequired is the content of a response with status 402.
type paymentRequired struct {
	Version    jsontext.Value   `json:"x402Version"`
	Error      jsontext.Value   `json:"error"`
	Resource   jsontext.Value   `json:"resource"`
	Accepts    []jsontext.Value `json:"accepts"`
	Extensions jsontext.Value   `json:"extensions"`
}

func (r *paymentRequired) getVersion() int { return int(min(parseInteger(r.Version), math.MaxInt32)) }

// paymentPayload is the content of a payment's header. Version 1 has Scheme and Network, and version 2 the later fields.
type paymentPayload struct {
	Version    int            `json:"x402Version"`
	Payload    map[string]any `json:"payload"`
	Scheme     string         `json:"scheme,omitzero"`
	Network    string         `json:"network,omitzero"`
	Resource   jsontext.Value `json:"resource,omitzero"`
	Accepted   jsontext.Value `json:"accepted,omitzero"`
	Extensions jsonObject     `json:"extensions,omitempty"`
}

func decodeHeader(value string, target any) error {
	encoding, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "="))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoding, target, sellerJSON)
}

// errOfferInterrupted is a network error, so it says nothing about the offers.
var errOfferInterrupted = errors.New("read the response with HTTP status 402")

// readPaymentRequired consumes response. Version 2 puts the offers in a header, and version 1 in the body.
func readPaymentRequired(response *http.Response) (*paymentRequired, error) {
	defer response.Body.Close()
	var required paymentRequired
	if value := response.Header.Get(offerHeader); value != "" {
		if err := decodeHeader(value, &required); err != nil {
			return nil, fmt.Errorf("the response with HTTP status 402 has an invalid header %s: %.*s", offerHeader, maxReasonLength, err.Error())
		}
		return &required, nil
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBodySize))
	if err == nil {
		err = json.Unmarshal(body, &required, sellerJSON)
	} else if !hasType[*http.MaxBytesError](err) {
		return nil, fmt.Errorf("%w: %w", errOfferInterrupted, err)
	}
	if err == nil && required.getVersion() != 1 {
		err = fmt.Errorf("x402Version is %d", required.getVersion())
	}
	if err != nil {
		return nil, fmt.Errorf("the response with HTTP status 402 has neither the header %s of x402 version 2 nor a body of version 1 with at most %d bytes: %.*s",
			offerHeader, maxBodySize, maxReasonLength, err.Error())
	}
	return &required, nil
}

// readStatusError consumes response.
func readStatusError(response *http.Response) *StatusError {
	defer response.Body.Close()
	var settlement struct {
		ErrorReason string `json:"errorReason"`
	}
	err := decodeHeader(cmp.Or(response.Header.Get("Payment-Response"), response.Header.Get("X-Payment-Response")), &settlement)
	if err != nil && response.StatusCode == http.StatusPaymentRequired {
		if required, err := readPaymentRequired(response); err == nil {
			_ = json.Unmarshal(required.Error, &settlement.ErrorReason, sellerJSON) // Only a string is a reason.
		}
	}
	return &StatusError{StatusCode: response.StatusCode, Header: response.Header, Reason: settlement.ErrorReason}
}

// validate returns an error if the seller would reject every payment of this package.
func (r *paymentRequired) validate() error {
	if paymentHeaders[r.getVersion()] == "" {
		return fmt.Errorf("x402Version is %d, expected 1 or 2", r.getVersion())
	}
	if len(r.Accepts) == 0 {
		return errors.New("the seller's accepts must be an array of at least one offer")
	}
	for name, extension := range parseObject(r.Extensions) {
		if name != paymentIdentifier && parseObject(parseObject(extension)["info"])["required"].Kind() == 't' {
			return fmt.Errorf("the seller requires the extension %.80q, and only %q is supported", name, paymentIdentifier)
		}
	}
	return nil
}

// setPaymentIdentifier completes that extension if the seller declares it. The identifier derives from the signature,
// so every retry has the same one, and nobody can predict it and use it first.
func setPaymentIdentifier(extensions jsonObject, payment *api.Payment) (err error) {
	if !extensions.hasValue(paymentIdentifier) {
		return nil
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "cuvane-payment-identifier-v1\n%s\n%s", payment.RequestID, base64.StdEncoding.EncodeToString(payment.Signature)))
	extension := parseObject(extensions[paymentIdentifier])
	info := parseObject(extension["info"])
	info["id"] = fmt.Appendf(nil, `"pay_%x"`, hash[:16])
	if extension["info"], err = json.Marshal(info, sellerJSON); err == nil {
		extensions[paymentIdentifier], err = json.Marshal(extension, sellerJSON)
	}
	return err
}

func encodePaymentHeader(required *paymentRequired, offer *offer, payment *api.Payment, payload map[string]any) (http.Header, error) {
	content := paymentPayload{Version: required.getVersion(), Payload: payload}
	if content.Version == 1 {
		content.Scheme, content.Network = schemeExact, offer.network
	} else {
		content.Resource, content.Accepted, content.Extensions = required.Resource, offer.encoding, parseObject(required.Extensions)
		if err := setPaymentIdentifier(content.Extensions, payment); err != nil {
			return nil, err
		}
	}
	encoding, err := json.Marshal(content, sellerJSON)
	if err != nil {
		return nil, err
	}
	return http.Header{paymentHeaders[content.Version]: {base64.StdEncoding.EncodeToString(encoding)}}, nil
}

package client

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
)

// errInvalidReceipt marks a verdict that rests on one node's word.
var errInvalidReceipt = errors.New("the answer has no valid receipt")

// verifyReceipt returns an error if result, the decoded answer to request, is a refusal, a failure, a stored transaction or
// an admin acknowledgement that a quorum of operators has not signed. Every call that changes state and does not
// return a payment counts as an admin change.
func (c *Client) verifyReceipt(request *call, answer *response, result any) (err error) {
	switch payment, isPayment := result.(*api.Payment); {
	case isPayment && payment.Status == api.StatusRefused && payment.IsBeforeRecovery:
		//guard:effect I1 TestRefusalBeforeARecoveryIsAnUnknownOutcome
		convertRefusalBeforeRecovery(payment)
		fallthrough
	case isPayment && payment.Status == api.StatusFailed:
		//guard:effect I1 TestForgedFailureIsNoVerdict
		err = c.verifyPaymentLeaf(request, answer, payment, api.HashFailureLeaf)
	case isPayment && payment.Status == api.StatusRefused:
		err = c.verifyPaymentLeaf(request, answer, payment, api.HashRefusalLeaf)
	case isPayment && payment.Status == api.StatusSigned && request.needsSealReceipt:
		//guard:effect I1 TestRejectsTransactionOfAnotherPayment
		err = c.verifyPaymentLeaf(request, answer, payment, api.HashSealLeaf)
	case !isPayment && request.isMutation:
		err = c.verifyLeaf(request, answer, api.HashAcknowledgementLeaf(c.publicKey, answer.credentials.signature))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidReceipt, err)
	}
	return nil
}

func (c *Client) verifyPaymentLeaf(request *call, answer *response, payment *api.Payment, hashLeaf func(string, *api.Payment) api.Hash) error {
	business, wallet, requestID := request.ids[0], request.ids[1], request.ids[2]
	if payment.Wallet != wallet || payment.RequestID != requestID {
		return fmt.Errorf("it is payment %q of wallet %q, expected %q of %q", payment.RequestID, payment.Wallet, requestID, wallet)
	}
	if payment.Status == api.StatusRefused && payment.Reason == nil {
		return errors.New("the refusal has no reason")
	}
	return c.verifyLeaf(request, answer, hashLeaf(business, payment))
}

func (c *Client) verifyLeaf(request *call, answer *response, leaf api.Hash) error {
	if answer.receipt == "" {
		return fmt.Errorf("header %s is missing; the nodes may run an earlier release than this client", api.HeaderReceipt)
	}
	var decoded api.Receipt
	if err := json.Unmarshal([]byte(answer.receipt), &decoded); err != nil {
		return err
	}
	return c.manifests.chain.Load().VerifyReceipt(request.shard, leaf, &decoded)
}

package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

type payOptions struct {
	intent                 api.Intent
	payeeWallet            string
	transaction            transactionOptions
	solana                 client.SolanaTransfer
	wait                   time.Duration
	relay                  relayOptions
	funds, submits, traces bool
}

func newPayCommand() *cobra.Command {
	var options payOptions
	command := &cobra.Command{
		Use:   "pay WALLET REQUEST_ID --to ADDRESS --amount DOLLARS",
		Short: "Have a payment signed, with an agent's key",
		Long: `Have a payment signed, with an agent's key.

REQUEST_ID names the purchase. Repeating the command never pays twice: it returns the stored
transaction and signature, or gets an approved payment signed.

Without --transaction, the command builds a Solana transfer with a fresh blockhash, or a Base
EIP-3009 authorization that is valid for 10 minutes.

With --submit, a relay checks the balance and the payee before anything is signed, pays the fee
and sends the transaction. The command then waits for a finalized block.

Exit codes: 0 signed (with --submit: settled), 3 refused, 4 waiting for approval, 5 outcome unknown
(repeat the command), 6 the ID belongs to another payment, 10 failed, 11 signed but not executed,
12 the cluster lost data (check the chain), 13 a quota is used up (repeat the command later).`,
		Example: `  cuvane pay purchasing order-1 --key agent --to ADDRESS --amount 12.50 --fund --submit
  cuvane pay purchasing order-2 --key agent --to ADDRESS --amount 300 --wait 1h
  cuvane pay treasury top-up-1 --key treasurer --to-wallet purchasing --to ITS_ADDRESS --amount 20 --submit`,
		Args: requireArguments(2), ValidArgsFunction: completeWallet,
	}
	addIntentFlags(command, &options.intent, &options.payeeWallet)
	options.transaction.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.intent.Description, "description", "", "the `text` that approvers see")
	flags.DurationVar(&options.wait, "wait", 0, "wait this long for approvers, such as 10m")
	flags.BoolVar(&options.solana.CreatePayeeAccount, "create-payee-account", false, "Solana: create the payee's USDC account unless it exists")
	addTextFlag(command, &options.solana.FeePayer, "fee-payer", "Solana: the `address` that pays the fee, instead of the wallet")
	flags.Uint32Var(&options.solana.ComputeUnitLimit, "compute-unit-limit", 0, "Solana: the limit in compute `units`")
	flags.Uint64Var(&options.solana.ComputeUnitPrice, "compute-unit-price", 0, "Solana: the priority fee in `micro-lamports` for each unit")
	flags.BoolVar(&options.funds, "fund", false, "development cluster: give the wallet the test USDC that it lacks")
	flags.BoolVar(&options.submits, "submit", false, "send the payment through a relay, and wait until it has settled")
	flags.BoolVar(&options.traces, "trace", false, "print each attempt's node, duration and Server-Timing to standard error")
	options.relay.addFlags(command)
	excludeFlags(command, "transaction", "wait", "create-payee-account", "fee-payer", "compute-unit-limit", "compute-unit-price")
	return defineRemote(command, func(s *session, arguments []string) error { return s.pay(arguments[0], arguments[1], &options) })
}

// paymentResult is the JSON output of pay and withdraw.
type paymentResult struct {
	*api.Payment
	TransactionID string            `json:"transaction_id,omitzero"`
	Settlement    api.Outcome       `json:"settlement,omitzero"`
	Receipt       *chainapi.Receipt `json:"receipt,omitzero"`
}

func (s *session) pay(walletID, requestID string, options *payOptions) error {
	if options.traces {
		defer s.startTrace()()
	}
	if err := s.resolvePayee(&options.intent, options.payeeWallet); err != nil {
		return err
	}
	relay, err := s.selectPaymentRelay(options)
	if err != nil {
		return err
	}
	chain, err := s.getVerifier()
	if err != nil && options.funds {
		return err
	}
	wallet, err := s.client.OpenWallet(s.ctx, s.business, walletID)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.ProblemForbidden {
		return fmt.Errorf("%w; an earlier command may have paid, so keep request ID %s and use a current agent's key", err, requestID)
	} else if err != nil {
		return err
	}
	if wallet = wallet.WithPayeeWallet(options.payeeWallet); options.funds {
		if err := fundShortfall(s.ctx, chain, wallet.PayerAddress(), options.intent.Amount); err != nil {
			return err
		}
	}
	payment, err := unwrapVerdict(s.sendPayment(wallet, requestID, options, relay))
	if err != nil {
		return err
	}
	result, text, verdict := paymentResult{Payment: payment}, formatPayment(payment), getVerdict(payment)
	if verdict == nil && relay != nil {
		return s.deliverPayment(wallet, payment, relay, options.relay.settlementWait)
	}
	if verdict == nil && options.submits {
		if result.Receipt, verdict = submitPayment(s.ctx, chain, payment); result.Receipt != nil {
			text += formatFields(field{"Verifier", string(result.Receipt.Status)})
		}
	}
	return cmp.Or(s.printResult(result, text), verdict)
}

// resolvePayee gives an intent without a payee the address of the wallet walletID.
func (s *session) resolvePayee(intent *api.Intent, walletID string) error {
	if intent.Payee != (api.Address{}) {
		return nil
	}
	wallet, err := s.client.WithUnconfirmedAddresses().GetWallet(s.ctx, s.business, walletID)
	if err != nil {
		return fmt.Errorf("read the address of wallet %q, which --to can give instead: %w", walletID, err)
	}
	intent.Payee = wallet.Address // The cluster checks its confirmations.
	return nil
}

// selectPaymentRelay returns nil without --submit, or if a development cluster's verifier executes the payment by itself.
func (s *session) selectPaymentRelay(options *payOptions) (*client.Relay, error) {
	if !options.submits {
		if options.relay.url != "" {
			return nil, errRelayWithoutSubmit
		}
		return nil, nil
	}
	relay, err := s.selectRelay(options.relay.url, options.intent.Payee.Chain == api.ChainSolana && s.profile.SolanaRPCURL != "")
	solana := &options.solana
	choosesBytes := options.transaction.path != "" || solana.FeePayer != api.Address{} || solana.ComputeUnitLimit != 0 || solana.ComputeUnitPrice != 0
	switch {
	case err != nil:
		return nil, err
	case relay == nil && s.profile.VerifierURL == "":
		return nil, errNoRelay
	case choosesBytes && s.getRelayURL(options.relay.url) != "":
		return nil, errors.New("a relay chooses the fee, so --submit excludes --transaction, --fee-payer and --compute-unit-*")
	case choosesBytes || relay == nil:
		return nil, nil
	}
	relay.CreatePayeeAccount = solana.CreatePayeeAccount
	return relay, nil
}

// unwrapVerdict returns a refused or failed payment in place of its error, so that it can be printed.
func unwrapVerdict(payment *api.Payment, err error) (*api.Payment, error) {
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		return refused.Payment, nil
	}
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		return failed.Payment, nil
	}
	return payment, err
}

func (s *session) sendPayment(wallet *client.Wallet, requestID string, options *payOptions, relay *client.Relay) (*api.Payment, error) {
	transaction, err := options.transaction.read(s.input)
	if err != nil {
		return nil, err
	}
	if transaction != nil {
		payment, err := wallet.StartPayment(s.ctx, requestID, options.intent, client.PrebuiltTransaction(transaction))
		if err == nil && !bytes.Equal(payment.Transaction, transaction) { // A script may attach the signature to its own bytes.
			return nil, api.NewProblem(api.ProblemRequestIDConflict, "request ID %q has another transaction, and its status is %s", requestID, payment.Status)
		}
		return payment, err
	}
	builder, err := s.selectBuilder(wallet, options.solana, relay)
	if err != nil {
		return nil, err
	}
	payment, err := wallet.StartPayment(s.ctx, requestID, options.intent, builder)
	if err != nil || payment.Status == api.StatusSigned || options.wait <= 0 {
		return payment, err
	}
	s.printMessage("Waiting up to %s. An approver runs: cuvane approve %s %s", options.wait, payment.Wallet, requestID)
	ctx, cancel := context.WithTimeout(s.ctx, options.wait)
	defer cancel()
	payment, err = unwrapVerdict(wallet.ResumePayment(ctx, requestID, options.intent, builder))
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code != api.ProblemReconciliationRequired {
		return nil, fmt.Errorf("%w: payment %s was started, and then a node answered %s", client.ErrOutcomeUnknown, requestID, problem.Error())
	}
	if err == nil || ctx.Err() == nil {
		return payment, err
	}
	// The wait is over. An approved payment's last submission may still take effect.
	if current, readError := wallet.GetPayment(s.ctx, requestID, 0); readError == nil && current.Intent == options.intent && current.Status != api.StatusApproved {
		return current, nil
	}
	return nil, fmt.Errorf("%w: payment %s has no result after --wait", client.ErrOutcomeUnknown, requestID)
}

// getVerdict returns nil only for a signed payment.
func getVerdict(payment *api.Payment) error {
	switch payment.Status {
	case api.StatusSigned:
		return nil
	case api.StatusRefused:
		return &exitError{exitRefused, fmt.Errorf("payment %s was refused: %s", payment.RequestID, formatReason(payment.Reason))}
	case api.StatusFailed:
		return &exitError{exitFailed, fmt.Errorf("payment %s failed and may still reach the chain: %s", payment.RequestID, formatReason(payment.Reason))}
	case api.StatusApproved:
		return &exitError{exitPending, fmt.Errorf("payment %s is approved; its agent's next `cuvane pay` has it signed", payment.RequestID)}
	case api.StatusPendingApproval:
		return &exitError{exitPending, fmt.Errorf("payment %s is %s; repeat this command after `cuvane approve %s %[1]s`",
			payment.RequestID, payment.Status, payment.Wallet)}
	}
	return fmt.Errorf("%w: payment %s is %s", client.ErrOutcomeUnknown, payment.RequestID, payment.Status)
}

func fundShortfall(ctx context.Context, chain *chainapi.Client, wallet api.Address, amount api.Amount) error {
	balance, err := chain.GetBalance(ctx, wallet)
	if err != nil || balance >= amount {
		return err
	}
	return chain.Fund(ctx, wallet, amount-balance)
}

func submitPayment(ctx context.Context, chain *chainapi.Client, payment *api.Payment) (*chainapi.Receipt, error) {
	receipt, err := chain.Submit(ctx, chainapi.SignedTransaction{Chain: payment.Intent.Payee.Chain, Message: payment.Transaction, Signature: payment.Signature})
	if err != nil {
		return nil, &exitError{exitNotExecuted, fmt.Errorf("payment %s is signed, and submitting it failed: %w", payment.RequestID, err)}
	}
	if receipt.Status != chainapi.StatusExecuted && receipt.Status != chainapi.StatusDuplicate {
		return &receipt, &exitError{exitNotExecuted, fmt.Errorf("payment %s is signed, and the verifier answered %s: %s", payment.RequestID, receipt.Status, receipt.Detail)}
	}
	return &receipt, nil
}

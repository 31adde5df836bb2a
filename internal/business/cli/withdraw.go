package cli

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

type withdrawOptions struct {
	withdrawal                           api.Withdrawal
	requestID, amount, rpcURL            string
	solana                               client.SolanaTransfer
	relay                                relayOptions
	withdrawsAll, signsOnly, isConfirmed bool
	// awaitedTransactionID is the earlier Solana withdrawal that this command has already waited for.
	awaitedTransactionID string
	// authorizations, unless it is nil, has the wallet's part of listRecentAuthorizations, which a sweep reads once.
	authorizations iter.Seq2[api.Change, error]
	// beforeDelivery, unless it is nil, is called before the wait for a relay's result.
	beforeDelivery func()
}

func newWithdrawCommand() *cobra.Command {
	var options withdrawOptions
	command := &cobra.Command{
		Use:   "withdraw WALLET REQUEST_ID --to ADDRESS --amount NUMBER",
		Short: "Move USDC, SOL, ETH or another token out of a wallet, with the admin quorum",
		Long: `Move USDC, SOL, ETH or another token out of a wallet. No payee list, cap or freeze applies.

The command adds your signature. Once the admin quorum has signed, it builds a fresh transaction,
has the cluster sign it, and sends it to the chain. Repeating it never withdraws twice.
USDC goes through the relay, if one is set, so that the wallet needs no SOL or ETH.

Exit codes: 0 sent, 3 refused, 4 waiting for admins or the delay, 5 outcome unknown (repeat the command),
6 the ID belongs to another payment, 10 failed, 11 signed but not accepted by the chain.`,
		Example: `  cuvane withdraw purchasing exit-1 --to ADDRESS --amount 1200.50
  cuvane withdraw purchasing exit-2 --to ADDRESS --asset SOL --all
  cuvane withdraw purchasing exit-3 --to ADDRESS --asset MINT --units 5000000`,
		Args: requireArguments(2), ValidArgsFunction: completeWallet,
	}
	flags := command.Flags()
	options.addFlags(command)
	flags.StringVar(&options.amount, "amount", "", "the `number` of USDC, SOL or ETH, such as 1.5")
	addTextFlag(command, &options.withdrawal.Units, "units", "the quantity as an `integer` in the asset's smallest unit")
	flags.BoolVar(&options.withdrawsAll, "all", false, "withdraw the asset's whole balance, less the fee for SOL or ETH")
	flags.BoolVar(&options.signsOnly, "sign-only", false, "print the signed transaction without sending it")
	excludeFlags(command, "sign-only", "relay-url")
	command.MarkFlagsOneRequired("amount", "units", "all")
	excludeFlags(command, "amount", "units", "all")
	return defineRemote(command, func(s *session, arguments []string) error { return s.withdraw(arguments[0], arguments[1], &options) })
}

// addFlags adds the flags that a sweep has too.
func (o *withdrawOptions) addFlags(command *cobra.Command) {
	flags, withdrawal := command.Flags(), &o.withdrawal
	addTextFlag(command, &withdrawal.Payee, "to", "the payee's `address`")
	flags.StringVar(&withdrawal.Asset, "asset", api.AssetUSDC, "the `asset`: USDC, SOL, ETH, or a token's mint or contract address")
	flags.Uint64Var(&withdrawal.MaxFee, "max-fee", 0, "the limit on fee and rent, as an `integer` of lamports or wei (default 2200000 or 10^14)")
	flags.StringVar(&withdrawal.Description, "description", "", "the `text` that the other admins see")
	flags.BoolVar(&o.solana.CreatePayeeAccount, "create-payee-account", false, "Solana: create the payee's token account unless it exists")
	flags.StringVar(&o.rpcURL, "rpc-url", "", "the chain's RPC `URL` ($CUVANE_BASE_RPC_URL, $CUVANE_SOLANA_RPC_URL, or the profile's)")
	o.relay.addFlags(command)
	addYesFlag(command, &o.isConfirmed)
	requireFlags(command, "to")
}

func (o *withdrawOptions) completeWithdrawal() (err error) {
	if o.solana.CreatePayeeAccount && (o.withdrawal.Asset == api.AssetSOL || o.withdrawal.Payee.Chain != api.ChainSolana) {
		return errors.New("--create-payee-account is only for a token on solana")
	}
	if o.withdrawsAll {
		o.withdrawal.Units = api.NewUnits(1) // The other fields are validated before the balance is read.
	} else if o.amount != "" {
		o.withdrawal.Units, err = display.ParseQuantity(o.amount, o.withdrawal.Asset)
	}
	return cmp.Or(err, o.withdrawal.Validate())
}

// pinFreezeCount makes an admin's freeze during the command, such as at its prompt, void its vote for a withdrawal. A late
// read can show such a freeze, so only a person at the prompt can accept its count.
func (s *session) pinFreezeCount(walletID string, isConfirmed bool) error {
	wallet, err := s.client.GetWallet(s.ctx, s.business, walletID)
	if err != nil {
		return err
	}
	s.client = s.client.WithFreezeCount(wallet.FreezeCount)
	switch delay := time.Since(s.startedAt); {
	case wallet.FreezeCount == 0 || delay < client.FreezeCountTimeout:
	case isConfirmed:
		s.client = s.client.WithoutFreezeCount()
	default:
		s.printMessage("Warning: an admin may have frozen wallet %s or its business in the %s since this command started. "+
			"That freeze does not stop a withdrawal that you confirm now, so ask the other admins first.", walletID, delay.Round(time.Second))
	}
	return nil
}

func (s *session) withdraw(walletID, requestID string, options *withdrawOptions) error {
	if err := options.completeWithdrawal(); err != nil {
		return err
	}
	options.requestID = requestID
	relay, err := s.selectWithdrawalRelay(options)
	if err != nil {
		return err
	}
	options.rpcURL = cmp.Or(options.rpcURL, s.getRPCURL(options.withdrawal.Payee.Chain))
	if err := s.pinFreezeCount(walletID, options.isConfirmed); err != nil {
		return err
	}
	wallet, err := s.client.OpenWallet(s.ctx, s.business, walletID)
	if err != nil {
		return err
	}
	if payee := options.withdrawal.Payee; payee.Chain != wallet.PayerAddress().Chain {
		return fmt.Errorf("--to %s is an address on %s, and wallet %s is on %s", payee, payee.Chain, walletID, wallet.PayerAddress().Chain)
	}
	builder, err := s.selectWithdrawalBuilder(wallet, walletID, options, relay)
	if err != nil {
		return err
	}
	// A failed check stops the sending of a withdrawal that already has its bytes, but not the report of its verdict.
	checkError := s.checkWithdrawalServer(options)
	if checkError != nil {
		stored, err := wallet.GetPayment(s.ctx, requestID, 0)
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.ProblemNotFound || err == nil && stored.Status == api.StatusApproved {
			return checkError
		} else if err != nil {
			return err
		}
	}
	if options.withdrawsAll {
		if options.withdrawal.Units, err = s.resolveAllUnits(wallet, walletID, requestID, options); err != nil {
			return err
		}
		s.printMessage("If the balance changes before this withdrawal is sent, replace --all with --units %s.", options.withdrawal.Units)
	}
	change := &api.Change{Kind: api.ChangeWithdrawal, Wallet: walletID, Withdrawal: &options.withdrawal}
	if err := s.confirm(options.isConfirmed, review.Summarize(change)+"?"); err != nil {
		return err
	}
	if err := s.client.AuthorizeWithdrawal(s.ctx, s.business, walletID, requestID, options.withdrawal); err != nil {
		return s.printOutcome(err, nil, "")
	}
	return s.sendWithdrawal(wallet, walletID, options, builder, relay, checkError)
}

// sendWithdrawal has an authorized withdrawal signed, sends it unless checkError is set, and prints it.
func (s *session) sendWithdrawal(
	wallet *client.Wallet, walletID string, options *withdrawOptions, builder client.TransactionBuilder, relay *client.Relay, checkError error,
) error {
	requestID := options.requestID
	payment, err := unwrapVerdict(wallet.SignWithdrawal(s.ctx, requestID, options.withdrawal, builder))
	if reason := describeFailedCheck(err); reason != "" {
		return fmt.Errorf("withdrawal %s is authorized, and this command's transaction was not signed: %s. Repeat the command once that is resolved. "+
			"The admins have signed --to, --asset, --max-fee and the quantity, so other values need a new request ID: "+
			"first check with `cuvane show %s %[1]s` that this one is not signed", requestID, reason, walletID)
	}
	if err != nil {
		return err
	}
	transfer, err := settlement.DecodeTransfer(payment, wallet.PayerAddress())
	if err != nil {
		return err
	}
	verdict := getVerdict(payment)
	if verdict == nil && checkError != nil && !options.signsOnly {
		verdict = newUnsentWithdrawalError(requestID, checkError)
	}
	if verdict == nil && relay != nil {
		if options.beforeDelivery != nil {
			options.beforeDelivery()
		}
		return s.deliverPayment(wallet, payment, relay, options.relay.settlementWait)
	}
	if verdict == nil && !options.signsOnly && options.rpcURL == "" {
		_, verdict = submitPayment(s.ctx, chainapi.NewClient(s.profile.VerifierURL), payment)
	} else if verdict == nil && !options.signsOnly {
		if err := chainrpc.New(options.rpcURL).SendPayment(s.ctx, payment); err != nil {
			verdict = newUnsentWithdrawalError(requestID, err)
		}
	}
	result := paymentResult{Payment: payment, TransactionID: transfer.TransactionID}
	return cmp.Or(s.printResult(result, formatPayment(payment)+formatFields(field{"Chain tx ID", result.TransactionID})), verdict)
}

func newUnsentWithdrawalError(requestID string, cause error) error {
	return &exitError{exitNotExecuted, fmt.Errorf("withdrawal %s is signed, but sending it failed. It may have been executed "+
		"already, so run `cuvane settlement` before you use another request ID: %w", requestID, cause)}
}

// describeFailedCheck returns why the cluster or the relay rejects a transfer until a person acts, or "" for any other err.
func describeFailedCheck(err error) string {
	if invalid, ok := errors.AsType[*client.InvalidTransactionError](err); ok {
		return formatReason(&invalid.Reason)
	}
	if failure, ok := errors.AsType[*client.RelayError](err); ok && problemExitCodes[failure.Code] != exitUnavailable {
		return failure.Error()
	}
	return ""
}

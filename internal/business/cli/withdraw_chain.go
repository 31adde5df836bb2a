package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// recentPaymentCount bounds the search for nonces that a lagging server's transaction count omits.
const recentPaymentCount = 100

// selectWithdrawalRelay returns nil if the wallet pays the withdrawal's fee.
func (s *session) selectWithdrawalRelay(options *withdrawOptions) (*client.Relay, error) {
	isUSDC, isRequested := options.withdrawal.Asset == api.AssetUSDC, options.relay.url != ""
	switch {
	case isRequested && !isUSDC:
		return nil, fmt.Errorf("--asset is %s, and a relay sends only USDC", options.withdrawal.Asset)
	case !isUSDC || options.signsOnly || options.rpcURL != "" && !isRequested:
		return nil, nil
	}
	relay, err := s.selectRelay(options.relay.url, s.getRPCURL(options.withdrawal.Payee.Chain) != "")
	if relay != nil {
		relay.CreatePayeeAccount = options.solana.CreatePayeeAccount
	}
	return relay, err
}

// selectWithdrawalBuilder uses relay, an RPC server, or else the verifier of a development cluster.
func (s *session) selectWithdrawalBuilder(wallet *client.Wallet, walletID string, options *withdrawOptions, relay *client.Relay) (client.TransactionBuilder, error) {
	payeeChain := options.withdrawal.Payee.Chain
	switch {
	case options.rpcURL != "":
		if builder, err := s.newServerBuilder(chainrpc.New(options.rpcURL), walletID, options); err != nil || relay == nil {
			return builder, err
		}
	case relay != nil && options.withdrawsAll && s.getRelayURL(options.relay.url) != "":
		return nil, errors.New("--all reads the balance from an RPC server: pass --rpc-url together with --relay-url, or pass --amount")
	case relay != nil:
	case s.profile.VerifierURL == "":
		return nil, fmt.Errorf("no RPC server is selected for %s: pass --rpc-url", payeeChain)
	case options.withdrawal.Asset != api.AssetUSDC && (!options.signsOnly || payeeChain == api.ChainBase):
		return nil, errors.New("a development cluster's verifier executes only USDC: pass --rpc-url or, on solana, --sign-only")
	}
	return s.selectBuilder(wallet, options.solana, relay)
}

// checkWithdrawalServer rejects a server of another network, whose balances, blockhashes and nonces do not apply, and a
// Solana payee that could not spend the funds.
func (s *session) checkWithdrawalServer(options *withdrawOptions) error {
	if options.rpcURL == "" {
		return nil
	}
	manifest, err := s.fetchManifest()
	if err != nil {
		return err
	}
	server, withdrawal := chainrpc.New(options.rpcURL), &options.withdrawal
	if withdrawal.Payee.Chain == api.ChainBase {
		return server.CheckChainID(s.ctx, manifest.Base.ChainID)
	}
	if err = server.CheckBlockhashSource(s.ctx, manifest.Solana); err == nil {
		_, err = server.FetchPayeeAccount(s.ctx, manifest.Solana, withdrawal.Payee, chain.NewAsset(withdrawal))
	}
	return err
}

// newServerBuilder must build nothing unless checkWithdrawalServer passes.
func (s *session) newServerBuilder(server *chainrpc.Client, walletID string, options *withdrawOptions) (simulatingBuilder, error) {
	manifest, err := s.fetchManifest()
	if err != nil {
		return simulatingBuilder{}, err
	}
	withdrawal := &options.withdrawal
	if withdrawal.Payee.Chain == api.ChainSolana {
		options.solana.GetBlockhash = func(ctx context.Context) ([32]byte, error) {
			if err := s.waitForSolanaWithdrawal(ctx, server, walletID, options); err != nil {
				return [32]byte{}, err
			}
			return fetchBlockhash(ctx, options.rpcURL)
		}
		return simulatingBuilder{options.solana, server}, nil
	}
	builder := s.client.NewBaseTransferBuilder(func(ctx context.Context, wallet api.Address) (client.BaseTransactionOptions, error) {
		nonce, err := s.waitForNextNonce(ctx, server, walletID, wallet)
		if err != nil {
			return client.BaseTransactionOptions{}, err
		}
		terms, err := server.PrepareBaseTransfer(ctx, manifest.Base, chain.NewWithdrawalTransfer(wallet, withdrawal), policy.GetWithdrawalLimits(withdrawal, 0).MaxFeeWei)
		terms.Nonce = nonce
		return terms, err
	})
	return simulatingBuilder{builder, server}, nil
}

// waitForNextNonce returns the wallet's next account nonce once all earlier transactions are in a block.
// Until then, balances and simulations omit their effects.
func (s *session) waitForNextNonce(ctx context.Context, server *chainrpc.Client, walletID string, wallet api.Address) (uint64, error) {
	nonce, err := server.FetchTransactionCount(ctx, wallet, "pending")
	if err == nil {
		nonce, err = s.skipUsedNonces(ctx, server, walletID, nonce)
	}
	if err != nil {
		return 0, err
	}
	return nonce, server.WaitForTransactionCount(ctx, wallet, nonce)
}

// waitForSolanaWithdrawal waits for the wallet's latest withdrawal, whose effect balances and simulations omit until it
// is confirmed. With --sign-only, that one has probably not been sent either, and its blockhash would expire meanwhile.
func (s *session) waitForSolanaWithdrawal(ctx context.Context, server *chainrpc.Client, walletID string, options *withdrawOptions) error {
	if options.signsOnly {
		return nil
	}
	payment, err := s.findLatestWithdrawal(ctx, walletID, options)
	if err != nil || payment == nil {
		return err
	}
	transfer, err := settlement.DecodeTransfer(payment, api.Address{})
	if err != nil || transfer.TransactionID == "" || transfer.TransactionID == options.awaitedTransactionID {
		return err
	}
	options.awaitedTransactionID = transfer.TransactionID
	return server.WaitForConfirmation(ctx, transfer.TransactionID, payment.DecidedAt)
}

// maxWithdrawalReads is the number of a wallet's latest authorizations whose payments findLatestWithdrawal reads.
const maxWithdrawalReads = 10

// findLatestWithdrawal returns the wallet's last signed withdrawal other than that of options, or nil if none can be recent.
// It reads the authorizations, because a busy wallet has too many payments to list.
func (s *session) findLatestWithdrawal(ctx context.Context, walletID string, options *withdrawOptions) (latest *api.Payment, err error) {
	readCount, authorizations := 0, options.authorizations
	if authorizations == nil {
		authorizations = s.listRecentAuthorizations(ctx)
	}
	for change, err := range authorizations {
		if err != nil || readCount == maxWithdrawalReads {
			return latest, err
		}
		if change.Wallet != walletID || change.RequestID == options.requestID {
			continue
		}
		readCount++
		payment, err := s.client.GetPayment(ctx, s.business, walletID, change.RequestID, 0)
		if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.ProblemNotFound {
			continue
		} else if err != nil {
			return nil, err
		}
		if payment.Status == api.StatusSigned && payment.Withdrawal != nil && (latest == nil || payment.DecidedAt.After(latest.DecidedAt)) {
			latest = payment
		}
	}
	return latest, nil
}

// listRecentAuthorizations returns the business's withdrawals whose transactions may be unconfirmed, newest first.
func (s *session) listRecentAuthorizations(ctx context.Context) iter.Seq2[api.Change, error] {
	return func(yield func(api.Change, error) bool) {
		for change, err := range s.client.ListHistoryOfKind(s.business, api.ChangeWithdrawal).All(ctx) {
			if err == nil && time.Since(change.Time) > api.WithdrawalLifetime+chainrpc.MaxConfirmationAge || !yield(change, err) {
				return
			}
		}
	}
}

// listRecentPayments returns the wallet's latest recentPaymentCount signed payments, newest first.
func (s *session) listRecentPayments(walletID string) iter.Seq2[api.Payment, error] {
	return func(yield func(api.Payment, error) bool) {
		paymentCount := 0
		for payment, err := range s.listSignedPayments(walletID) {
			if paymentCount++; !yield(payment, err) || paymentCount == recentPaymentCount {
				return
			}
		}
	}
}

// skipUsedNonces advances nonce past the wallet's transactions that server has. It keeps the nonce of a signed
// transaction that server lacks, because a higher one would wait for a transaction that may never be sent.
func (s *session) skipUsedNonces(ctx context.Context, server *chainrpc.Client, walletID string, nonce uint64) (uint64, error) {
	index, err := settlement.IndexByAccountNonce(s.listRecentPayments(walletID))
	if err != nil {
		return 0, err
	}
	for ids := index[nonce]; len(ids) > 0; {
		isUsed, err := server.HasBaseTransaction(ctx, ids[0])
		if err != nil {
			return 0, err
		}
		if ids = ids[1:]; isUsed {
			nonce++
			ids = index[nonce]
		}
	}
	if ids := index[nonce]; len(ids) > 0 {
		s.printMessage("Transaction %s is also signed with account nonce %d, and the server lacks it. The chain executes only one of the two.", ids[0], nonce)
	}
	return nonce, nil
}

// simulatingBuilder returns only a transaction that would succeed. After a signed one that fails,
// the quorum would have to sign another withdrawal.
type simulatingBuilder struct {
	builder client.TransactionBuilder
	server  *chainrpc.Client
}

func (b simulatingBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	transaction, err := b.builder.BuildTransaction(ctx, wallet, requestID, intent)
	if err == nil && wallet.Chain == api.ChainSolana { // The builder for Base has simulated its transfer.
		err = b.server.SimulateSolanaMessage(ctx, transaction)
	}
	if errors.Is(err, chainrpc.ErrCannotExecute) {
		return nil, &client.InvalidTransactionError{Reason: api.Reason{Code: api.ReasonTransactionInvalid, Message: err.Error()}, RequestID: requestID}
	}
	return transaction, err
}

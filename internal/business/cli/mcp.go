package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/mcpserver"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

func newMCPCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mcp WALLET", Short: "Offer a wallet to a language model, with an agent's key",
		Long: `Serve the Model Context Protocol on standard input and output, with the tools pay, fetch_paid,
get_payment and get_budget for one wallet.

Approvers of a fetch_paid see its method, its URL without the query, and its description. Another request
under the same ID is a conflict, unless the payment was begun elsewhere without a description. It first
checks the funds through the chain's RPC server or, with --submit, the relay. If a host abandons the call,
the purchase continues, and a retry gets its response while this process keeps it: the latest 32 are kept.
With --output-directory, a binary body or one over 64 KiB goes to a file.`,
		Example: "  cuvane mcp purchasing --key agent --submit",
		Args:    requireArguments(1), ValidArgsFunction: completeWallet,
	}
	submits := command.Flags().Bool("submit", false, "send payments through a relay or, without one, to the profile's Solana RPC server")
	privateSellers := command.Flags().StringArray("private-seller", nil, "let fetch_paid reach this private `IP:PORT` (repeatable)")
	outputDirectory := command.Flags().String("output-directory", "", "store large and binary responses of fetch_paid in this `directory`")
	var relayURL string
	addRelayURLFlag(command, &relayURL)
	return defineRemote(command, func(s *session, arguments []string) (err error) {
		wallet := &mcpserver.Wallet{Client: s.client, Business: s.business, ID: arguments[0]}
		if wallet.Handle, err = s.client.OpenWallet(s.ctx, s.business, wallet.ID); err != nil {
			return err
		}
		if *outputDirectory != "" {
			if wallet.OutputDirectory, err = filepath.Abs(*outputDirectory); err == nil {
				err = os.MkdirAll(wallet.OutputDirectory, 0o700)
			}
			if err != nil {
				return fmt.Errorf("--output-directory: %w", err)
			}
		}
		if *submits {
			if err := s.selectSubmitter(wallet, relayURL); err != nil {
				return err
			}
		} else if relayURL != "" {
			return errRelayWithoutSubmit
		}
		if wallet.Builder, err = s.selectBuilder(wallet.Handle, client.SolanaTransfer{}, wallet.Relay); err != nil {
			return err
		}
		if wallet.Balances, err = s.newBalanceReader(nil, relayURL); err != nil {
			return err
		}
		if wallet.Buyer, err = s.newBuyer(wallet.Handle, wallet.Relay, *privateSellers); err != nil {
			return err
		}
		if err := mcpserver.New(s.ctx, wallet).Run(s.ctx, &mcp.StdioTransport{}); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
}

// selectSubmitter sets wallet.Relay. Without a relay, a payment goes to the Solana RPC server or to the verifier.
func (s *session) selectSubmitter(wallet *mcpserver.Wallet, relayURL string) (err error) {
	hasRPCServer := wallet.Handle.PayerAddress().Chain == api.ChainSolana && s.profile.SolanaRPCURL != ""
	if wallet.Relay, err = s.selectRelay(relayURL, hasRPCServer); err != nil || wallet.Relay != nil {
		return err
	}
	if hasRPCServer {
		wallet.Submit = chainrpc.New(s.getRPCURL(api.ChainSolana)).SendPayment
		return nil
	}
	if s.profile.VerifierURL == "" {
		return errNoRelay
	}
	verifier := chainapi.NewClient(s.profile.VerifierURL)
	wallet.Submit = func(ctx context.Context, payment *api.Payment) error {
		_, err := submitPayment(ctx, verifier, payment)
		return err
	}
	return nil
}

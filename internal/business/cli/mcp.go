package cli

import (
	"context"
	"errors"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/mcpserver"
)

func newMCPCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mcp WALLET", Short: "Offer a wallet to a language model, with an agent's key",
		Long: `Serve the Model Context Protocol on standard input and output, with the tools pay, get_payment
and get_budget for one wallet.`,
		Example: "  cuvane mcp purchasing --key agent --submit",
		Args:    requireArguments(1), ValidArgsFunction: completeWallet,
	}
	submits := command.Flags().Bool("submit", false, "send signed payments to the profile's Solana RPC server, or to a development cluster's verifier")
	return defineRemote(command, func(s *session, arguments []string) (err error) {
		wallet := &mcpserver.Wallet{Client: s.client, Business: s.business, ID: arguments[0]}
		if wallet.Handle, err = s.client.OpenWallet(s.ctx, s.business, wallet.ID); err != nil {
			return err
		}
		chain := wallet.Handle.Address().Chain
		if wallet.Builder, err = s.selectBuilder(chain, client.SolanaTransfer{}); err != nil {
			return err
		}
		if *submits {
			if wallet.Submit, err = s.selectSubmitter(chain); err != nil {
				return err
			}
		}
		if err := mcpserver.New(s.ctx, wallet).Run(s.ctx, &mcp.StdioTransport{}); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
}

// selectSubmitter sends a Solana payment to the server from which selectBuilder takes its blockhash.
func (s *session) selectSubmitter(chain api.Chain) (func(context.Context, *api.Payment) error, error) {
	if chain == api.ChainSolana && s.profile.SolanaRPCURL != "" {
		return chainrpc.New(s.profile.SolanaRPCURL).SendPayment, nil
	}
	verifier, err := s.getVerifier()
	return func(ctx context.Context, payment *api.Payment) error {
		_, err := submitPayment(ctx, verifier, payment)
		return err
	}, err
}

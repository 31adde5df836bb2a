package cli

import (
	"cmp"
	"context"
	"iter"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
)

const (
	// balanceTimeout keeps an RPC server that hangs from holding back what the cluster has answered.
	balanceTimeout = 10 * time.Second
	// walletBatchSize is the number of listed wallets whose balances are read together.
	walletBatchSize = 1000
)

// rpcURLs maps a chain to the URL of its RPC server, or to "".
type rpcURLs map[api.Chain]string

// addRPCURLFlags returns the values of the flags that it adds.
func addRPCURLFlags(command *cobra.Command) rpcURLs {
	urls := make(rpcURLs)
	for chain, usage := range map[api.Chain]string{
		api.ChainSolana: "the Solana RPC `URL` ($CUVANE_SOLANA_RPC_URL, or the profile's)",
		api.ChainBase:   "the Base RPC `URL` ($CUVANE_BASE_RPC_URL, or the profile's)",
	} {
		command.Flags().Func(chain.String()+"-rpc-url", usage, func(url string) error {
			urls[chain] = url
			return nil
		})
	}
	return urls
}

// getRPCURL returns the RPC server that the environment or the profile names for chain, or "".
func (s *session) getRPCURL(chain api.Chain) string {
	if chain == api.ChainBase {
		return cmp.Or(os.Getenv("CUVANE_BASE_RPC_URL"), s.profile.BaseRPCURL)
	}
	return cmp.Or(os.Getenv("CUVANE_SOLANA_RPC_URL"), s.profile.SolanaRPCURL)
}

// selectRPCURLs completes flagValues, which may be nil. Without any server or relay, a development cluster's verifier is the chain.
func (s *session) selectRPCURLs(flagValues rpcURLs, relayFlagValue string) rpcURLs {
	solanaURL, baseURL := cmp.Or(flagValues[api.ChainSolana], s.getRPCURL(api.ChainSolana)), cmp.Or(flagValues[api.ChainBase], s.getRPCURL(api.ChainBase))
	if solanaURL == "" && baseURL == "" && s.profile.VerifierURL != "" && s.getRelayURL(relayFlagValue) == "" {
		solanaURL, baseURL = s.profile.VerifierURL+"/solana", s.profile.VerifierURL+"/base"
	}
	return rpcURLs{api.ChainSolana: solanaURL, api.ChainBase: baseURL}
}

// newBalanceReader takes the arguments of selectRPCURLs.
func (s *session) newBalanceReader(flagValues rpcURLs, relayFlagValue string) (*balance.Reader, error) {
	manifest, err := s.fetchManifest()
	if err != nil {
		return nil, err
	}
	return balance.NewReader(manifest, s.selectRPCURLs(flagValues, relayFlagValue)), nil
}

// walletWithBalance is the JSON output of `wallet show` and `wallet list`.
type walletWithBalance struct {
	*api.Wallet
	balance.Balance
}

func formatBalance(read balance.Balance) string {
	if read.Amount == nil {
		return "unknown"
	}
	return formatDollars(*read.Amount)
}

func (s *session) fetchBalances(reader *balance.Reader, wallets []api.Wallet) []balance.Balance {
	ctx, cancel := context.WithTimeout(s.ctx, balanceTimeout)
	defer cancel()
	return reader.FetchWalletBalances(ctx, wallets)
}

// addBalances reads the balances of batchSize wallets at a time.
func (s *session) addBalances(reader *balance.Reader, wallets iter.Seq2[api.Wallet, error], batchSize int) iter.Seq2[walletWithBalance, error] {
	return func(yield func(walletWithBalance, error) bool) {
		var batch []api.Wallet
		yieldBatch := func() bool {
			for i, read := range s.fetchBalances(reader, batch) {
				if !yield(walletWithBalance{&batch[i], read}, nil) {
					return false
				}
			}
			batch = nil
			return true
		}
		for wallet, err := range wallets {
			if err != nil {
				_ = yieldBatch() && yield(walletWithBalance{}, err)
				return
			}
			if batch = append(batch, wallet); len(batch) == batchSize && !yieldBatch() {
				return
			}
		}
		yieldBatch()
	}
}

package cli

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const rpcTimeout = 10 * time.Second

// transactionOptions locates the caller's own bytes to sign.
type transactionOptions struct{ path, encoding string }

func (o *transactionOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.path, "transaction", "", "the `file` with the bytes to sign; - is standard input")
	command.Flags().StringVar(&o.encoding, "encoding", "base64", "the `encoding` of that file: base64, hex or raw")
	registerCompletion(command, "encoding", completeWords("base64", "hex", "raw"))
}

// read returns nil if the caller has no transaction.
func (o *transactionOptions) read(input io.Reader) ([]byte, error) {
	if o.path == "" {
		return nil, nil
	}
	if o.path != "-" {
		file, err := os.Open(o.path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, api.MaxPaymentBodySize+1))
	if err == nil {
		data, err = decodeTransaction(data, o.encoding)
	}
	if err == nil && len(data) == 0 {
		err = errors.New("the file is empty")
	}
	if err != nil {
		return nil, fmt.Errorf("--transaction %q with --encoding %s: %w", o.path, o.encoding, err)
	}
	return data, nil
}

// decodeTransaction takes text with a byte-order mark, line breaks or enclosing quotes, and either alphabet of base64.
func decodeTransaction(data []byte, encoding string) ([]byte, error) {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data) // It replaces invalid bytes.
	switch text := strings.Trim(strings.Join(strings.Fields(string(decoded)), ""), `"'`); {
	case len(data) > api.MaxPaymentBodySize:
		return nil, fmt.Errorf("the file has more than %d bytes", api.MaxPaymentBodySize)
	case encoding == "base64":
		return base64.RawStdEncoding.DecodeString(strings.NewReplacer("-", "+", "_", "/").Replace(strings.TrimRight(text, "=")))
	case encoding == "hex":
		return hex.DecodeString(strings.TrimPrefix(strings.ToLower(text), "0x"))
	case encoding == "raw":
		return data, nil
	}
	return nil, errors.New("the encoding must be base64, hex or raw")
}

func (s *session) getVerifier() (*chainapi.Client, error) {
	if s.profile.VerifierURL == "" {
		return nil, errors.New("funding needs the verifier of a development cluster, and the profile was not made with --dev")
	}
	return chainapi.NewClient(s.profile.VerifierURL), nil
}

// selectBuilder returns the builder for wallet. solana holds the flags for that chain, and relay may be nil.
func (s *session) selectBuilder(wallet *client.Wallet, solana client.SolanaTransfer, relay *client.Relay) (client.TransactionBuilder, error) {
	switch chain := wallet.PayerAddress().Chain; {
	case chain == api.ChainBase && !reflect.ValueOf(solana).IsZero():
		return nil, errors.New("the wallet is on base, and --create-payee-account, --fee-payer and --compute-unit-* are for solana")
	case relay != nil:
		return wallet.NewRelayBuilder(relay), nil
	case chain == api.ChainBase:
		return s.client.NewBaseAuthorizationBuilder(0), nil
	}
	getBlockhash, err := s.selectBlockhashSource()
	if solana.GetBlockhash = getBlockhash; err != nil || s.profile.SolanaRPCURL == "" {
		return solana, err
	}
	manifest, err := s.fetchManifest()
	return payeeCheckingBuilder{solana, chainrpc.New(s.getRPCURL(api.ChainSolana)), manifest}, err
}

// payeeCheckingBuilder builds no Solana transfer whose payee could not spend the amount.
type payeeCheckingBuilder struct {
	builder  client.TransactionBuilder
	server   *chainrpc.Client
	manifest *cluster.Manifest
}

func (b payeeCheckingBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	transaction, err := b.builder.BuildTransaction(ctx, wallet, requestID, intent)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	_, err = b.server.FetchPayeeAccount(ctx, b.manifest.Solana, intent.Payee, nil)
	return transaction, err
}

func (s *session) selectBlockhashSource() (func(context.Context) ([32]byte, error), error) {
	switch {
	case s.profile.SolanaRPCURL != "":
		manifest, err := s.fetchManifest()
		if err != nil {
			return nil, err
		}
		return newBlockhashSource(s.getRPCURL(api.ChainSolana), manifest.Solana), nil
	case s.profile.VerifierURL != "":
		return chainapi.NewClient(s.profile.VerifierURL).GetBlockhash, nil
	default:
		return nil, errors.New("the profile has no source of blockhashes: pass --transaction, or run `cuvane profile set NAME --solana-rpc-url URL`")
	}
}

// newBlockhashSource checks the server's network before its first blockhash. With another network's blockhash,
// a payment would be signed and counted, and could never execute.
func newBlockhashSource(rpcURL string, network cluster.SolanaNetwork) func(context.Context) ([32]byte, error) {
	var isChecked atomic.Bool
	return func(ctx context.Context) ([32]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
		defer cancel()
		if !isChecked.Load() {
			if err := chainrpc.New(rpcURL).CheckBlockhashSource(ctx, network); err != nil {
				return [32]byte{}, fmt.Errorf("the Solana RPC URL: %w", err)
			}
			isChecked.Store(true)
		}
		return fetchBlockhash(ctx, rpcURL)
	}
}

func fetchBlockhash(ctx context.Context, rpcURL string) ([32]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	server := chainrpc.New(rpcURL)
	client.LimitBlockhashAge(ctx, server.MeasureSlotDuration(ctx))
	blockhash, err := server.FetchBlockhash(ctx)
	if errors.Is(err, chainrpc.ErrServerFault) {
		err = fmt.Errorf("%w: %w", client.ErrServerIsBehind, err)
	}
	if err != nil {
		err = fmt.Errorf("the Solana RPC URL: %w", err)
	}
	return blockhash, err
}

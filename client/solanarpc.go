package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/httppool"
	"github.com/cuvane/cuvane/internal/lib/slottime"
)

const (
	rpcTimeout         = 10 * time.Second
	maxRPCResponseSize = 64 << 10
	// A token account starts with its mint and its owner.
	tokenOwnerStart, tokenOwnerEnd = 32, 64
	// nodeUnhealthyCode is the JSON-RPC error of a Solana server that is behind its cluster.
	nodeUnhealthyCode = -32005
)

// ErrServerIsBehind matches the error of a builder whose RPC server has no current blockhash. A retry then still returns a stored payment.
var ErrServerIsBehind = errors.New("the server reports that it is unhealthy")

// ErrPayeeIsNoOwner matches the error of a builder that finds that a Solana payee could not spend what it receives. The
// call has had nothing signed.
var ErrPayeeIsNoOwner = solana.ErrPayeeIsNoOwner

var rpcClient = &http.Client{Timeout: rpcTimeout, Transport: httppool.NewTransport(&http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute})}

// rpcServer is the URL of a JSON-RPC server. No error quotes it, because providers put an API key in it.
type rpcServer string

type solanaAccount struct {
	// Program is the program that owns the account.
	Program api.Address `json:"owner"`
	// Data has the content, followed by the name of its encoding.
	Data [2]string `json:"data"`
}

func callRPC[T any](ctx context.Context, server rpcServer, method string, parameters ...any) (T, error) {
	var answer struct {
		Result *T `json:"result"`
		Error  struct {
			Code    int    `json:"code"`
			Message string `json:"message"`
		} `json:"error"`
	}
	err := server.postCall(ctx, map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}, &answer)
	if failure, quotesURL := errors.AsType[*url.Error](err); quotesURL {
		err = failure.Err
	}
	switch {
	case err != nil:
		return *new(T), fmt.Errorf("call %s at RPCURL: %w", method, err)
	case answer.Error.Code == nodeUnhealthyCode:
		return *new(T), fmt.Errorf("call %s at RPCURL: %w: %.200q", method, ErrServerIsBehind, answer.Error.Message)
	case answer.Result == nil:
		return *new(T), fmt.Errorf("call %s at RPCURL: no result, and error %.200q", method, answer.Error.Message)
	}
	return *answer.Result, nil
}

func (s rpcServer) postCall(ctx context.Context, call, answer any) error {
	body, err := json.Marshal(call)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(s), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := rpcClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return json.UnmarshalRead(io.LimitReader(response.Body, maxRPCResponseSize), answer)
}

// fetchAccount returns nil if address has no account, and at most solana.PayeeDataLength bytes of data.
func (s rpcServer) fetchAccount(ctx context.Context, address [32]byte) (*solanaAccount, error) {
	result, err := callRPC[struct {
		Value *solanaAccount `json:"value"`
	}](ctx, s, "getAccountInfo", api.Address{Chain: api.ChainSolana, Bytes: address},
		map[string]any{"encoding": "base64", "commitment": "confirmed", "dataSlice": map[string]int{"offset": 0, "length": solana.PayeeDataLength}})
	return result.Value, err
}

// checkPayee returns an error unless the payee of transfer could spend what it receives. That passes a payee without
// a token account, which a transaction can create.
func (s rpcServer) checkPayee(ctx context.Context, network cluster.SolanaNetwork, transfer chain.Transfer) (hasAccount bool, _ error) {
	account, err := s.fetchAccount(ctx, transfer.Payee.Bytes)
	if account != nil {
		var data []byte
		if data, err = base64.StdEncoding.DecodeString(account.Data[0]); err == nil {
			err = solana.CheckPayeeProgram(transfer.Payee, account.Program.Bytes, data)
		}
	}
	if err != nil || transfer.Asset.IsNative() {
		return false, err
	}
	destination := solana.NewForNetwork(network).DeriveAssetAccount(transfer.Payee, transfer.Asset)
	if account, err = s.fetchAccount(ctx, destination); account == nil {
		return false, err
	}
	data, err := base64.StdEncoding.DecodeString(account.Data[0])
	if err != nil || len(data) < tokenOwnerEnd { // An address that has only received SOL has no data.
		return false, err
	}
	return true, solana.CheckAccountOwner(transfer.Payee, destination, [32]byte(data[tokenOwnerStart:]))
}

// checkSolanaServer returns an error if the server has another public network or says that it is behind.
func (s rpcServer) checkSolanaServer(ctx context.Context, network cluster.SolanaNetwork) error {
	genesisHash, err := callRPC[string](ctx, s, "getGenesisHash")
	if err == nil {
		err = solana.CheckGenesisHash(network, genesisHash, true)
	}
	if err != nil {
		return err
	}
	if _, err := callRPC[string](ctx, s, "getHealth"); errors.Is(err, ErrServerIsBehind) { // Some providers lack the method.
		return err
	}
	return nil
}

// fetchBlockhash returns the error of checkSolanaServer, because such a server's blockhash may never execute.
func (s rpcServer) fetchBlockhash(ctx context.Context, network cluster.SolanaNetwork) ([32]byte, error) {
	if err := s.checkSolanaServer(ctx, network); err != nil {
		return [32]byte{}, err
	}
	LimitBlockhashAge(ctx, slottime.MeasureDuration(ctx, string(s), func(ctx context.Context) ([]slottime.Sample, error) {
		return callRPC[[]slottime.Sample](ctx, s, slottime.Method, 1)
	}))
	result, err := callRPC[struct {
		Value struct {
			Blockhash api.Address `json:"blockhash"`
		} `json:"value"`
	}](ctx, s, "getLatestBlockhash", map[string]any{"commitment": "confirmed"})
	if err == nil && result.Value.Blockhash.Chain != api.ChainSolana {
		err = errors.New("the result of getLatestBlockhash has no blockhash")
	}
	return result.Value.Blockhash.Bytes, err
}

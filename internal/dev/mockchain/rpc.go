package mockchain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const maxRPCBodySize = 1 << 20

// history holds the executed transactions in the form that RPC servers report.
type history struct {
	solanaByID      map[solana.Signature]*solanaTransaction
	solanaByAccount map[api.Address][]*solanaTransaction
	// tokenOwners maps a token account to its owner, for each owner whose address a call has named.
	tokenOwners map[api.Address]solana.PublicKey
	baseByID    map[common.Hash]*baseTransaction
	// baseLogs has USDC's events in order. Fund emits a Transfer from the zero address.
	baseLogs []baseLog
	// accountNonces holds a lower bound of each Base account's next nonce.
	accountNonces map[common.Address]uint64
}

func newHistory() history {
	return history{
		map[solana.Signature]*solanaTransaction{}, map[api.Address][]*solanaTransaction{}, map[api.Address]solana.PublicKey{},
		map[common.Hash]*baseTransaction{}, nil, map[common.Address]uint64{},
	}
}

// getCurrentBlock returns the number of the latest block or slot, which is its Unix time.
func getCurrentBlock() int64 { return time.Now().Unix() }

// recordTransfer adds an executed submission to the history. It requires mutex.
func (c *Chain) recordTransfer(decoded transfer, submission chainapi.SignedTransaction) {
	if decoded.wallet.Chain == api.ChainBase {
		c.recordBaseTransfer(decoded, submission, nil)
	} else {
		c.recordSolanaTransfer(decoded, submission.Message, []solana.Signature{solana.SignatureFromBytes(submission.Signature)})
	}
}

type (
	object     = map[string]any
	parameters []json.RawMessage
	rpcMethod  func(parameters) (any, error)
)

// decodeInto leaves the targets of omitted parameters unchanged.
func (p parameters) decodeInto(targets ...any) (err error) {
	for i := range min(len(p), len(targets)) {
		err = errors.Join(err, json.Unmarshal(p[i], targets[i]))
	}
	return err
}

func newConstantMethod(result any) rpcMethod {
	return func(parameters) (any, error) { return result, nil }
}

// newReadMethod calls read with the first parameter, and with the mock chain's mutex held.
func newReadMethod[T any](c *Chain, read func(T) any) rpcMethod {
	return func(p parameters) (any, error) {
		var first T
		if err := p.decodeInto(&first); err != nil {
			return nil, err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return read(first), nil
	}
}

func newRPCHandler(methods map[string]rpcMethod) http.Handler {
	const serverErrorCode, simulationFailureCode = -32000, -32002
	return http.MaxBytesHandler(endpoint(func(request *http.Request) (any, error) {
		var call struct {
			ID     json.RawMessage
			Method string
			Params parameters
		}
		if err := json.NewDecoder(request.Body).Decode(&call); err != nil {
			return nil, err
		}
		result, err := any(nil), fmt.Errorf("the development verifier has no method %.80q", call.Method)
		if method := methods[call.Method]; method != nil {
			result, err = method(call.Params)
		}
		if err != nil {
			code := serverErrorCode
			if call.Method == "sendTransaction" {
				code = simulationFailureCode
			}
			return object{"jsonrpc": "2.0", "id": call.ID, "error": object{"code": code, "message": fmt.Sprint(err)}}, nil
		}
		return object{"jsonrpc": "2.0", "id": call.ID, "result": result}, nil
	}), maxRPCBodySize)
}

package mockchain

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const maxBodySize = 16 << 10

// NewHandler serves c as JSON over HTTP, without authentication. Bad input gets 400 and {detail}.
//
//	POST /v1/fund                {address, amount}             {balance}
//	GET  /v1/balances/{address}                                {balance}
//	GET  /v1/blockhash                                         {blockhash}, new on each call
//	POST /v1/transactions        {chain?, message, signature}  Receipt
//	GET  /v1/violations                                        Violations
//	POST /solana, /base          JSON-RPC, as far as a relay and the command line need it
//	any  /seller                 a sample x402 seller
func NewHandler(c *Chain) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/fund", endpoint(func(request *http.Request) (any, error) {
		var body chainapi.Funding
		if err := decodeBody(request, &body); err != nil {
			return nil, err
		}
		balance, err := c.Fund(body.Address, body.Amount)
		return chainapi.BalanceResponse{Balance: balance}, err
	}))
	mux.Handle("GET /v1/balances/{address}", endpoint(func(request *http.Request) (any, error) {
		owner, err := api.ParseAddress(request.PathValue("address"))
		if err != nil {
			return nil, err
		}
		balance, err := c.GetBalance(owner)
		return chainapi.BalanceResponse{Balance: balance}, err
	}))
	mux.Handle("GET /v1/blockhash", endpoint(func(*http.Request) (any, error) {
		var response chainapi.BlockhashResponse
		_, err := rand.Read(response.Blockhash[:])
		return response, err
	}))
	mux.Handle("POST /v1/transactions", endpoint(func(request *http.Request) (any, error) {
		var submission chainapi.SignedTransaction
		if err := decodeBody(request, &submission); err != nil {
			return nil, err
		}
		return c.Submit(submission), nil
	}))
	mux.Handle("GET /v1/violations", endpoint(func(*http.Request) (any, error) { return c.ListViolations(), nil }))
	mux.HandleFunc(chainapi.SellerPath, c.serveSampleSeller)
	root := http.NewServeMux()
	root.Handle("/", http.MaxBytesHandler(mux, maxBodySize))
	root.Handle("POST /solana", newRPCHandler(c.listSolanaMethods()))
	root.Handle("POST /base", newRPCHandler(c.listBaseMethods()))
	return root
}

// An endpoint returns the body of its response, or an error that describes bad input.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	response, err := e(request)
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		response = chainapi.ErrorResponse{Detail: err.Error()}
	}
	_ = json.NewEncoder(writer).Encode(response) // it fails only if the client is gone
}

func decodeBody(request *http.Request, target any) error {
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("body must be a JSON object of at most %d bytes: %w", maxBodySize, err)
	}
	return nil
}

//go:build ignore

// This program answers a JSON array of queries with the results of the Go code, for test_differential.py.
package main

import (
	"encoding/hex"
	"encoding/json"
	"log"
	"os"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/crypto/eddsa"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

type query struct {
	Kind, Text              string
	Key, Message, Signature []byte
}

func formatResult(value any, err error) any {
	if err != nil {
		return nil
	}
	return value
}

func (q *query) computeAnswer() any {
	switch q.Kind {
	case "amount":
		return formatResult(api.ParseAmount(q.Text))
	case "address":
		return formatResult(api.ParseAddress(q.Text))
	case "keccak":
		return hex.EncodeToString(crypto.Keccak256(q.Message))
	case "base":
		address, err := api.ParseAddress(q.Text)
		return formatResult(evm.VerifySignature(address, q.Message, q.Signature), err)
	default:
		key := [32]byte(q.Key)
		return []bool{
			eddsa.Verify(key, q.Message, q.Signature), zip215.Verify(key, q.Message, [64]byte(q.Signature)), zip215.CheckPublicKey(key) == nil,
		}
	}
}

func main() {
	var queries []query
	if err := json.NewDecoder(os.Stdin).Decode(&queries); err != nil {
		log.Fatal(err)
	}
	var answers []any
	for _, q := range queries {
		answers = append(answers, q.computeAnswer())
	}
	if err := json.NewEncoder(os.Stdout).Encode(answers); err != nil {
		log.Fatal(err)
	}
}

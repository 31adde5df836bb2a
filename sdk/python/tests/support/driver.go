//go:build ignore

// This program is the Go SDK's driver. support/drivers.py describes the protocol.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

type object = map[string]any

type command struct {
	ID, Session, TimeoutMs, HedgeDelayMs                    int
	Operation, CAFile, KeyFile, RPCURL, Business, RequestID string
	URLs                                                    []string
	ClusterID, ManifestHash                                 api.Hash
	Intent                                                  api.Intent
}

type session struct {
	client  *client.Client
	wallet  *client.Wallet
	builder client.TransactionBuilder
}

var sessions sync.Map

func openSession(ctx context.Context, c *command) (any, error) {
	key, keyErr := client.LoadKey(c.KeyFile)
	rootCAs, err := client.LoadRootCAs(c.CAFile)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, err
	}
	s := session{builder: client.SolanaTransfer{RPCURL: c.RPCURL}}
	s.client, err = client.Connect(ctx, client.Config{
		URLs: c.URLs, ClusterID: c.ClusterID, ManifestHash: c.ManifestHash, RootCAs: rootCAs, Key: key,
		Timeout: time.Duration(c.TimeoutMs) * time.Millisecond, HedgeDelay: time.Duration(c.HedgeDelayMs) * time.Millisecond,
	})
	if err != nil {
		return nil, err
	}
	if s.wallet, err = s.client.OpenWallet(ctx, c.Business, "buyer"); err != nil {
		s.client.Close()
		return nil, err
	}
	if s.wallet.Address().Chain == api.ChainBase {
		s.builder = s.client.NewBaseAuthorizationBuilder(0)
	}
	sessions.Store(c.Session, s)
	return object{"address": s.wallet.Address()}, nil
}

func runCommand(c *command) (any, error) {
	ctx := context.Background()
	if c.Operation == "open" {
		return openSession(ctx, c)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(c.TimeoutMs)*time.Millisecond)
	defer cancel()
	stored, _ := sessions.Load(c.Session)
	switch s := stored.(session); c.Operation {
	case "pay":
		return s.wallet.Pay(ctx, c.RequestID, c.Intent, s.builder)
	case "start_payment":
		return s.wallet.StartPayment(ctx, c.RequestID, c.Intent, s.builder)
	case "get_payment":
		return s.wallet.GetPayment(ctx, c.RequestID, 0)
	case "get_manifest_hash":
		return object{"manifest_hash": s.client.GetManifestHash()}, nil
	case "close":
		s.client.Close()
		return object{}, nil
	}
	panic("unknown operation " + c.Operation)
}

func describeError(err error) object {
	description := object{"error": "other", "message": err.Error()}
	if refusal, isRefusal := errors.AsType[*client.RefusedError](err); isRefusal {
		description["error"], description["code"] = "refused", refusal.Code
	} else if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		description["error"], description["code"] = "problem", problem.Code
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		description["error"] = "outcome_unknown"
	}
	return description
}

func main() {
	var outputMutex sync.Mutex
	for decoder := json.NewDecoder(os.Stdin); ; {
		c := new(command)
		if err := decoder.Decode(c); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		go func() {
			result, err := runCommand(c)
			if err != nil {
				result = describeError(err)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if err := json.NewEncoder(os.Stdout).Encode([]any{c.ID, result}); err != nil {
				log.Fatal(err)
			}
		}()
	}
}

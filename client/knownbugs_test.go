package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestOneNodeCannotHideAFreezeFromARead(t *testing.T) {
	f := newFixture(t)
	must(f.admin.FreezeWallet(t.Context(), "acme", "travel"))
	var requests recorder
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		answer := forward()
		if strings.HasSuffix(request.URL.Path, "/travel") && requests.record(node, request) == 1 {
			answer.body = strings.Replace(answer.body, `"frozen":true`, `"frozen":false`, 1)
		}
		return answer
	})
	var violation error
	if !must(f.admin.GetWallet(t.Context(), "acme", "travel")).Policy.Frozen {
		violation = errors.New("the read returned one node's false policy")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestBuilderWithOnlyBlockhashesPaysNoReassignedAccount(t *testing.T) {
	f := newFixture(t)
	checking := startSolanaServer(t, mainnetGenesisHash, nil, newTokenAccount([32]byte{9}))
	if _, err := f.wallet.Pay(t.Context(), "order", newIntent(1), checking); !errors.Is(err, client.ErrPayeeIsNoOwner) {
		t.Fatalf("Pay = %v, expected ErrPayeeIsNoOwner", err)
	}
	var violation error
	if _, err := f.wallet.Pay(t.Context(), "order", newIntent(1), transfer); err == nil {
		violation = errors.New("the payment to the reassigned account was signed")
	}
	knownbug.ExpectFailure(t, violation)
}

// The first call's valid_until bounds the bytes' real lifetime.
func TestAnotherProcessDoesNotRenewFixedBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	transaction := client.PrebuiltTransaction(must(transfer.BuildTransaction(t.Context(), f.wallet.PayerAddress(), "order", newIntent(1))))
	submitInOutage := func() int64 {
		var validUntil atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		f.intercept(func(_ int, request *http.Request, _ func() reply) reply {
			if text := request.URL.Query().Get(api.ValidUntilParameter); text != "" {
				validUntil.Store(must(strconv.ParseInt(text, 10, 64)))
				cancel()
			}
			return newProblemReply(api.ProblemUnavailable)
		})
		if _, err := f.wallet.Pay(ctx, "order", newIntent(1), transaction); err == nil {
			t.Fatal("Pay succeeded during an outage")
		}
		return validUntil.Load()
	}
	const pause = 2 * time.Second
	first := submitInOutage()
	time.Sleep(pause)
	client.ForgetUnsignedBuild(transaction)
	var violation error
	if extension := submitInOutage() - first; extension >= pause.Milliseconds()/2 {
		violation = fmt.Errorf("the second process extends the lifetime by %d ms", extension)
	}
	knownbug.ExpectFailure(t, violation)
}

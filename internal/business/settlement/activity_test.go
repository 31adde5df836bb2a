package settlement

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// resultEditor returns the result that a server gives instead of the mock chain's, or an error.
type resultEditor func(method string, parameters []any, result any) any

func keepResult(_ string, _ []any, result any) any { return result }

// activityFixture has one wallet on each chain, which got 1 before the period, 20 and 300 in it, and 4000 after it.
type activityFixture struct {
	handler      http.Handler
	since, until time.Time
}

func getActivityOwner(chain api.Chain) api.Address {
	return api.Address{Chain: chain, Bytes: [32]byte{1}}
}

func newActivityFixture() *activityFixture {
	chain := mockchain.New()
	fund := func(amounts ...api.Amount) time.Time {
		for _, amount := range amounts {
			must(chain.Fund(getActivityOwner(api.ChainSolana), amount))
			must(chain.Fund(getActivityOwner(api.ChainBase), amount))
		}
		nextBlock := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(nextBlock))
		return nextBlock
	}
	f := &activityFixture{mockchain.NewHandler(chain), fund(1), fund(20, 300)}
	fund(4000)
	return f
}

func (f *activityFixture) readActivity(t *testing.T, chain api.Chain, cachePath string, edit resultEditor) (string, error) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var call struct {
			Method string
			Params []any
		}
		if json.Unmarshal(body, &call) != nil { // The client has canceled the call.
			return
		}
		recorder, answer := httptest.NewRecorder(), object{}
		f.handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, request.URL.Path, bytes.NewReader(body)))
		must(0, json.Unmarshal(recorder.Body.Bytes(), &answer))
		answer["result"] = edit(call.Method, call.Params, answer["result"])
		if err, isError := answer["result"].(error); isError {
			answer["result"], answer["error"] = nil, object{"code": -32005, "message": err.Error()}
		}
		_ = json.NewEncoder(response).Encode(answer)
	}))
	defer server.Close()
	cache := must(OpenResultCache(cachePath))
	defer cache.Close()
	reader := &ActivityReader{chainrpc.New(server.URL + "/" + chain.String()), manifest, cache, f.since, f.until, func(int64, int64, string) {}}
	activities, _, err := reader.ReadActivities(t.Context(), []api.Address{{Chain: chain, Bytes: [32]byte{2}}, getActivityOwner(chain)})
	if err != nil {
		return "", err
	}
	var received []uint64
	for _, movement := range activities[1].Movements {
		received = append(received, uint64(movement.Received))
	}
	slices.Sort(received)
	return fmt.Sprintf("%d %d %d", activities[1].Opening, received, activities[1].Closing), nil
}

func countBlocks(filter any) uint64 {
	return hexutil.MustDecodeUint64(filter.(object)["toBlock"].(string)) + 1 - hexutil.MustDecodeUint64(filter.(object)["fromBlock"].(string))
}

func TestActivityOfAPeriod(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newActivityFixture()
	newPrunedSolana := func(firstSlot int64) resultEditor {
		return func(method string, _ []any, result any) any {
			switch method {
			case "getFirstAvailableBlock":
				return firstSlot
			case "getSignaturesForAddress":
				return slices.DeleteFunc(result.([]any), func(entry any) bool { return int64(entry.(object)["slot"].(float64)) < f.since.Unix() })
			}
			return result
		}
	}
	replaceResult := func(replaced string, replace func(parameters []any, result any) any) resultEditor {
		return func(method string, parameters []any, result any) any {
			if method == replaced {
				return replace(parameters, result)
			}
			return result
		}
	}
	for _, test := range []struct {
		name     string
		chain    api.Chain
		edit     resultEditor
		expected string
	}{
		{"Solana", api.ChainSolana, keepResult, "1 [20 300] 321"},
		{"Base", api.ChainBase, keepResult, "1 [20 300] 321"},
		{"Solana pruned before the period", api.ChainSolana, newPrunedSolana(f.since.Unix() - 1), "1 [20 300] 321"},
		{"Solana pruned in the period", api.ChainSolana, newPrunedSolana(f.since.Unix()), "history starts at"},
		{"Solana with a gap", api.ChainSolana, newPrunedSolana(0), "0 [20 300] 321"},
		{"Solana without an index", api.ChainSolana, replaceResult("getSignaturesForAddress", func([]any, any) any { return []any{} }), "0 [] 4321"},
		{"Base without logs", api.ChainBase, replaceResult("eth_getLogs", func([]any, any) any { return []any{} }), "1 [] 321"},
		{"Base with pruned logs", api.ChainBase, replaceResult("eth_getLogs", func([]any, any) any { return errors.New("pruned") }), "read the logs of block"},
		{"Base with pruned state", api.ChainBase, replaceResult("eth_call", func([]any, any) any { return errors.New("missing trie node") }), "archived state"},
	} {
		if text, err := f.readActivity(t, test.chain, filepath.Join(t.TempDir(), "cache"), test.edit); text != test.expected && (err == nil || !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%s: the activity is %q with the error %v, expected %q", test.name, text, err, test.expected)
		}
	}

	t.Run("limits the range and resumes", func(t *testing.T) {
		long, cachePath := &activityFixture{f.handler, f.since.Add(-20 * chunkSize * time.Second), f.until}, filepath.Join(t.TempDir(), "cache")
		var blockCount, maxBlockCount atomic.Uint64
		limitLogs := replaceResult("eth_getLogs", func(parameters []any, result any) any {
			if count := countBlocks(parameters[0]); count > 2000 || blockCount.Add(count) > maxBlockCount.Load() {
				return errors.New("query returned more than 10000 results")
			}
			return result
		})
		maxBlockCount.Store(30 * chunkSize) // Each block is read in two directions.
		if _, err := long.readActivity(t, api.ChainBase, cachePath, limitLogs); err == nil {
			t.Fatal("the first run succeeded, expected it to use up the server's quota")
		}
		blockCount.Store(0)
		if text, err := long.readActivity(t, api.ChainBase, cachePath, limitLogs); text != "0 [1 20 300] 321" {
			t.Errorf("the second run gave %q and the error %v", text, err)
		}
	})
}

func TestTornCacheLosesOnlyItsLastResult(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cache")
	countFetches := func() (count int) {
		cache := must(OpenResultCache(path))
		defer cache.Close()
		for _, key := range []string{"first", "second"} {
			fetch := func() (tokenChange, error) { count++; return tokenChange{12, 345, key}, nil }
			if change := must(loadResult(cache, key, fetch)); change != (tokenChange{12, 345, key}) {
				t.Fatalf("the result of %s is %+v", key, change)
			}
		}
		return count
	}
	countFetches()
	content := must(os.ReadFile(path))
	for size := bytes.LastIndexByte(content, '\n'); size < len(content); size++ {
		must(0, os.WriteFile(path, content[:size], 0o600))
		if first, second := countFetches(), countFetches(); first != 1 || second != 0 {
			t.Fatalf("after a cut at byte %d, two runs fetched %d and %d results, expected 1 and 0", size, first, second)
		}
	}
}

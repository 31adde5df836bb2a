package logformat

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/api"
)

// decodedChanges covers all steps of the replacement of a full list, because some shards finish before others start.
// Its key is the hash of a body's bytes after the digits of "previous".
var decodedChanges, _ = lru.New[api.Hash, func() (api.DeniedPayeesChange, error)](api.MaxDeniedPayees / api.MaxDeniedPayeesPerChange)

// decodeDeniedPayees has the result of api.DecodeRequest. Each shard gets the same addresses after its own revision, so a
// process decodes them once.
func decodeDeniedPayees(body []byte) (api.DeniedPayeesChange, error) {
	const digitCount = 2 * len(api.Hash{})
	decode := sync.OnceValues(func() (change api.DeniedPayeesChange, err error) {
		err = api.DecodeRequest(body, &change)
		return change, err
	})
	var previous api.Hash
	suffix, hasPrevious := bytes.CutPrefix(body, []byte(`{"previous":"`))
	if !hasPrevious || len(suffix) < digitCount {
		return decode()
	}
	if _, err := hex.Decode(previous[:], suffix[:digitCount]); err != nil {
		return decode()
	}
	key := api.Hash(sha256.Sum256(suffix[digitCount:]))
	if cached, isFound, _ := decodedChanges.PeekOrAdd(key, decode); isFound {
		decode = cached
	}
	change, err := decode()
	if err != nil {
		decodedChanges.Remove(key) // Only a valid change has a small size.
	}
	change.Previous = previous
	return change, err
}

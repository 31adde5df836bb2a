package certified

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A replayState is a certified state during the replay. It takes the certified hashed keys from the copy, on trust until
// checkIndex. Only one goroutine may use it.
type replayState struct {
	// State has the certified records, and all that the replay has written.
	disk.State
	copied disk.Reader
	// assumed holds, for each key that is hidden or was read, the value that it had at the certificate. Empty stands for none.
	assumed map[state.IndexKey]string
}

func newReplayState(replayed disk.State, copied disk.Reader) *replayState {
	return &replayState{replayed, copied, make(map[state.IndexKey]string)}
}

// hideKey takes a key that the copy claims to have gained after the certificate.
func (s *replayState) hideKey(key state.IndexKey) { s.assumed[key] = "" }

func (s *replayState) Get(key []byte) (value []byte, found bool, err error) {
	if value, found, err = s.State.Get(key); found || err != nil || !disk.IsHashedKey(key) {
		return value, found, err
	}
	assumed, isKnown := s.assumed[state.IndexKey(key)]
	if !isKnown {
		value, _, err = s.copied.Get(key)
		assumed = string(value)
		s.assumed[state.IndexKey(key)] = assumed
	}
	return []byte(assumed), assumed != "", err
}

// checkIndex requires that the copy's hashed keys are the certified ones and those that the replay has written, and that the
// replay has read the certified values. It relies only on one scan of the copy, as the import does: a forged filter can make Get lie.
func (s *replayState) checkIndex(certifiedDigest [sha256.Size]byte) error {
	keys := slices.SortedFunc(maps.Keys(s.assumed), func(a, b state.IndexKey) int { return bytes.Compare(a[:], b[:]) })
	hasher, expectedCount, matchCount := checkpoint.NewIndexHasher(), 0, 0
	for _, value := range s.assumed {
		expectedCount += min(len(value), 1)
	}
	countErr := checkpoint.ScanIndex(s.State, nil, func(_, _ []byte) bool {
		expectedCount++
		return true
	})
	var err error
	scanErr := checkpoint.ScanIndex(s.copied, nil, func(key, value []byte) bool {
		for len(keys) > 0 && bytes.Compare(keys[0][:], key) < 0 {
			keys = keys[1:]
		}
		isAssumed := len(keys) > 0 && bytes.Equal(keys[0][:], key)
		if !isAssumed || s.assumed[keys[0]] != "" {
			hasher.AddRecord(key, value)
		}
		if isAssumed {
			keys, matchCount, err = keys[1:], matchCount+1, s.checkRecord(key, value)
		}
		return err == nil
	})
	switch err = cmp.Or(countErr, scanErr, err); {
	case err != nil:
		return err
	//guard:reject I3 sim.TestCertifiedStateAcceptsNoForgery
	case hasher.GetDigest() != certifiedDigest:
		return errors.New("the index of request IDs and transactions does not match the certificate")
	//guard:reject I3 sim.TestCertifiedStateAcceptsNoForgery
	case matchCount != expectedCount:
		return fmt.Errorf("the index has %d of the %d keys that the entries after the certificate use", matchCount, expectedCount)
	}
	return nil
}

// checkRecord takes a hashed key of the copy that is in s.assumed.
func (s *replayState) checkRecord(key, value []byte) error {
	expected, found, err := s.Get(key)
	//guard:reject I3 sim.TestCertifiedStateAcceptsNoForgery only=Equal
	if err == nil && (!found || !bytes.Equal(value, expected)) {
		return fmt.Errorf("index key %x has value %x, but the replay gives %x", key, value, expected)
	}
	return err
}

package sharecache

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openCache(t testing.TB, directory string, firstEpoch api.KeyEpoch) *Cache {
	cache := Open(directory, firstEpoch, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { must(0, cache.Close()) })
	return cache
}

// makeBatch derives a key and its shares from index.
func makeBatch(index int) (*keygen.ShareKey, []group.Scalar) {
	random := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)})
	key := &keygen.ShareKey{File: &secrets.KeyFile{DecryptionKey: [32]byte{7}}, KeyCount: 1 + index*9%dkg.MaxKeys}
	must(random.Read(key.Sharing[:]))
	shares := make([]group.Scalar, key.KeyCount)
	for i := range shares {
		must(random.Read(shares[i][:]))
	}
	return key, shares
}

// countHits fails the test if cache returns wrong shares for one of the first batchCount batches.
func countHits(t testing.TB, cache *Cache, batchCount int) (hitCount int) {
	for index := range batchCount {
		key, expected := makeBatch(index)
		if shares := cache.ReadShares(key); slices.Equal(shares, expected) {
			hitCount++
		} else if shares != nil {
			t.Fatalf("batch %d has wrong shares", index)
		}
	}
	return hitCount
}

func writeBatches(cache *Cache, batchCount int) {
	for index := range batchCount {
		cache.WriteShares(makeBatch(index))
	}
}

func TestConcurrentWritesOutlastARestartAndAreEncrypted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "shares")
	cache := openCache(t, directory, 0)
	var writers sync.WaitGroup
	for index := range 100 {
		writers.Go(func() { cache.WriteShares(makeBatch(index)) })
	}
	writers.Wait()
	content, restarted := must(os.ReadFile(filepath.Join(directory, "0"))), openCache(t, directory, 0)
	if hitCount := countHits(t, restarted, 101); hitCount != 100 {
		t.Errorf("%d of 101 batches were found, expected 100", hitCount)
	}
	for index := range 100 {
		if _, shares := makeBatch(index); bytes.Contains(content, shares[0][:8]) {
			t.Errorf("the file has a share of batch %d as plaintext", index)
		}
	}
	if writeBatches(restarted, 100); !bytes.Equal(must(os.ReadFile(filepath.Join(directory, "0"))), content) {
		t.Error("writing the same shares again changed the file")
	}
}

func TestRecordNeedsItsKeyFileAndSharing(t *testing.T) {
	cache := openCache(t, t.TempDir(), 0)
	key, shares := makeBatch(0)
	cache.WriteShares(key, shares)
	otherFile, otherSharing := *key, *key
	otherFile.File = &secrets.KeyFile{DecryptionKey: [32]byte{8}}
	otherSharing.Sharing[len(key.Sharing)-1]++
	cache.files[0].offsets[deriveName(&otherSharing)] = 0
	if cache.ReadShares(&otherFile) != nil || cache.ReadShares(&otherSharing) != nil {
		t.Error("another key file or sharing decrypted the record")
	}
}

func TestNewSharesReplaceOldOnes(t *testing.T) {
	directory := t.TempDir()
	cache := openCache(t, directory, 0)
	cache.WriteShares(makeKey(0), []group.Scalar{{1}})
	writeBatches(cache, 1)
	if countHits(t, cache, 1) != 1 || countHits(t, openCache(t, directory, 0), 1) != 1 {
		t.Error("the new shares are missing")
	}
}

func makeKey(index int) *keygen.ShareKey {
	key, _ := makeBatch(index)
	return key
}

func TestFilesOfErasedEpochsAreDeleted(t *testing.T) {
	directory := t.TempDir()
	cache := openCache(t, directory, 0)
	key, shares := makeBatch(0)
	for key.Epoch = range 3 {
		cache.WriteShares(key, shares)
	}
	key.Epoch = 1
	if restarted := openCache(t, directory, 1); restarted.ReadShares(key) == nil || len(must(os.ReadDir(directory))) != 2 {
		t.Error("expected only the files of epochs 1 and 2")
	}
}

func TestUnusableDirectoryIsLoggedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	must(0, os.WriteFile(path, nil, 0o600))
	var output strings.Builder
	cache := Open(path, 0, slog.New(slog.NewTextHandler(&output, nil)))
	if writeBatches(cache, 3); countHits(t, cache, 3) != 0 || strings.Count(output.String(), "not a directory") != 1 {
		t.Errorf("expected no hits and one warning, got %q", output.String())
	}
}

// Damage costs records, which can be written again.
func FuzzDamagedFile(f *testing.F) {
	const batchCount = 6
	random := rand.New(rand.NewPCG(1, 2))
	for _, offset := range []uint16{0, nameSize, nameSize + 1, headerSize} {
		f.Add(offset, []byte{0xff}, false)
	}
	for range 20 {
		f.Add(uint16(random.IntN(5000)), make([]byte, random.IntN(600)), random.IntN(2) == 0)
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, isTruncated bool) {
		directory := t.TempDir()
		cache := openCache(t, directory, 0)
		writeBatches(cache, batchCount)
		must(cache.files[0].file.WriteAt(damage, int64(offset)))
		if isTruncated {
			must(0, cache.files[0].file.Truncate(int64(offset)))
		}
		countHits(t, cache, batchCount)
		restarted := openCache(t, directory, 0)
		countHits(t, restarted, batchCount)
		if writeBatches(restarted, batchCount); countHits(t, openCache(t, directory, 0), batchCount) != batchCount {
			t.Error("a batch is missing after all were written again")
		}
	})
}

func BenchmarkReadShares(b *testing.B) {
	cache := openCache(b, b.TempDir(), 0)
	writeBatches(cache, 1)
	key := makeKey(0)
	for b.Loop() {
		cache.ReadShares(key)
	}
}

func TestOnlyAnUnknownRecoveryDropsTheShares(t *testing.T) {
	directory := t.TempDir()
	key, shares := makeBatch(1)
	for _, test := range []struct {
		recoveryTime uint64
		isKept       bool
	}{{100, false}, {100, true}, {200, false}, {100, true}} {
		cache := openCache(t, directory, 0)
		cache.WriteShares(key, shares)
		if cache.ObserveRecovery(test.recoveryTime) == test.isKept {
			t.Errorf("%+v: ObserveRecovery returns the opposite", test)
		}
		for _, reader := range []*Cache{cache, openCache(t, directory, 0)} {
			if isKept := reader.ReadShares(key) != nil; isKept != test.isKept {
				t.Errorf("%+v: the cache has the shares: %t", test, isKept)
			}
		}
	}
}

// Package sharecache keeps an operator's verified key shares on disk, so that a restarted node need not verify their dealings again.
//
// It has one append-only file for each key epoch. A record is an 8-byte name, a 2-byte length, and the shares of one batch under
// AES-GCM. The key derives from the key file that decrypts the dealings, so the cache reveals nothing that the log does not.
// The ledger can replace every record, so no record is synced, and each error counts as a miss.
package sharecache

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	nameSize   = 8
	headerSize = nameSize + 2
	// encryptionOverhead is GCM's nonce and tag.
	encryptionOverhead = 12 + 16
)

// recordName is a hash of the batch's sharing. A collision costs one of the two batches its record.
type recordName [nameSize]byte

// Cache implements keygen.ShareCache.
type Cache struct {
	directory string
	logger    *slog.Logger
	logOnce   sync.Once

	// appendMutex serializes the writers, so that no reader waits for a write. It guards each file's size.
	appendMutex sync.Mutex
	mutex       sync.RWMutex
	files       map[api.KeyEpoch]*epochFile
}

type epochFile struct {
	file *os.File
	size int64
	// offsets locates the latest record of each name.
	offsets map[recordName]int64
}

// Open indexes the files in directory, and deletes those of the epochs before firstEpoch.
func Open(directory string, firstEpoch api.KeyEpoch, logger *slog.Logger) *Cache {
	c := &Cache{directory: directory, logger: logger, files: make(map[api.KeyEpoch]*epochFile)}
	entries, err := os.ReadDir(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		c.reportError(err)
	}
	for _, entry := range entries {
		switch epoch, err := strconv.ParseUint(entry.Name(), 10, 32); {
		case err != nil:
		case api.KeyEpoch(epoch) < firstEpoch:
			c.reportError(os.Remove(filepath.Join(directory, entry.Name())))
		default:
			_, err = c.openFile(api.KeyEpoch(epoch))
			c.reportError(err)
		}
	}
	return c
}

// Close closes the files.
func (c *Cache) Close() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, f := range c.files {
		err = errors.Join(err, f.file.Close())
	}
	return err
}

func (c *Cache) reportError(err error) {
	if err != nil {
		c.logOnce.Do(func() {
			c.logger.Warn("the cache of key shares is incomplete, so the next start verifies more dealings", "directory", c.directory, "error", err)
		})
	}
}

// openFile requires appendMutex, or a Cache that is not shared yet.
func (c *Cache) openFile(epoch api.KeyEpoch) (*epochFile, error) {
	if f := c.files[epoch]; f != nil {
		return f, nil
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(c.directory, strconv.FormatUint(uint64(epoch), 10)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &epochFile{file: file, offsets: make(map[recordName]int64)}
	f.indexRecords()
	if err := file.Truncate(f.size); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files[epoch] = f
	return f, nil
}

// indexRecords stops before the first record that is incomplete or has an impossible length.
func (f *epochFile) indexRecords() {
	reader := bufio.NewReaderSize(io.NewSectionReader(f.file, 0, math.MaxInt64), 1<<20)
	for {
		header, err := reader.Peek(headerSize)
		if err != nil {
			return
		}
		name, length := recordName(header), int(binary.BigEndian.Uint16(header[nameSize:]))
		if keyCount := (length - encryptionOverhead) / group.ScalarSize; keyCount < 1 || keyCount > dkg.MaxKeys || length != getCiphertextSize(keyCount) {
			return
		}
		if _, err := reader.Discard(headerSize + length); err != nil {
			return
		}
		f.offsets[name], f.size = f.size, f.size+int64(headerSize+length)
	}
}

func getCiphertextSize(keyCount int) int { return keyCount*group.ScalarSize + encryptionOverhead }

func deriveName(key *keygen.ShareKey) recordName {
	hash := sha256.Sum256(key.Sharing[:])
	return recordName(hash[:])
}

// newCipher returns a cipher that only the records of one sharing use.
func newCipher(key *keygen.ShareKey) cipher.AEAD {
	// None of the three calls fails for a key of 32 bytes.
	secret, _ := hkdf.Key(sha256.New, key.File.DecryptionKey[:], key.Sharing[:], "cuvane/share-cache/v1", 32)
	defer clear(secret)
	block, _ := aes.NewCipher(secret)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// ObserveRecovery implements keygen.ShareCache. An empty file records recoveryTime, once the records are durably gone.
func (c *Cache) ObserveRecovery(recoveryTime uint64) (isNew bool) {
	marker := filepath.Join(c.directory, fmt.Sprint("recovery-", recoveryTime))
	if _, err := os.Stat(marker); err == nil {
		return false
	}
	c.appendMutex.Lock()
	defer c.appendMutex.Unlock()
	err := os.MkdirAll(c.directory, 0o700)
	for _, f := range c.files {
		if f.size == 0 {
			continue
		}
		c.mutex.Lock()
		clear(f.offsets)
		c.mutex.Unlock()
		//guard:effect I2 TestOnlyAnUnknownRecoveryDropsTheShares
		f.size, err = 0, errors.Join(err, f.file.Truncate(0), f.file.Sync())
	}
	if err == nil {
		err = os.WriteFile(marker, nil, 0o600)
	}
	c.reportError(err)
	return true
}

// ReadShares implements keygen.ShareCache.
func (c *Cache) ReadShares(key *keygen.ShareKey) []group.Scalar {
	c.mutex.RLock()
	f, offset, isPresent := c.files[key.Epoch], int64(0), false
	if f != nil {
		offset, isPresent = f.offsets[deriveName(key)]
	}
	c.mutex.RUnlock()
	if !isPresent {
		return nil
	}
	ciphertext := make([]byte, getCiphertextSize(key.KeyCount))
	if _, err := f.file.ReadAt(ciphertext, offset+headerSize); err != nil {
		return nil
	}
	plaintext, err := newCipher(key).Open(nil, nil, ciphertext, nil)
	if err != nil {
		return nil
	}
	defer clear(plaintext)
	shares := make([]group.Scalar, key.KeyCount)
	for i := range shares {
		shares[i] = group.Scalar(plaintext[i*group.ScalarSize:])
	}
	return shares
}

// WriteShares implements keygen.ShareCache.
func (c *Cache) WriteShares(key *keygen.ShareKey, shares []group.Scalar) {
	if slices.Equal(c.ReadShares(key), shares) {
		return
	}
	plaintext := make([]byte, 0, len(shares)*group.ScalarSize)
	for i := range shares {
		plaintext = append(plaintext, shares[i][:]...)
	}
	defer clear(plaintext)
	name := deriveName(key)
	record := newCipher(key).Seal(binary.BigEndian.AppendUint16(name[:], uint16(getCiphertextSize(len(shares)))), nil, plaintext, nil)
	c.reportError(c.appendRecord(key.Epoch, name, record))
}

func (c *Cache) appendRecord(epoch api.KeyEpoch, name recordName, record []byte) error {
	c.appendMutex.Lock()
	defer c.appendMutex.Unlock()
	f, err := c.openFile(epoch)
	if err != nil {
		return err
	}
	if _, err := f.file.WriteAt(record, f.size); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.offsets[name], f.size = f.size, f.size+int64(len(record))
	return nil
}

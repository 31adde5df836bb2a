package checkpoint

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
)

// A certified state is the checkpoint that a replica keeps on its disk, so that a recovery verifies only the later entries
// (journal/state-certificates.md). Its file holds the stream of records, and then the Certificate in big-endian form. It lacks
// the index of hashed keys, which only grows, so any later state has it.

// A Certificate describes a shard's state after one log entry.
type Certificate struct {
	Index, Term uint64
	// Time is the log time.
	Time int64
	// RecordDigest covers the policies, totals, audit heads, segment roots and all other records. IndexDigest covers the hashed keys.
	RecordDigest, IndexDigest [sha256.Size]byte
	// Signatures holds zeros for an operator that has not signed.
	Signatures [cluster.OperatorCount][64]byte
}

// MakeStatement returns the bytes that the operators sign.
func (c *Certificate) MakeStatement(clusterID cluster.ID, shard cluster.Shard) []byte {
	statement := append([]byte("cuvane-certified-state-v1\n"), clusterID[:]...)
	statement = codec.AppendUvarints(statement, uint64(shard), c.Index, c.Term, uint64(c.Time))
	return append(append(statement, c.RecordDigest[:]...), c.IndexDigest[:]...)
}

// Verify requires the signatures of three operators in the newest key epoch, because the keys of earlier ones may have leaked (K3).
func (c *Certificate) Verify(manifests *cluster.ManifestChain, shard cluster.Shard) error {
	statement, manifest, signerCount := c.MakeStatement(manifests.GetClusterID(), shard), manifests.GetNewest(), 0
	for operator := range cluster.AllOperators.All() {
		//guard:require I1 sim.TestCertificateNeedsThreeSignaturesOfTheNewestEpoch
		if manifest.VerifyStatement(operator, statement, c.Signatures[operator-1]) {
			signerCount++
		}
	}
	//guard:reject I1 sim.TestCertificateNeedsThreeSignaturesOfTheNewestEpoch
	if signerCount < cluster.Threshold {
		return fmt.Errorf("%d operators of key epoch %d signed the certificate, expected %d", signerCount, manifest.Epoch, cluster.Threshold)
	}
	return nil
}

// A CertificateStore holds one file for each shard. Its methods may block.
type CertificateStore interface {
	// Create starts a file that replaces the shard's file at its Commit.
	Create(cluster.Shard) (CertificateWriter, error)
	// Open returns fs.ErrNotExist if the shard has no file.
	Open(cluster.Shard) (file CertificateFile, size int64, err error)
	Remove(cluster.Shard) error
}

// A CertificateWriter must be ended with Commit or Abort. Write may modify its argument.
type CertificateWriter interface {
	io.Writer
	Commit() error
	Abort()
}

// A CertificateFile is an open file of a CertificateStore.
type CertificateFile interface {
	io.ReaderAt
	io.Closer
}

// A CertifiedState is an open file whose content is not verified yet. The caller must close it.
type CertifiedState struct {
	Certificate
	io.Closer
	records *io.SectionReader
}

// OpenCertifiedState reads the certificate of a shard's file.
func OpenCertifiedState(store CertificateStore, shard cluster.Shard) (*CertifiedState, error) {
	file, size, err := store.Open(shard)
	if err != nil {
		return nil, err
	}
	recordsSize := max(size-int64(binary.Size(Certificate{})), 0)
	opened := &CertifiedState{Closer: file, records: io.NewSectionReader(file, 0, recordsSize)}
	if err := binary.Read(io.NewSectionReader(file, recordsSize, size-recordsSize), binary.BigEndian, &opened.Certificate); err != nil {
		return nil, errors.Join(fmt.Errorf("read the certificate: %w", err), file.Close())
	}
	return opened, nil
}

// ReadRecords passes the records to set, once their stream has matched RecordDigest.
func (s *CertifiedState) ReadRecords(set func(key, value []byte) error) error {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(s.records, 0, s.records.Size())); err != nil {
		return err
	}
	//guard:reject I1 sim.TestCertifiedStateAcceptsNoForgery
	if [sha256.Size]byte(hasher.Sum(nil)) != s.RecordDigest {
		return errors.New("the certified state does not match its certificate")
	}
	stream := bufio.NewReader(s.records)
	for {
		key, err := readField(stream)
		if errors.Is(err, io.EOF) {
			return nil
		}
		value, valueErr := readField(stream)
		if err = errors.Join(err, valueErr); err == nil {
			err = set(key, value)
		}
		if err != nil {
			return err
		}
	}
}

func readField(stream *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(stream)
	if err != nil {
		return nil, err
	}
	field := make([]byte, size)
	_, err = io.ReadFull(stream, field)
	return field, err
}

// A RecordHasher computes a Certificate's RecordDigest in steps.
type RecordHasher struct {
	content content
	reader  chunkReader
	next    streamCursor
	hasher  hash.Hash
}

// NewRecordHasher takes a stored state that does not change. The digest does not depend on the segments that it has evicted.
func NewRecordHasher(stored disk.Reader, limits history.Limits) *RecordHasher {
	return &RecordHasher{content: content{state: history.NewLiveState(stored, limits)}, hasher: sha256.New()}
}

// Advance hashes a segment that is not evicted yet, or hashes up to size bytes of the stream and writes them to output.
func (h *RecordHasher) Advance(size int, output io.Writer) (hasMore bool, err error) {
	if hasMore, err = h.content.state.Advance(); hasMore || err != nil {
		return hasMore, err
	}
	var chunk []byte
	if chunk, h.next, err = h.reader.readChunk(&h.content, h.next, size); err == nil {
		h.hasher.Write(chunk)
		_, err = output.Write(chunk)
	}
	return len(chunk) == size, err
}

// GetDigest requires that Advance has no more work.
func (h *RecordHasher) GetDigest() [sha256.Size]byte { return [sha256.Size]byte(h.hasher.Sum(nil)) }

// An IndexHasher computes a Certificate's IndexDigest from ascending hashed keys.
type IndexHasher struct {
	hasher hash.Hash
	buffer []byte
}

// NewIndexHasher returns the hasher of an empty index.
func NewIndexHasher() *IndexHasher { return &IndexHasher{hasher: sha256.New()} }

// AddRecord does not retain its arguments.
func (h *IndexHasher) AddRecord(key, value []byte) {
	const bufferSize = 16 << 10
	if h.buffer = codec.AppendBytes(codec.AppendBytes(h.buffer, key), value); len(h.buffer) >= bufferSize {
		h.flushBuffer()
	}
}

func (h *IndexHasher) flushBuffer() {
	h.hasher.Write(h.buffer)
	h.buffer = h.buffer[:0]
}

// GetDigest returns the digest of the records so far.
func (h *IndexHasher) GetDigest() [sha256.Size]byte {
	h.flushBuffer()
	return [sha256.Size]byte(h.hasher.Sum(nil))
}

// ScanIndex visits a state's hashed keys from lower on, or all of them if lower is nil.
func ScanIndex(stored disk.Reader, lower []byte, visit func(key, value []byte) bool) error {
	if lower == nil {
		lower = []byte{disk.FirstHashedPrefix}
	}
	return stored.Scan(lower, []byte{disk.LastHashedPrefix + 1}, false, visit)
}

package supply

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// Disk holds the files of one process's pool. It is not trusted: it may lose, change, swap or restore any file.
// It reports its own errors to the operator.
type Disk interface {
	// GetCapacity returns the number of bytes that all files together may take now. It must not block.
	GetCapacity() int64
	// StartTask calls task later, on a goroutine that may block. Only tasks call the methods below.
	StartTask(task func())
	// WriteFile creates a file, and does not retain data.
	WriteFile(name string, data []byte) error
	// ReadFile fills data from the start of a file.
	ReadFile(name string, data []byte) error
	RemoveFile(name string)
}

// A file is the AES-256-GCM encryption of each batch's B_0..B_2, T, e[0] and e[1]. Its key encrypts nothing else, so the nonce is zero.
const (
	plaintextBatchBytes = (contributorCount+1)*fieldSize + BatchBytes
	nonceSize, tagSize  = 12, 16
	// storedBatchBytes bounds the size of a batch on disk.
	storedBatchBytes = plaintextBatchBytes + tagSize
)

var fileBuffers bufferpool.SlicePool[byte]

// poolFile exists only in memory, so a file is useless once its process has ended or has read it (S9).
type poolFile struct {
	name string
	key  seed
}

func (s *Supplier) newFile() *poolFile {
	name := s.config.GenerateSeed()
	file := &poolFile{name: hex.EncodeToString(name[:16])}
	//guard:effect S9 TestUnreadableFileCostsOnlyItsBatches
	file.key = s.config.GenerateSeed()
	return file
}

func (f *poolFile) eraseKey() { f.key = seed{} }

func (f *poolFile) newCipher() cipher.AEAD {
	block, err := aes.NewCipher(f.key[:])
	if err != nil {
		panic(err) // AES accepts every 32-byte key.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // GCM accepts AES.
	}
	return aead
}

// listStoredFields returns the parts of a batch that a file holds, in order.
func (b *bobBatch) listStoredFields() [][]byte {
	return [][]byte{b.seeds.b[0][:], b.seeds.b[1][:], b.seeds.b[2][:], b.seeds.t[:], b.e[0][:], b.e[1][:]}
}

func (f *poolFile) write(disk Disk, batches []*bobBatch) error {
	buffer := fileBuffers.Acquire(len(batches)*plaintextBatchBytes + tagSize)
	defer fileBuffers.Release(buffer)
	plaintext := buffer[:0]
	for _, batch := range batches {
		for _, field := range batch.listStoredFields() {
			plaintext = append(plaintext, field...)
		}
	}
	//guard:effect S9 TestFilesHoldNoPlaintext
	f.newCipher().Seal(buffer[:0], make([]byte, nonceSize), plaintext, nil)
	return disk.WriteFile(f.name, buffer)
}

// consume erases the key, and reads and deletes the file. It returns nil unless that has the content that write gave it.
func (f *poolFile) consume(disk Disk, sequences sequenceRange, keyEpoch api.KeyEpoch) (batches []*bobBatch) {
	aead, buffer := f.newCipher(), fileBuffers.Acquire(int(sequences.end-sequences.start)*plaintextBatchBytes+tagSize)
	defer fileBuffers.Release(buffer)
	//guard:effect S9 TestFileIsReadOnce
	f.eraseKey()
	readErr := disk.ReadFile(f.name, buffer)
	disk.RemoveFile(f.name)
	_, openErr := aead.Open(buffer[:0], make([]byte, nonceSize), buffer, nil)
	isAuthentic := readErr == nil && openErr == nil
	//guard:reject S9 TestUnreadableFileCostsOnlyItsBatches
	if !isAuthentic {
		return nil
	}
	for sequence, rest := sequences.start, buffer; sequence < sequences.end; sequence++ {
		batch := &bobBatch{seeds: new(bobSeeds), e: productBuffers.Acquire(), keyEpoch: keyEpoch}
		for _, field := range batch.listStoredFields() {
			rest = rest[copy(field, rest):]
		}
		batch.id = deriveBatchID(&batch.seeds.t, sequence)
		batches = append(batches, batch)
	}
	return batches
}

// diskTask is completed by a tick, and so by whichever Supplier then has the pool.
type diskTask struct {
	isDone   atomic.Bool
	complete func(*Supplier)
}

func (s *Supplier) startTask(run func(), complete func(*Supplier)) {
	task := &diskTask{complete: complete}
	s.disk.tasks = append(s.disk.tasks, task)
	s.config.Disk.StartTask(func() {
		run()
		task.isDone.Store(true)
	})
}

func (s *Supplier) completeTasks() {
	var done []*diskTask
	s.disk.tasks = slices.DeleteFunc(s.disk.tasks, func(task *diskTask) bool {
		isDone := task.isDone.Load()
		if isDone {
			done = append(done, task)
		}
		return isDone
	})
	for _, task := range done {
		task.complete(s)
	}
}

package checkpoint

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// rangesPerPrefix is the number of sections of the hashed keys with one prefix, if each fills over a chunk.
	rangesPerPrefix = 32
	// maxHashingTasks bounds the sections of one snapshot that are hashed at a time.
	maxHashingTasks = 8
)

// ComputeDigest returns the digest that verifies chunk, and through its NextDigest all later ones.
func ComputeDigest(chunk *peerproto.Chunk) [sha256.Size]byte {
	return linkDigests(sha256.Sum256(chunk.Data), chunk.IsIndexPart, chunk.NextDigest)
}

func linkDigests(dataDigest [sha256.Size]byte, isIndexPart bool, nextDigest [sha256.Size]byte) [sha256.Size]byte {
	return sha256.Sum256(append(appendChunkHeader(nil, isIndexPart, nextDigest), dataDigest[:]...))
}

// A chunkLocation says how to read one chunk of a snapshot.
type chunkLocation struct {
	start streamCursor
	// upper ends the range of an index part. It is nil for a chunk of records.
	upper []byte
}

type hashedChunk struct {
	chunkLocation
	dataDigest, nextDigest [sha256.Size]byte
}

// A section is the stream of records, or a range of hashed keys. Its chunks do not depend on any other section.
type section struct {
	// next is the first chunk that is not hashed yet.
	next   chunkLocation
	reader chunkReader
	chunks []hashedChunk
	size   uint64
}

// hashing is the state of a snapshot until it has its digest. A section belongs to its task.
type hashing struct {
	sections []*section
	// The first startedCount sections have started, and taskCount tasks are running.
	startedCount, taskCount int
}

func makeRangeBound(prefix byte, rangeIndex int) []byte {
	key := make([]byte, disk.HashedKeySize)
	key[0], key[1] = prefix+byte(rangeIndex/rangesPerPrefix), byte(rangeIndex%rangesPerPrefix*(256/rangesPerPrefix))
	return key
}

// planSections depends only on the state's content, so that replicas agree on the chunks.
func planSections(state disk.Snapshot, chunkSize int) ([]*section, error) {
	sections := []*section{{}}
	for prefix := byte(disk.FirstHashedPrefix); prefix <= disk.LastHashedPrefix; prefix++ {
		_, next, err := state.ReadIndexPart(makeRangeBound(prefix, 0), makeRangeBound(prefix, 1), chunkSize)
		if err != nil {
			return nil, err
		}
		step := rangesPerPrefix
		if next != nil {
			step = 1
		}
		for i := 0; i < rangesPerPrefix; i += step {
			sections = append(sections, &section{next: chunkLocation{streamCursor{key: makeRangeBound(prefix, i)}, makeRangeBound(prefix, i+step)}})
		}
	}
	return sections, nil
}

// readData returns the data of a chunk, and whether its section may have another, which starts at next.
func (s *snapshot) readData(reader *chunkReader, location chunkLocation, size int) (data []byte, next streamCursor, hasMore bool, err error) {
	if location.upper == nil {
		data, next, err = reader.readChunk(&s.content, location.start, size)
		return data, next, len(data) == size, err
	}
	data, next.key, err = s.state.ReadIndexPart(location.start.key, location.upper, size)
	return data, next, next.key != nil, err
}

// hashNextChunk hashes one chunk, or a segment that is not evicted yet.
func (s *snapshot) hashNextChunk(hashed *section, chunkSize int) (hasMore bool, err error) {
	if hashed.next.upper == nil {
		if hasMore, err = s.content.state.Advance(); hasMore || err != nil {
			return hasMore, err
		}
	}
	data, next, hasMore, err := s.readData(&hashed.reader, hashed.next, chunkSize)
	if len(data) > 0 {
		hashed.chunks = append(hashed.chunks, hashedChunk{chunkLocation: hashed.next, dataDigest: sha256.Sum256(data)})
	}
	hashed.next.start, hashed.size = next, hashed.size+uint64(len(data))
	return hasMore, err
}

// linkSections returns all chunks, of which there is at least one, and the digest of the first.
func linkSections(sections []*section) (chunks []hashedChunk, size uint64, digest [sha256.Size]byte) {
	for _, hashed := range sections {
		chunks, size = append(chunks, hashed.chunks...), size+hashed.size
	}
	if len(chunks) == 0 {
		chunks = []hashedChunk{{dataDigest: sha256.Sum256(nil)}}
	}
	for i, chunk := range slices.Backward(chunks) {
		chunks[i].nextDigest, digest = digest, linkDigests(chunk.dataDigest, chunk.upper != nil, digest)
	}
	return chunks, size, digest
}

// startHashingTask runs task in the background, and then finish on the event loop, unless the snapshot is withdrawn. Short
// tasks let other background work run between them.
func (s *Source) startHashingTask(hashed *snapshot, task func() error, finish func()) {
	hashed.taskCount++
	s.environment.StartTask(func() {
		err := task()
		s.environment.Post(func() {
			switch hashed.taskCount--; {
			case err != nil:
				s.handleReadError(hashed, err)
			case hashed.deadline != 0:
				finish()
			}
		})
	})
}

// hashContent requires the final base of the snapshot's entries.
func (s *Source) hashContent(hashed *snapshot) {
	s.startHashingTask(hashed, func() (err error) {
		hashed.sections, err = planSections(hashed.state, s.environment.ChunkSize)
		return err
	}, func() { s.startSections(hashed) })
}

func (s *Source) startSections(hashed *snapshot) {
	for ; hashed.startedCount < len(hashed.sections) && hashed.taskCount < maxHashingTasks; hashed.startedCount++ {
		s.hashSection(hashed, hashed.sections[hashed.startedCount])
	}
	if hashed.taskCount > 0 {
		return
	}
	var chunks []hashedChunk
	var size uint64
	var digest [sha256.Size]byte
	s.startHashingTask(hashed, func() error {
		chunks, size, digest = linkSections(hashed.sections)
		return nil
	}, func() {
		offer := &hashed.offer
		offer.ChunkCount, offer.Size, offer.Digest, offer.IsSigned = uint64(len(chunks)), size, digest, true
		hashed.chunks, hashed.hashing = chunks, hashing{}
	})
}

func (s *Source) hashSection(hashed *snapshot, current *section) {
	var hasMore bool
	s.startHashingTask(hashed, func() (err error) {
		hasMore, err = hashed.hashNextChunk(current, s.environment.ChunkSize)
		return err
	}, func() {
		if hasMore {
			s.hashSection(hashed, current)
		} else {
			s.startSections(hashed)
		}
	})
}

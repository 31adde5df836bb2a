package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
)

const checkpointIndex = 7

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// drawState returns a state whose values are empty, short, or long enough for a two-byte length.
func drawState(seed byte, keyCount int) disk.State {
	source, state := rand.NewChaCha8([32]byte{seed}), memorydisk.New().State()
	random, batch := rand.New(source), state.NewBatch()
	for range keyCount {
		key, value := make([]byte, 1+random.IntN(4)), make([]byte, []int{0, 3, 130}[random.IntN(3)])
		_, _ = source.Read(key)
		_, _ = source.Read(value)
		batch.Set(key, value)
	}
	mustSucceed(batch.Commit())
	return state
}

// addHashedKeys gives state keyCounts random keys of each prefix, and other keys on both sides of them.
func addHashedKeys(state disk.State, seed byte, keyCounts ...int) disk.State {
	source, batch := rand.NewChaCha8([32]byte{seed}), state.NewBatch()
	for i, keyCount := range keyCounts {
		for range keyCount {
			key := make([]byte, disk.HashedKeySize)
			_, _ = source.Read(key)
			key[0] = disk.FirstHashedPrefix + byte(i)
			batch.Set(key, key[1:][:key[16]%disk.MaxHashedValueSize])
		}
	}
	batch.Set([]byte{disk.FirstHashedPrefix - 1}, nil)
	batch.Set([]byte{disk.LastHashedPrefix + 1}, nil)
	mustSucceed(batch.Commit())
	return state
}

func newContent(state disk.Reader) *content {
	return &content{state: history.NewLiveState(state, history.StandardLimits)}
}

// recordList is a disk.Installation that only lists its records.
type recordList struct {
	disk.Installation
	records []string
}

func (l *recordList) Set(key, value []byte) error {
	l.records = append(l.records, fmt.Sprintf("%x=%x", key, value))
	return nil
}

func (l *recordList) AddIndexPart(part []byte) error { return memorydisk.DecodeIndexPart(part, l.Set) }

// listRecords returns the hashed keys last.
func listRecords(state disk.State) []string {
	var list recordList
	for _, isHashed := range []bool{false, true} {
		mustSucceed(state.Scan(nil, nil, false, func(key, value []byte) bool { return disk.IsHashedKey(key) != isHashed || list.Set(key, value) == nil }))
	}
	return list.records
}

// transfer connects the sources of operators 1 to 4 to a fetcher on operator 5.
type transfer struct {
	now        time.Duration
	nodes      []cluster.NodeID
	sources    map[cluster.NodeID]*Source
	fetcher    *Fetcher
	installed  recordList
	background *work.Queue[func()]
	// rewrite may change a message from a source, or drop it by returning false.
	rewrite func(from cluster.NodeID, message peerproto.Message) bool
	// beforeTick, if set, runs before each tick of run.
	beforeTick func()
}

type endpoint struct {
	*transfer
	self cluster.NodeID
}

func (e endpoint) Send(to cluster.NodeID, _ cluster.Shard, sent peerproto.Message) {
	_, message, err := peerproto.DecodeMessage(peerproto.AppendMessage(nil, 0, sent))
	mustSucceed(err)
	if e.sources[e.self] != nil && e.rewrite != nil && !e.rewrite(e.self, message) {
		return
	}
	e.background.Push(func() {
		switch message := message.(type) {
		case *peerproto.CheckpointRequest:
			e.sources[to].HandleRequest(e.now, e.self, message)
		case *peerproto.ChunkRequest:
			e.sources[to].HandleChunkRequest(e.now, e.self, message)
		case *peerproto.CheckpointOffer:
			e.fetcher.HandleOffer(e.now, e.self, message)
		case *peerproto.CheckpointCertificate:
			e.fetcher.HandleCertificate(e.self, message)
		case *peerproto.Chunk:
			e.fetcher.HandleChunk(e.now, e.self, message)
		}
	})
}

func makeOfferWithoutLog(index uint64) peerproto.CheckpointOffer {
	return peerproto.CheckpointOffer{Index: index, Term: 1, BaseIndex: index}
}

// newTransfer gives operator i the state at index i-1.
func newTransfer(chunkSize int, states ...disk.State) *transfer {
	x := &transfer{sources: map[cluster.NodeID]*Source{}, background: work.NewTaskQueue(math.MaxInt, func() {})}
	manifest := new(cluster.Manifest)
	newEnvironment := func(node cluster.NodeID, identity ed25519.PrivateKey) Environment {
		manifests, _ := cluster.NewManifestChain(manifest) // It accepts any manifest of epoch 0.
		credentials := &secrets.Credentials{Manifests: manifests, Manifest: manifest, Identity: identity}
		return Environment{
			GetCredentials: func() *secrets.Credentials { return credentials },
			ChunkSize:      chunkSize, Network: endpoint{x, node}, Logger: slog.New(slog.DiscardHandler), Counters: new(Counters),
			StartTask: func(task func()) { x.background.Push(task) },
			Post:      func(call func()) { x.background.Push(call) },
		}
	}
	for index, state := range states {
		node, identity := cluster.NewNodeID(cluster.Operator(index+1), 1), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize))
		manifest.Operators[index].IdentityKey = [32]byte(identity.Public().(ed25519.PublicKey))
		x.nodes, x.sources[node] = append(x.nodes, node), NewSource(newEnvironment(node, identity))
		x.sources[node].Add(0, nil, state, makeOfferWithoutLog(checkpointIndex))
	}
	x.fetcher = NewFetcher(0, newEnvironment(cluster.NewNodeID(5, 1), nil), checkpointIndex-1, 0, &x.installed)
	return x
}

func (x *transfer) drainTasks() {
	for process, count := x.background.Take(1); count > 0; process, count = x.background.Take(1) {
		process()
	}
}

// run returns the fetcher's final state, or Fetching if it has none after half an hour.
func (x *transfer) run() (state State) {
	for ; state == Fetching && x.now < 30*time.Minute; x.now += pollInterval {
		if x.drainTasks(); x.beforeTick != nil {
			x.beforeTick()
		}
		for _, source := range x.sources {
			mustSucceed(source.Tick(x.now))
		}
		var err error
		state, err = x.fetcher.Tick(x.now, x.nodes)
		mustSucceed(err)
	}
	return state
}

func TestStateArrivesAtEveryChunkSize(t *testing.T) {
	for _, keyCount := range []int{0, 1, 6} {
		state := drawState(byte(keyCount), keyCount)
		stream, _, err := new(chunkReader).readChunk(newContent(state), streamCursor{}, 1<<16)
		mustSucceed(err)
		for chunkSize := 1; chunkSize <= len(stream)+1; chunkSize++ {
			x := newTransfer(chunkSize, state, state, state)
			if result := x.run(); result != Verified || !slices.Equal(x.installed.records, listRecords(state)) {
				t.Fatalf("chunk size %d gave state %d and records %v, expected %v", chunkSize, result, x.installed.records, listRecords(state))
			}
		}
	}
}

func TestSlowWriteDoesNotShortenTheChunkTimeout(t *testing.T) {
	state := drawState(1, 10)
	x := newTransfer(64, state, state, state)
	var writeChunk func()
	x.fetcher.environment.StartTask = func(task func()) { writeChunk = task }
	secondChunkCount := 0
	x.rewrite = func(_ cluster.NodeID, message peerproto.Message) bool {
		if chunk, isChunk := message.(*peerproto.Chunk); isChunk && chunk.Number == 1 {
			secondChunkCount++
			return false
		}
		return true
	}
	tickAfter := func(delay time.Duration) {
		x.drainTasks()
		x.now += delay
		_, err := x.fetcher.Tick(x.now, x.nodes)
		mustSucceed(err)
		x.drainTasks()
	}

	tickAfter(0)
	tickAfter(2 * chunkTimeout)
	writeChunk() // That task hashes the chunk, and the next one writes it.
	x.drainTasks()
	writeChunk()
	tickAfter(0)
	tickAfter(chunkTimeout - 1)
	if secondChunkCount != 1 {
		t.Errorf("the second chunk was requested %d times within chunkTimeout, expected once", secondChunkCount)
	}
}

func TestUnusedSnapshotsMakeRoomForANewOne(t *testing.T) {
	state := drawState(1, 6)
	x := newTransfer(64, state, state, state)
	for _, source := range x.sources {
		for index := range uint64(maxSnapshots - 1) {
			source.Add(0, nil, state, makeOfferWithoutLog(index))
		}
	}
	x.drainTasks()
	x.now, x.fetcher.after = chunkTimeout+1, checkpointIndex
	for _, source := range x.sources {
		source.Add(x.now, nil, state, makeOfferWithoutLog(checkpointIndex+1))
	}
	if result := x.run(); result != Verified {
		t.Errorf("the fetcher's state is %d, expected %d", result, Verified)
	}
}

func TestCheckpointIgnoresLaterWritesAndLostMessages(t *testing.T) {
	state := drawState(1, 10)
	expected, x := listRecords(state), newTransfer(64, state, state, state)
	batch, messageCount := state.NewBatch(), 0
	batch.Set([]byte("later"), nil)
	mustSucceed(batch.Commit())
	x.rewrite = func(cluster.NodeID, peerproto.Message) bool {
		messageCount++
		return messageCount%2 == 0
	}
	if result := x.run(); result != Verified || !slices.Equal(x.installed.records, expected) {
		t.Errorf("got state %d and records %v, expected %v", result, x.installed.records, expected)
	}
	for node, source := range x.sources {
		if err := source.Tick(x.now + leaseDuration + max(x.now, minResumeDuration)); err != nil || len(source.snapshots) > 0 {
			t.Errorf("node %v keeps its snapshot after the lease, with error %v", node, err)
		}
	}
}

func TestIndexArrivesWhateverItsSize(t *testing.T) {
	for seed := range byte(20) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		state := addHashedKeys(drawState(1, random.IntN(7)), seed, random.IntN(1<<random.IntN(10)), random.IntN(1<<random.IntN(10)))
		x := newTransfer(32+random.IntN(200), state, state, state)
		if result := x.run(); result != Verified || !slices.Equal(x.installed.records, listRecords(state)) || x.fetcher.writtenSize != x.fetcher.receiver.offer.Size {
			t.Fatalf("seed %d gave state %d and %d records, expected %d", seed, result, len(x.installed.records), len(listRecords(state)))
		}
	}
}

func TestLargeIndexIsHashedByABoundedNumberOfTasks(t *testing.T) {
	x := newTransfer(64, addHashedKeys(drawState(1, 6), 1, 600, 3))
	hashed, maxTaskCount, maxSectionCount := x.sources[x.nodes[0]].snapshots[0], 0, 0
	for process, count := x.background.Take(1); count > 0; process, count = x.background.Take(1) {
		process()
		maxTaskCount, maxSectionCount = max(maxTaskCount, hashed.taskCount), max(maxSectionCount, len(hashed.sections))
	}
	if !hashed.offer.IsSigned || maxTaskCount != maxHashingTasks || maxSectionCount != 1+rangesPerPrefix+1 {
		t.Errorf("%d sections were hashed by up to %d tasks, and IsSigned = %t", maxSectionCount, maxTaskCount, hashed.offer.IsSigned)
	}
}

// A lie of all sources fails the download, and one of two sources costs only those sources. No false byte is installed.
func TestLyingSourceIsNeverVerified(t *testing.T) {
	const chunkSize = 100
	state := addHashedKeys(drawState(2, 6), 2, 7, 2)
	honest, expected := newTransfer(chunkSize, state, state, state), listRecords(state)
	honest.run()
	lies := map[string]func(*peerproto.Chunk){
		"a short chunk":  func(chunk *peerproto.Chunk) { chunk.Data = chunk.Data[1:] },
		"a long chunk":   func(chunk *peerproto.Chunk) { chunk.Data = append(chunk.Data, 0) },
		"a huge length":  func(chunk *peerproto.Chunk) { copy(chunk.Data, "\xff\xff\xff\xff\x7f") },
		"another number": func(chunk *peerproto.Chunk) { chunk.Number++ },
		"another kind":   func(chunk *peerproto.Chunk) { chunk.IsIndexPart = !chunk.IsIndexPart },
		"an early end":   func(chunk *peerproto.Chunk) { chunk.NextDigest = [32]byte{} },
		"an omitted key": func(chunk *peerproto.Chunk) {
			if chunk.IsIndexPart {
				chunk.Data = chunk.Data[1+disk.HashedKeySize+1+chunk.Data[1+disk.HashedKeySize]:]
			}
		},
	}
	for number, hashed := range honest.sources[honest.nodes[0]].snapshots[0].chunks {
		data, _, _, err := honest.sources[honest.nodes[0]].snapshots[0].readData(new(chunkReader), hashed.chunkLocation, chunkSize)
		mustSucceed(err)
		for offset := range data {
			lies[fmt.Sprintf("a changed byte %d of chunk %d", offset, number)] = func(chunk *peerproto.Chunk) {
				if chunk.Number == uint64(number) {
					chunk.Data[offset] ^= 1 << (offset % 8)
				}
			}
		}
	}
	for name, lie := range lies {
		for liarCount, expectedResult := range map[cluster.Operator]State{2: Verified, 3: Failed} {
			x := newTransfer(chunkSize, state, state, state)
			x.rewrite = func(from cluster.NodeID, message peerproto.Message) bool {
				if chunk, isChunk := message.(*peerproto.Chunk); isChunk && from.Operator() <= liarCount && !chunk.IsMissing {
					lie(chunk)
				}
				return true
			}
			result, installed := x.run(), x.installed.records
			if result != expectedResult || !slices.Equal(installed, expected[:len(installed)]) || result == Verified && len(installed) != len(expected) {
				t.Errorf("%s from %d sources gave state %d and the records %v, expected state %d", name, liarCount, result, installed, expectedResult)
			}
		}
	}
}

func TestOfferNeedsThreeOperatorsSignatures(t *testing.T) {
	genuine, forged := drawState(3, 4), drawState(4, 4)
	if x := newTransfer(64, forged, genuine, genuine, genuine); x.run() != Verified || !slices.Equal(x.installed.records, listRecords(genuine)) {
		t.Errorf("with one differing operator the records are %v, expected %v", x.installed.records, listRecords(genuine))
	}
	if x := newTransfer(64, forged, forged, genuine, genuine); x.run() != Failed || len(x.installed.records) > 0 {
		t.Errorf("two signatures sufficed to stream %d records", len(x.installed.records))
	}
	// Two operators repeat their offer from further nodes, and one of them in the name of a third.
	x := newTransfer(64, forged, forged)
	x.rewrite = func(from cluster.NodeID, message peerproto.Message) bool {
		if offer, isOffer := message.(*peerproto.CheckpointOffer); isOffer {
			x.fetcher.HandleOffer(x.now, cluster.NewNodeID(from.Operator(), 2), offer)
			x.fetcher.HandleOffer(x.now, cluster.NewNodeID(3, 1), offer)
		}
		return true
	}
	if x.run() != Failed || len(x.installed.records) > 0 {
		t.Errorf("copied offers sufficed to stream %d records", len(x.installed.records))
	}
}

func FuzzReceiver(f *testing.F) {
	stream, _, err := new(chunkReader).readChunk(newContent(drawState(5, 4)), streamCursor{}, 1<<16)
	mustSucceed(err)
	f.Add(stream, uint(7))
	f.Fuzz(func(t *testing.T, stream []byte, split uint) {
		var whole, parts recordList
		offer := new(peerproto.CheckpointOffer)
		split %= uint(len(stream) + 1)
		wholeErr := newReceiver(offer, &whole).writeRecords(stream)
		r := newReceiver(offer, &parts)
		err := r.writeRecords(stream[:split])
		if err == nil {
			err = r.writeRecords(stream[split:])
		}
		if (err == nil) != (wholeErr == nil) || !slices.Equal(parts.records, whole.records) {
			t.Errorf("split at %d gave %v with error %v, expected %v with error %v", split, parts.records, err, whole.records, wholeErr)
		}
	})
}

// Package disktest is the conformance suite that every implementation of package disk must pass.
// It compares the implementation with a slice and a map under random operations.
package disktest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// Subject is an empty replica disk under test.
type Subject struct {
	Log   disk.Log
	State disk.State
	// Sync lets the queued appends complete. It need not wait for them.
	Sync func()
	// Crash loses power and returns the disk after the restart.
	Crash func(random *rand.Rand) Subject
}

// Run runs the suite with several seeds.
func Run(t *testing.T, newSubject func(*testing.T) Subject) {
	for name, test := range map[string]func(*testing.T, Subject, *rand.Rand){"Log": testLog, "State": testState, "DeleteRange": testDeleteRange} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				t.Logf("seed %d", seed)
				test(t, newSubject(t), rand.New(rand.NewPCG(seed, 0)))
			}
		})
	}
}

func generateBytes(random *rand.Rand, maxLength int) []byte {
	data := make([]byte, random.IntN(maxLength+1))
	for i := range data {
		data[i] = []byte{0, 1, 'a', 0xff}[random.IntN(4)]
	}
	return data
}

type logModel struct {
	hardState disk.HardState
	metadata  []byte
	entries   []disk.Entry
	// votes holds the data of the disk.VoteRecord with each key.
	votes [8]string
}

// generateWrite returns a valid write and the model after it.
func (m logModel) generateWrite(random *rand.Rand) (disk.LogWrite, logModel) {
	var write disk.LogWrite
	if entryCount := random.IntN(5); entryCount > 0 {
		keptCount := len(m.entries)
		if random.IntN(10) == 0 {
			keptCount -= random.IntN(min(keptCount, 30) + 1)
		}
		for i := range entryCount {
			write.Entries = append(write.Entries, disk.Entry{
				Index: uint64(keptCount + 1 + i), Term: random.Uint64(), Type: uint8(random.IntN(3)), Data: generateBytes(random, 300),
			})
		}
		m.entries = slices.Concat(m.entries[:keptCount], write.Entries)
	}
	if random.IntN(2) == 0 {
		write.HardState = disk.HardState{Term: random.Uint64(), Vote: random.Uint64N(2), Commit: random.Uint64()}
		m.hardState = write.HardState
	}
	if random.IntN(5) == 0 {
		write.Metadata = generateBytes(random, 3)
		m.metadata = write.Metadata
	}
	for range random.IntN(4) {
		record := disk.VoteRecord{Key: uint64(random.IntN(len(m.votes))), Data: generateBytes(random, 3)}
		write.Votes, m.votes[record.Key] = append(write.Votes, record), string(record.Data)
	}
	return write, m
}

// AreEntriesEqual compares entries without distinguishing nil data from empty data.
func AreEntriesEqual(a, b []disk.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b disk.Entry) bool {
		return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
	})
}

func (m logModel) matches(t *testing.T, log disk.Log) bool {
	state, err := log.Load()
	var entries []disk.Entry
	if err == nil && state.LastIndex > 0 {
		entries, err = log.Entries(1, state.LastIndex+1, 1<<30)
	}
	if err != nil {
		t.Fatal(err)
	}
	var expectedVotes []disk.VoteRecord
	for key, data := range m.votes {
		if data != "" {
			expectedVotes = append(expectedVotes, disk.VoteRecord{Key: uint64(key), Data: []byte(data)})
		}
	}
	hasVotes := slices.EqualFunc(state.Votes, expectedVotes, func(a, b disk.VoteRecord) bool { return a.Key == b.Key && bytes.Equal(a.Data, b.Data) })
	return hasVotes && state.HardState == m.hardState && bytes.Equal(state.Metadata, m.metadata) && AreEntriesEqual(entries, m.entries)
}

func testLog(t *testing.T, subject Subject, random *rand.Rand) {
	var model logModel
	for round := range 60 {
		versions := []logModel{model}
		completions := make(chan int, 8)
		for i := range 1 + random.IntN(cap(completions)) {
			var write disk.LogWrite
			write, model = model.generateWrite(random)
			versions = append(versions, model)
			subject.Log.Append(write, func(err error) {
				if err != nil {
					t.Errorf("round %d: append %d: %v", round, i, err)
				}
				completions <- i
			})
		}
		if random.IntN(8) == 0 {
			versions = versions[len(completions):]
			subject = subject.Crash(random)
			survivor := slices.IndexFunc(versions, func(version logModel) bool { return version.matches(t, subject.Log) })
			if survivor < 0 {
				t.Fatalf("round %d: the log after a crash is not a prefix of the appends that includes the completed ones", round)
			}
			model = versions[survivor]
			continue
		}
		subject.Sync()
		for expected := range len(versions) - 1 {
			if actual := <-completions; actual != expected {
				t.Fatalf("round %d: append %d completed, expected append %d", round, actual, expected)
			}
		}
		checkInvalidAccess(t, subject, uint64(len(model.entries)))
		if !model.matches(t, subject.Log) {
			t.Fatalf("round %d: the log differs from the model", round)
		}
		model.checkBoundedRead(t, subject.Log, random)
	}
}

func checkInvalidAccess(t *testing.T, subject Subject, lastIndex uint64) {
	for _, bounds := range [][2]uint64{{0, 1}, {1, 1}, {1, lastIndex + 2}} {
		if _, err := subject.Log.Entries(bounds[0], bounds[1], 1); !errors.Is(err, disk.ErrOutOfRange) {
			t.Fatalf("Entries%v with last index %d returned %v, expected ErrOutOfRange", bounds, lastIndex, err)
		}
	}
	for _, entries := range [][]disk.Entry{{{Index: 0}}, {{Index: lastIndex + 2}}, {{Index: 1}, {Index: 3}}} {
		result := make(chan error, 1)
		subject.Log.Append(disk.LogWrite{Entries: entries, HardState: disk.HardState{Term: 1}}, func(err error) { result <- err })
		subject.Sync()
		if err := <-result; !errors.Is(err, disk.ErrOutOfRange) {
			t.Fatalf("Append(%v) with last index %d returned %v, expected ErrOutOfRange", entries, lastIndex, err)
		}
	}
}

func (m logModel) checkBoundedRead(t *testing.T, log disk.Log, random *rand.Rand) {
	if len(m.entries) == 0 {
		return
	}
	start := random.IntN(len(m.entries))
	limit := start + 1 + random.IntN(len(m.entries)-start)
	maxBytes := random.IntN(2000)
	end, size := start+1, len(m.entries[start].Data)
	for end < limit && size+len(m.entries[end].Data) <= maxBytes {
		size += len(m.entries[end].Data)
		end++
	}
	actual, err := log.Entries(uint64(start+1), uint64(limit+1), maxBytes)
	if err != nil || !AreEntriesEqual(actual, m.entries[start:end]) {
		t.Fatalf("Entries(%d, %d, %d) returned %d entries and %v, expected %d", start+1, limit+1, maxBytes, len(actual), err, end-start)
	}
}

type stateModel map[string]string

// ReadState returns every key and value of reader.
func ReadState(t *testing.T, reader disk.Reader) map[string]string {
	t.Helper()
	contents := map[string]string{}
	if err := reader.Scan(nil, nil, false, func(key, value []byte) bool {
		contents[string(key)] = string(value)
		return true
	}); err != nil {
		t.Fatal(err)
	}
	return contents
}

func testState(t *testing.T, subject Subject, random *rand.Rand) {
	versions := []stateModel{{}}
	for round := range 150 {
		before := versions[len(versions)-1]
		after, batch := maps.Clone(before), subject.State.NewBatch()
		for range random.IntN(12) {
			key, value := generateBytes(random, 4), generateBytes(random, 1<<random.IntN(13))
			if random.IntN(4) == 0 {
				delete(after, string(key))
				batch.Delete(key)
			} else {
				after[string(key)] = string(value)
				if len(value)%2 == 0 {
					batch.Set(key, value)
				} else {
					batch.SetShared(key, bytes.Clone(value))
				}
			}
			clear(key)
			clear(value)
		}
		before.checkReader(t, subject.State, random)
		snapshot := subject.State.NewSnapshot()
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		versions = append(versions, after)
		before.checkReader(t, snapshot, random)
		after.checkReader(t, subject.State, random)
		if err := snapshot.Close(); err != nil {
			t.Fatal(err)
		}
		if random.IntN(40) == 0 {
			subject = subject.Crash(random)
			actual := stateModel(ReadState(t, subject.State))
			if !slices.ContainsFunc(versions, func(version stateModel) bool { return maps.Equal(version, actual) }) {
				t.Fatalf("round %d: the state after a crash is not the result of a prefix of the batches", round)
			}
			versions = []stateModel{actual}
		}
	}
}

func (m stateModel) checkReader(t *testing.T, reader disk.Reader, random *rand.Rand) {
	for range 20 {
		key := generateBytes(random, 4)
		expected, isExpected := m[string(key)]
		value, found, err := reader.Get(key)
		if err != nil || found != isExpected || string(value) != expected {
			t.Fatalf("Get(%x) = %x, %t, %v, expected %x, %t", key, value, found, err, expected, isExpected)
		}
		clear(value)
	}
	var bounds [2][]byte
	for i := range bounds {
		if random.IntN(3) > 0 {
			bounds[i] = generateBytes(random, 3)
		}
	}
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool {
		return key < string(bounds[0]) || bounds[1] != nil && key >= string(bounds[1])
	})
	descending, limit := random.IntN(2) == 0, 1+random.IntN(len(m)+1)
	if descending {
		slices.Reverse(expected)
	}
	var actual []string
	err := reader.Scan(bounds[0], bounds[1], descending, func(key, value []byte) bool {
		if string(value) != m[string(key)] {
			t.Errorf("Scan visited %x with value %x, expected %x", key, value, m[string(key)])
		}
		actual = append(actual, string(key))
		return len(actual) < limit
	})
	if expected = expected[:min(limit, len(expected))]; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("Scan(%x, %x, %t) visited %x and returned %v, expected %x", bounds[0], bounds[1], descending, actual, err, expected)
	}
}

// testDeleteRange appends to two sequences in batches of any size, and deletes their oldest keys.
func testDeleteRange(t *testing.T, subject Subject, random *rand.Rand) {
	var starts, ends [2]uint64
	model := stateModel{}
	for round := range 60 {
		sequence, batch := random.IntN(len(starts)), subject.State.NewBatch()
		makeKey := func(number uint64) []byte {
			return binary.BigEndian.AppendUint64([]byte{disk.SequencePrefix, 0, 0, 0, byte(sequence)}, number)
		}
		start, end := &starts[sequence], &ends[sequence]
		if *start < *end {
			limit := *start + 1 + random.Uint64N(*end-*start)
			for batch.DeleteRange(makeKey(*start), makeKey(limit)); *start < limit; *start++ {
				delete(model, string(makeKey(*start)))
			}
		}
		for limit := *end + random.Uint64N(40); *end < limit; *end++ {
			value := generateBytes(random, 200)
			model[string(makeKey(*end))] = string(value)
			batch.Set(makeKey(*end), value)
		}
		if err := batch.Commit(); err != nil || !maps.Equal(stateModel(ReadState(t, subject.State)), model) {
			t.Fatalf("round %d: Commit returned %v, or the state differs from the model", round, err)
		}
	}
}

package history

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func getPageBytes(segment Segment, intact, object []byte, index int) []byte {
	entry := must(decodeHeader(segment, intact[:segment.getHeaderSize()]))[index]
	return object[entry.offset:entry.endOffset]
}

func TestRepairComputesADirectoryThatNoCopyHas(t *testing.T) {
	type damagedCopy struct {
		*testReplica
		segment        Segment
		index          int
		intact, object []byte
	}
	for name, damage := range map[string]func(c damagedCopy){
		"one bit":        func(c damagedCopy) { c.object[len(formatLine)+c.index] ^= 1 },
		"zeroed headers": func(c damagedCopy) { clear(c.object[:c.segment.getHeaderSize()]) },
		"zeroed headers and pages": func(c damagedCopy) {
			clear(c.object[:c.segment.getHeaderSize()])
			clear(getPageBytes(c.segment, c.intact, c.object, c.index))
		},
		"zeroed headers and a bit of a page": func(c damagedCopy) {
			clear(c.object[:c.segment.getHeaderSize()])
			page := getPageBytes(c.segment, c.intact, c.object, c.index)
			page[len(page)/2] ^= 1
		},
	} {
		c := newEvictedCluster(2)
		segment := must(c.replicas[0].ListSegments())[0]
		for i, r := range c.replicas {
			object := r.store.GetObject(r.FormatName(segment))
			damage(damagedCopy{r, segment, i, bytes.Clone(object), object})
			if must(r.VerifySegment(segment)) == nil {
				t.Fatalf("%s: VerifySegment missed the damage", name)
			}
		}
		c.runTicks(10)
		for _, r := range c.replicas {
			if damage := must(r.VerifySegment(segment)); damage != nil {
				t.Errorf("%s: node %v has not repaired its object: %v", name, r.id, damage)
			}
		}
	}
}

// buildRandomObject returns a segment whose header fills more than one sector, and whose pages contain frameMagic.
func buildRandomObject(random *rand.ChaCha8, pageSize int) (Segment, []byte) {
	pages := make([][]byte, 100)
	for i := range pages {
		pages[i] = make([]byte, pageSize)
		_, _ = random.Read(pages[i][:pageSize/2])
		pages[i][0] = byte(i)
		if i%10 == 0 {
			copy(pages[i][pageSize/4:], frameMagic)
		}
	}
	segment, directory := describePages(KindEvents, 1, pages)
	return segment, encodeObject(segment, directory, pages)
}

func TestScanReadsThePagesAfterAnUnreadableSector(t *testing.T) {
	r := newEvictedCluster(1).replicas[0]
	segment, object := buildRandomObject(rand.NewChaCha8([32]byte{}), 300<<10)
	mustSucceed(r.store.Put(r.FormatName(segment), object))
	r.config.Store = &badSectorStore{&r.store, r.FormatName(segment), 0}
	var repaired *partialObject
	(&objectScan{source: source{r.loader, segment, ownStore}}).readNextRange(maxRangeSize, func(data []byte) {
		repaired = combineCopies(segment, [][]byte{data})
	})
	if repaired == nil || !bytes.Equal(repaired.encode(), object) {
		t.Error("the readable sectors did not give the object")
	}
}

// Each of three copies loses its header, and has a flipped bit in three pages that the others have intact.
func TestRandomlyDamagedCopiesGiveTheObject(t *testing.T) {
	for seed := range byte(50) {
		source := rand.NewChaCha8([32]byte{seed})
		segment, intact := buildRandomObject(source, 200)
		random := rand.New(source)
		copies := [][]byte{bytes.Clone(intact), bytes.Clone(intact), bytes.Clone(intact)}
		for i, index := range random.Perm(segment.PageCount)[:9] {
			page := getPageBytes(segment, intact, copies[i%3], index)
			page[random.IntN(len(page))] ^= 1 << random.IntN(8)
			clear(copies[i%3][:segment.getHeaderSize()])
		}
		repaired := combineCopies(segment, copies)
		if repaired == nil || !bytes.Equal(repaired.directory, intact[:segment.getDirectorySize()]) {
			t.Errorf("seed %d: the copies did not give the directory", seed)
		}
	}
}

func FuzzCombineCopies(f *testing.F) {
	segment, intact := buildRandomObject(rand.NewChaCha8([32]byte{}), 64)
	f.Add(intact[segment.getHeaderSize():])
	f.Fuzz(func(t *testing.T, body []byte) {
		repaired := combineCopies(segment, [][]byte{append(make([]byte, segment.getHeaderSize()), body...)})
		if repaired == nil {
			return
		}
		for i, entry := range must(decodeDirectory(segment, repaired.directory)) {
			if _, err := entry.decompressPage(repaired.compressedPages[i], make([]byte, entry.size)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

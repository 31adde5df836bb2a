package history

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func (c *testCluster) stopStores() {
	for _, r := range c.replicas {
		r.store.ReadErr, r.store.WriteErr = errStoreDown, errStoreDown
	}
}

// expectRecord repeats a read of key for up to 20 ticks, as a replica does whose next entry needs it.
func (c *testCluster) expectRecord(t *testing.T, r *testReplica, key []byte) {
	t.Helper()
	value, err := r.getThroughLoads(key)
	for tick := 0; tick < 20 && err != nil; tick++ {
		c.runTicks(1)
		value, err = r.getThroughLoads(key)
	}
	if expected, _, _ := c.expected.Get(key); err != nil || !bytes.Equal(value, expected) {
		t.Fatalf("Get(%x) returned %x and %v, expected %x", key, value, err, expected)
	}
}

func TestPeerServesItsCacheWhileAllStoresAreDown(t *testing.T) {
	c, key := newEvictedCluster(3), makeEventKey(1, 1)
	must(c.replicas[2].getThroughLoads(key))
	c.stopStores()
	c.expectRecord(t, c.replicas[0], key)
}

func TestPeerServesSegmentsThatItHasNotEvictedWhileAllStoresAreDown(t *testing.T) {
	c := newTestCluster(1, 2)
	r := c.replicas[0]
	c.applyEntries(40)
	r.evictAll()
	c.stopStores()
	for sequence := range c.eventCounts[0] {
		c.expectRecord(t, r, makeEventKey(1, sequence+1))
	}
	if c.runTicks(800); len(c.replicas[1].exports) > 0 {
		t.Error("the peer keeps its exports")
	}
}

// forgingNetwork changes the last byte of each reply whose size isForged selects.
type forgingNetwork struct {
	*testReplica
	isForged func(size int) bool
}

func (n forgingNetwork) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	if reply, isReply := message.(*peerproto.SegmentReply); isReply && n.isForged(len(reply.Data)) {
		reply.Data = slices.Clone(reply.Data)
		reply.Data[len(reply.Data)-1] ^= 1
	}
	n.testReplica.Send(to, shard, message)
}

func TestPeerCannotForgeAPart(t *testing.T) {
	for _, forgesDirectory := range []bool{true, false} {
		c := newEvictedCluster(2)
		r, peer := c.replicas[0], c.replicas[1]
		directorySize := must(r.ListSegments())[0].getDirectorySize()
		r.store.DeleteAll()
		peer.config.Network = forgingNetwork{peer, func(size int) bool { return (size == directorySize) == forgesDirectory }}
		if value, err := r.getThroughLoads(makeEventKey(1, 1)); !errors.Is(err, disk.ErrNotLoaded) {
			t.Errorf("with forgesDirectory = %t, Get returned %x and %v, expected disk.ErrNotLoaded", forgesDirectory, value, err)
		}
	}
}

func FuzzPartRequest(f *testing.F) {
	f.Add(uint64(1), uint64(3), uint64(600), uint64(0), uint64(1))
	f.Add(uint64(90), uint64(100), uint64(600), uint64(0), uint64(1))
	f.Add(uint64(2), uint64(3), uint64(600), uint64(1<<20), uint64(9))
	f.Add(^uint64(0), ^uint64(0), uint64(0), ^uint64(0), uint64(1))
	f.Fuzz(func(t *testing.T, partNumber, pageCount, size, offset, length uint64) {
		c := newEvictedCluster(2)
		r, sender := c.replicas[0], c.replicas[1]
		must(r.getThroughLoads(makeEventKey(1, 1)))
		segment := must(r.ListSegments())[0]
		r.HandleRequest(sender.id, 0, &peerproto.SegmentRequest{
			Kind: byte(segment.Kind), Number: segment.Number, Root: segment.Root, PageCount: pageCount, Size: size, Part: partNumber, Offset: offset, Length: length,
		})
		if c.runTicks(5); len(sender.replies) != 1 || len(sender.replies[0].Data) != 0 && uint64(len(sender.replies[0].Data)) != length {
			t.Errorf("the replies are %v, expected one with 0 or %d bytes", sender.replies, length)
		}
	})
}

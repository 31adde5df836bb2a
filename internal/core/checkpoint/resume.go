package checkpoint

import (
	"crypto/sha256"
	"encoding/json"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// A spoolHeader is the first record of a spool, as JSON. The chunks follow in order, each after its header. A spool is trusted no more than a
// peer: its signatures and its digest are verified again.
type spoolHeader struct {
	Offers  [cluster.OperatorCount]*peerproto.CheckpointOffer
	Sources []cluster.NodeID
}

const chunkHeaderSize = 1 + sha256.Size

func appendChunkHeader(data []byte, isIndexPart bool, nextDigest [sha256.Size]byte) []byte {
	return append(codec.AppendBool(data, isIndexPart), nextDigest[:]...)
}

// decodeSpooledChunk returns nil if the record is absent or too short.
func decodeSpooledChunk(record []byte) *peerproto.Chunk {
	if len(record) < chunkHeaderSize {
		return nil
	}
	return &peerproto.Chunk{IsIndexPart: record[0] != 0, NextDigest: [sha256.Size]byte(record[1:]), Data: record[chunkHeaderSize:]}
}

// Resume makes the download survive a restart. It continues the one that spool holds, if that has an index above after.
// It must precede the first Tick.
func (f *Fetcher) Resume(now time.Duration, spool disk.Spool, after uint64) {
	f.spool = spool
	defer func() { f.hasSignedQuorum = false }() // A snapshot that has expired meanwhile is no reason to omit the log.
	var header spoolHeader
	if json.Unmarshal(spool.ReadRecord(), &header) == nil && len(header.Sources) > 0 {
		for i, offer := range header.Offers {
			if offer != nil && offer.Index > after && f.addOffer(now, cluster.NewNodeID(cluster.Operator(i+1), 1), offer) != nil {
				f.environment.Logger.Info("resuming the download of a checkpoint", "shard", f.environment.Shard, "index", offer.Index)
				f.startDownload(now, offer, header.Sources)
				f.isReplaying = true
				f.writeNextChunk()
				return
			}
		}
	}
	clear(f.offers[:])
	spool.Clear()
}

func (f *Fetcher) spoolHeader(signed []receivedOffer, sources []cluster.NodeID) {
	if f.spool == nil {
		return
	}
	header := spoolHeader{Sources: sources}
	for _, received := range signed {
		header.Offers[received.from.Operator()-1] = received.offer
	}
	encoded, _ := json.Marshal(header) // Numbers and bytes always have an encoding.
	f.spool.AppendRecord(encoded)
}

// readSpooledChunk returns nil instead of the last chunk. So a download finishes only while a source still has the snapshot,
// which no recovery of the shard leaves it.
func (f *Fetcher) readSpooledChunk() *peerproto.Chunk {
	chunk := decodeSpooledChunk(f.spool.ReadRecord())
	//guard:reject I8 TestSpoolAloneCompletesNoDownload only=isLastChunk
	if chunk == nil || isLastChunk(chunk) {
		return nil
	}
	return chunk
}

func (f *Fetcher) spoolChunk(chunk *peerproto.Chunk) {
	f.spool.AppendRecord(append(appendChunkHeader(nil, chunk.IsIndexPart, chunk.NextDigest), chunk.Data...))
}

func (f *Fetcher) removeSpool() {
	if f.spool != nil {
		f.spool.Clear()
	}
}

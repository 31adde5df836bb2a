package history

import (
	"crypto/sha256"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// The indexes of a shard's segments of events form trees (journal/payment-index.md). The table of a node at level zero covers
// one segment, and that of any other merges those of its children. A node exists once the catalog has all its segments.
const (
	fanoutBits    = 4
	indexFanout   = 1 << fanoutBits
	maxIndexLevel = 4
)

// An indexNode covers the segments after the first position<<(level*fanoutBits).
type indexNode struct {
	level    int
	position uint64
}

// findIndexNode returns the node at level that covers the segment with number.
func findIndexNode(level int, number uint64) indexNode {
	return indexNode{level, (number - 1) >> (level * fanoutBits)}
}

func (n indexNode) getFirstSegment() uint64 { return n.position<<(n.level*fanoutBits) + 1 }
func (n indexNode) getLastSegment() uint64  { return (n.position + 1) << (n.level * fanoutBits) }
func (n indexNode) getParent() indexNode    { return indexNode{n.level + 1, n.position >> fanoutBits} }

func (n indexNode) getChild(index uint64) indexNode {
	return indexNode{n.level - 1, n.position<<fanoutBits + index}
}

// listChildren returns the newest first.
func (n indexNode) listChildren() (children []indexNode) {
	for index := uint64(indexFanout); index > 0 && n.level > 0; index-- {
		children = append(children, n.getChild(index-1))
	}
	return children
}

// listNodesEndingAt returns the nodes whose last segment has number, each before its parent.
func listNodesEndingAt(number uint64) (nodes []indexNode) {
	for n := findIndexNode(0, number); n.level <= maxIndexLevel && n.getLastSegment() == number; n = n.getParent() {
		nodes = append(nodes, n)
	}
	return nodes
}

// listCoveringNodes returns disjoint nodes, newest first, that cover the segments from first to last of segmentCount. No node
// is larger than that range, so they cover less than three times as many.
func listCoveringNodes(first, last, segmentCount uint64) (nodes []indexNode) {
	for number := last; number >= first; {
		n := findIndexNode(0, number)
		for n.level < maxIndexLevel && n.getParent().getLastSegment() <= segmentCount && indexFanout<<(n.level*fanoutBits) <= last-first+1 {
			n = n.getParent()
		}
		nodes, number = append(nodes, n), n.getFirstSegment()-1
	}
	return nodes
}

func formatIndexPrefix(clusterID cluster.ID, shard cluster.Shard) string {
	return fmt.Sprintf("%x/index-%05d/", clusterID[:8], shard)
}

// formatIndexName returns a name that depends on the roots of all the node's segments. So no table of a log that a recovery
// has dropped is ever read.
func (l *loader) formatIndexName(n indexNode, digest [sha256.Size]byte) string {
	return fmt.Sprintf("%s%d-%010d-%x.index", formatIndexPrefix(l.config.ClusterID, l.shard), n.level, n.getFirstSegment(), digest[:16])
}

// findIndexName is formatIndexName for a node of catalog.
func (l *loader) findIndexName(catalog disk.Reader, n indexNode) (string, error) {
	digest, err := l.computeDigest(catalog, n)
	return l.formatIndexName(n, digest), err
}

// computeDigest returns a segment's root, or the hash of the children's digests.
func (l *loader) computeDigest(catalog disk.Reader, n indexNode) (digest [sha256.Size]byte, err error) {
	if n.level == 0 {
		segment, err := loadSegment(catalog, KindEvents, n.getFirstSegment())
		return segment.Root, err
	}
	if known, isKnown := l.indexDigests.Load(n); isKnown {
		return known.([sha256.Size]byte), nil
	}
	hasher := sha256.New()
	for _, child := range n.listChildren() {
		if digest, err = l.computeDigest(catalog, child); err != nil {
			return digest, err
		}
		hasher.Write(digest[:])
	}
	hasher.Sum(digest[:0])
	l.indexDigests.Store(n, digest)
	return digest, nil
}

// Package merkle builds the trees of address proofs and receipts. api.ComputeMerkleRoot checks a path.
package merkle

import (
	"math/bits"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// Tree holds the levels of a Merkle tree, from the leaves to the root.
type Tree [][]api.Hash

// NewTree retains leaves, which must not be empty. An odd node moves up unchanged.
func NewTree(leaves []api.Hash) Tree {
	height := bits.Len(uint(len(leaves) - 1))
	tree, nodes := append(make(Tree, 0, 1+height), leaves), make([]api.Hash, 0, len(leaves)-1+height)
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		parents := nodes
		for pair := range slices.Chunk(level, 2) {
			parent := pair[0]
			if len(pair) == 2 {
				parent = api.HashMerklePair(pair[0], pair[1])
			}
			parents = append(parents, parent)
		}
		tree, nodes = append(tree, slices.Clip(parents)), parents[len(parents):]
	}
	return tree
}

// GetRoot returns the root.
func (t Tree) GetRoot() api.Hash { return t[len(t)-1][0] }

// MakePath returns the sibling hashes from a leaf to the root. The result is not nil.
func (t Tree) MakePath(leafIndex int) []api.Hash {
	path := make([]api.Hash, 0, len(t))
	for height, level := range t {
		if sibling := leafIndex>>height ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

package dkls

import (
	"crypto/subtle"
	"slices"
)

// SoftSpokenOT (Roy, ePrint 2022/192) turns each treeDepth base OTs into a punctured PRF: Bob knows
// all the leaves of a GGM tree, and Alice knows all but the one at her secret index. The bits of
// Alice's indexes form Δ. Level l of a tree decides bit l of a leaf's index.
const (
	// treeDepth is Roy's k. An OT costs 128/k bits and 2^k/k AES blocks; see
	// journal/threshold-ecdsa.md for the measurements.
	treeDepth = 4
	leafCount = 1 << treeDepth
	treeCount = baseOTCount / treeDepth

	// A tree's message holds two encrypted sums for each level, then the XOR and the hash of the
	// leaves' tags.
	levelSumsSize   = treeDepth * 2 * blockSize
	treeMessageSize = levelSumsSize + 2*digestSize
)

type (
	treeNodes [leafCount]block
	leafTags  [leafCount]digest
)

// expandLevel replaces the nodes of one level with their children, and returns the XOR of the left
// children and of the right children.
func (nodes *treeNodes) expandLevel(context digest, level int) (sums [2]block) {
	for parent := range 1 << level {
		children := hashValues("pprf-node", context[:], encodeIndex(level), encodeIndex(parent), nodes[parent][:])
		for side := range sums {
			child := &nodes[parent|side<<level]
			*child = block(children[side*blockSize:])
			subtle.XORBytes(sums[side][:], sums[side][:], child[:])
		}
	}
	return sums
}

// splitLeaves expands each leaf into a tag for the consistency check and an independent seed, which
// replaces the leaf. It also returns the XOR of the tags.
func (nodes *treeNodes) splitLeaves(context digest) (tags leafTags, tagSum digest) {
	for index := range nodes {
		tags[index] = hashValues("pprf-tag", context[:], encodeIndex(index), nodes[index][:])
		subtle.XORBytes(tagSum[:], tagSum[:], tags[index][:])
		seed := hashValues("pprf-seed", context[:], encodeIndex(index), nodes[index][:])
		nodes[index] = block(seed[:])
	}
	return tags, tagSum
}

func (tags *leafTags) computeHash(context digest) digest {
	values := [][]byte{context[:]}
	for index := range tags {
		values = append(values, tags[index][:])
	}
	return hashValues("pprf-check", values...)
}

// buildTree is Bob's side. It returns all the seeds and the message for Alice.
func buildTree(context digest, root block, keys [][2]block) (seeds treeNodes, message []byte) {
	seeds[0] = root
	for level := range treeDepth {
		for side, sum := range seeds.expandLevel(context, level) {
			subtle.XORBytes(sum[:], sum[:], keys[level][side][:])
			message = append(message, sum[:]...)
		}
	}
	tags, tagSum := seeds.splitLeaves(context)
	tagHash := tags.computeHash(context)
	return seeds, slices.Concat(message, tagSum[:], tagHash[:])
}

// recoverTree is Alice's side. Her base OT for level l chose the complement of bit l of punctured.
// She gets the seed of leaf x at index x XOR punctured, so that later memory accesses are
// independent of her secret; index 0 holds an unrelated value. isConsistent is 1 if Roy's check
// passes, which shows that her seeds are those of one tree whatever her index is.
func recoverTree(context digest, punctured int, keys []block, message []byte) (seeds treeNodes, isConsistent int) {
	for level := range treeDepth {
		// The node on the punctured path is wrong, and so are its children. Bob's sum differs from
		// Alice's by exactly the error in the child that leaves the path.
		sums := seeds.expandLevel(context, level)
		sibling := (punctured ^ 1<<level) & (2<<level - 1)
		correction := keys[level]
		for side := range sums {
			subtle.XORBytes(sums[side][:], sums[side][:], message[(2*level+side)*blockSize:][:blockSize])
			xorIf(compareIndexes(side, sibling>>level), correction[:], sums[side][:])
		}
		for index := range 2 << level {
			xorIf(compareIndexes(index, sibling), seeds[index][:], correction[:])
		}
	}

	tags, correction := seeds.splitLeaves(context)
	subtle.XORBytes(correction[:], correction[:], message[levelSumsSize:][:digestSize])
	for index := range tags {
		xorIf(compareIndexes(index, punctured), tags[index][:], correction[:])
	}
	tagHash := tags.computeHash(context)

	for level := range treeDepth {
		for index := range seeds {
			if partner := index ^ 1<<level; index < partner {
				swapIf(punctured>>level&1, seeds[index][:], seeds[partner][:])
			}
		}
	}
	return seeds, subtle.ConstantTimeCompare(tagHash[:], message[levelSumsSize+digestSize:])
}

// compareIndexes returns 1 if a equals b and 0 otherwise, in constant time.
func compareIndexes(a, b int) int { return subtle.ConstantTimeEq(int32(a), int32(b)) }

//go:build !purego

package curve

import (
	"crypto/sha512"
	"encoding/binary"
)

// initialSHA512State has the initial hash value of FIPS 180-4, section 5.3.5, in every lane.
var initialSHA512State = func() (state [8][laneCount]uint64) {
	for i, word := range [...]uint64{
		0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
		0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
	} {
		for lane := range laneCount {
			state[i][lane] = word
		}
	}
	return state
}()

func (vectorBackend) hash(digests [][64]byte, buffer []byte, messages []paddedMessage) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(messages); start += laneCount {
		hashLanes(&w.sha512, digests[start:], buffer, getChunk(messages, start, laneCount))
	}
	clear(w.sha512[:])
}

// hashLanes hashes up to eight messages, in the time that the longest takes.
func hashLanes(state *[8][laneCount]uint64, digests [][64]byte, buffer []byte, messages []paddedMessage) {
	*state = initialSHA512State
	var blocks [laneCount]*byte
	for lane := range blocks {
		blocks[lane] = &buffer[0] // an inactive lane needs a readable block too
	}
	for offset := 0; ; offset += sha512.BlockSize {
		var activeLanes uint8
		for lane, message := range messages {
			if message.start+offset < message.paddingEnd {
				blocks[lane] = &buffer[message.start+offset]
				activeLanes |= 1 << lane
			}
		}
		if activeLanes == 0 {
			break
		}
		compressSHA512(state, &blocks, activeLanes)
	}
	for lane := range messages {
		for i := range state {
			binary.BigEndian.PutUint64(digests[lane][8*i:], state[i][lane])
		}
	}
}

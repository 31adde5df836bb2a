package dkls

import (
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// Precomputation would allocate about 700 KB for each signature, and keep the garbage collector
// running. So its large buffers are reused.

type (
	multiplyPacket      = [headerSize + multiplyBodySize]byte
	digitMultiplyPacket = [headerSize + digitMultiplyBodySize]byte
)

var (
	multiplyPackets      bufferpool.Pool[multiplyPacket]
	digitMultiplyPackets bufferpool.Pool[digitMultiplyPacket]
	otBatches            bufferpool.Pool[otBatch]
	workspaces           bufferpool.Pool[voleWorkspace]
	digitWorkspaces      bufferpool.Pool[digitWorkspace]
	digitBatches         bufferpool.Pool[digitBatch]
)

// allocateMessage returns size zero bytes.
func allocateMessage(size int) []byte {
	switch size {
	case len(multiplyPacket{}):
		return multiplyPackets.Acquire()[:]
	case len(digitMultiplyPacket{}):
		return digitMultiplyPackets.Acquire()[:]
	}
	return make([]byte, size)
}

// ReleaseMessage makes the Data of a sent [Message] available for reuse. The caller must not use it again.
func ReleaseMessage(data []byte) {
	switch {
	case len(data) == len(multiplyPacket{}):
		multiplyPackets.Release((*multiplyPacket)(data))
	case len(data) == len(digitMultiplyPacket{}):
		digitMultiplyPackets.Release((*digitMultiplyPacket)(data))
	case supply.IsMessage(data):
		supply.ReleaseMessage(data)
	}
}

package wire

import (
	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// VerifyRequests reports, for each request, whether its key signed it for the given cluster.
func VerifyRequests(clusterID cluster.ID, requests []*Request) []bool {
	const typicalTextSize = 256
	texts := make([]byte, 0, typicalTextSize*len(requests))
	items := make([]zip215.Item, len(requests))
	for i, request := range requests {
		start := len(texts)
		texts = request.AppendSigningText(texts, clusterID)
		items[i] = zip215.Item{PublicKey: request.Key, Message: texts[start:], Signature: request.Signature}
	}
	isValid := make([]bool, len(requests))
	zip215.VerifyBatch(items, isValid)
	return isValid
}

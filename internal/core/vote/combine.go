package vote

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// The nonce data of a reply or a sum is the point R. For ECDSA, the scalar u follows.
const (
	frostPointSize = 32
	ecdsaPointSize = len(dkls.Share{}.R)
	ecdsaNonceSize = ecdsaPointSize + len(dkls.Share{}.U)
)

// CombineReplies adds up three signers' shares of one payment, and reports whether they fit together. It checks no digest.
func CombineReplies(id scheme.ID, replies [cluster.Threshold]*peerproto.MemberReply) (logformat.Sum, bool) {
	return combineReplies(id, replies, new([]byte))
}

// combineReplies appends to nonceData what it cannot share with a reply.
func combineReplies(id scheme.ID, replies [cluster.Threshold]*peerproto.MemberReply, nonceData *[]byte) (logformat.Sum, bool) {
	if id == scheme.ECDSA {
		return combineECDSAReplies(replies, nonceData)
	}
	r := replies[0].R
	masked, err := group.Ed25519.VarTimeSum(replies[0].Masked, replies[1].Masked, replies[2].Masked)
	//guard:require I3 TestRepliesThatDoNotFitGiveNoSum
	return logformat.Sum{R: r, Masked: masked}, err == nil && len(r) == frostPointSize && bytes.Equal(r, replies[1].R) && bytes.Equal(r, replies[2].R)
}

func combineECDSAReplies(replies [cluster.Threshold]*peerproto.MemberReply, nonceData *[]byte) (logformat.Sum, bool) {
	var shares [cluster.Threshold]dkls.Share
	for rank, reply := range replies {
		if len(reply.R) != ecdsaNonceSize {
			return logformat.Sum{}, false
		}
		shares[rank] = dkls.Share{R: [ecdsaPointSize]byte(reply.R), U: group.Scalar(reply.R[ecdsaPointSize:]), MaskedW: reply.Masked}
	}
	sum, err := dkls.CombineShares(shares)
	start := len(*nonceData)
	*nonceData = append(append(slices.Grow(*nonceData, ecdsaNonceSize), sum.R[:]...), sum.U[:]...)
	return logformat.Sum{R: slices.Clip((*nonceData)[start:]), Masked: sum.MaskedW}, err == nil
}

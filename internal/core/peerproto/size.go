package peerproto

import "github.com/cuvane/cuvane/internal/core/logformat"

// memberSize is about the memory of the largest kind of a block's member, without its byte strings.
const memberSize = 128

// MeasurePayload returns the size of the byte strings and blocks in a message to a shard. The rest of such a
// message has a small, fixed size.
func MeasurePayload(message Message) int {
	switch message := message.(type) {
	case *ReplicaMessage:
		return len(message.Data)
	case *SignRequest:
		return len(message.Parameters) + len(message.Members)*memberSize
	case *SignReply:
		size := len(message.Members) * memberSize
		for i := range message.Members {
			size += len(message.Members[i].R) + len(message.Members[i].Objection)
		}
		return size
	case *OpenRequest:
		return len(message.Payments) * memberSize
	case *MaskShares:
		return len(message.Members) * memberSize
	case *VoteReport:
		return len(message.Sums) * MaxReportedSums * (memberSize + logformat.MaxRSize)
	case *Heads:
		return len(message.Votes)
	case *ReceiptRequest:
		return message.measureKeys()
	case *EpochProposal:
		return len(message.Data)
	case *KeyProposal:
		return len(message.Data)
	case *ForwardedDealing:
		return len(message.Data)
	case *DealingComplaint:
		return len(message.Data)
	case *CheckpointOffer:
		return len(message.Membership)
	case *CheckpointCertificate:
		return len(message.Offer.Membership)
	case *LogReply:
		size := len(message.Payloads) * memberSize
		for _, payload := range message.Payloads {
			size += len(payload)
		}
		return size
	case *Chunk:
		return len(message.Data)
	}
	return 0
}

package peerproto

// MeasurePayload returns the length of the byte strings in a message to a shard. The rest of such a
// message has a small, fixed size.
func MeasurePayload(message Message) int {
	switch message := message.(type) {
	case *ReplicaMessage:
		return len(message.Data)
	case *SignRequest:
		return len(message.Parameters)
	case *SignReply:
		return len(message.R)
	case *ReceiptRequest:
		return message.measureKeys()
	case *KeyProposal:
		return len(message.Data)
	case *ForwardedDealing:
		return len(message.Data)
	case *DealingComplaint:
		return len(message.Data)
	case *CheckpointOffer:
		return len(message.Membership)
	case *ChunkRequest:
		return len(message.Cursor.Key)
	case *Chunk:
		return len(message.Data) + len(message.Next.Key)
	}
	return 0
}

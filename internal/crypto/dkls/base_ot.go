package dkls

import (
	"fmt"
	"slices"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"
	"gitlab.com/yawning/secp256k1-voi/secec/h2c"
)

// The base OTs are the endemic OTs of Masny and Rindal (ePrint 2019/706), batched under one sender
// message with the OT index in every hash, as McQuoid, Rosulek and Roy require (ePrint 2021/682):
//
//	sender:    A = a·G
//	receiver:  for choice c, a random point P[1−c] and P[c] = b·G − H_c(P[1−c]); key_c from b·A
//	sender:    key_c from a·(P[c] + H_c(P[1−c])), for both c
//
// OT extension reverses the roles: Bob is the sender here, and Alice the receiver.
const (
	baseOTCount   = securityBits
	pointSize     = 64
	pointPairSize = 2 * pointSize
	baseReplySize = baseOTCount * pointPairSize
)

// baseOTSender holds a.
type baseOTSender struct{ secret *secp256k1.Scalar }

func newBaseOTSender(random *generator) (sender baseOTSender, offer []byte) {
	secret, public := generateKeyPair(random)
	return baseOTSender{secret}, encodePoint(public)
}

// deriveKeys returns both keys of each OT. The context must bind the offer.
func (s baseOTSender) deriveKeys(context digest, reply []byte) (*[baseOTCount][2]block, error) {
	keys := new([baseOTCount][2]block)
	for index := range keys {
		pair := reply[index*pointPairSize:][:pointPairSize]
		for choice := range 2 {
			point, err := decodePoint(pair[choice*pointSize:][:pointSize])
			if err != nil {
				return nil, fmt.Errorf("base OT %d: %w", index, err)
			}
			point.Add(point, hashToPoint(context, index, choice, pair[(1-choice)*pointSize:][:pointSize]))
			keys[index][choice] = deriveBaseKey(context, index, choice, pair, point.ScalarMult(s.secret, point))
		}
	}
	s.secret.Zero()
	return keys, nil
}

// receiveBaseOTs returns the key that each bit of choices selects, and the reply to the sender.
func receiveBaseOTs(random *generator, context digest, offer []byte, choices block) (*[baseOTCount]block, []byte, error) {
	senderPoint, err := decodePoint(offer)
	if err != nil {
		return nil, nil, fmt.Errorf("base OT offer: %w", err)
	}
	keys := new([baseOTCount]block)
	reply := make([]byte, 0, baseReplySize)
	for index := range keys {
		choice := getBit(choices[:], index)
		secret, point := generateKeyPair(random)
		_, randomPoint := generateKeyPair(random)
		other := encodePoint(randomPoint)
		chosen := encodePoint(point.Subtract(point, hashToPoint(context, index, choice, other)))
		pair := slices.Concat(chosen, other)
		swapIf(choice, pair[:pointSize], pair[pointSize:])
		keys[index] = deriveBaseKey(context, index, choice, pair, point.ScalarMult(secret, senderPoint))
		reply = append(reply, pair...)
	}
	return keys, reply, nil
}

func deriveBaseKey(context digest, index, choice int, pair []byte, shared *secp256k1.Point) block {
	key := hashValues("base-ot-key", context[:], encodeIndex(index), encodeIndex(choice), pair, shared.CompressedBytes())
	return block(key[:])
}

func hashToPoint(context digest, index, choice int, other []byte) *secp256k1.Point {
	input := slices.Concat(context[:], encodeIndex(index), encodeIndex(choice), other)
	point, err := h2c.Secp256k1_XMD_SHA256_SSWU_RO([]byte(domainPrefix+"base-ot-point"), input)
	if err != nil {
		panic(err) // Only an invalid domain separator fails.
	}
	return point
}

func generateKeyPair(random *generator) (*secp256k1.Scalar, *secp256k1.Point) {
	uniform := random.generateBytes()
	secret, _ := secp256k1.NewScalarFromBytes(&uniform)
	return secret, secp256k1.NewIdentityPoint().ScalarBaseMult(secret)
}

// encodePoint returns the affine coordinates of a point other than the identity.
func encodePoint(point *secp256k1.Point) []byte { return point.UncompressedBytes()[1:] }

func decodePoint(encoding []byte) (*secp256k1.Point, error) {
	point, err := secp256k1.NewPointFromCoords((*[32]byte)(encoding), (*[32]byte)(encoding[32:]))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidElement, err)
	}
	return point, nil
}

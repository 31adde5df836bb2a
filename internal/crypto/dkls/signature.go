package dkls

import (
	"bytes"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/secp"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// Share is one signer's output, or the sum of three. The signature is s = w/u, so a Share reveals
// nothing about it until the mask is removed from MaskedW.
type Share struct {
	// R is the nonce point in compressed SEC 1 form. These bytes are the r argument of package mask.
	R       [33]byte
	U       group.Scalar
	MaskedW group.Scalar
}

// CombineShares adds the shares of the three signers of one session. The result goes in the seal.
func CombineShares(shares [party.Threshold]Share) (sum Share, err error) {
	if sum.R = shares[0].R; shares[1].R != sum.R || shares[2].R != sum.R {
		return Share{}, ErrNonceMismatch
	}
	if sum.U, err = curve.VarTimeSum(shares[0].U, shares[1].U, shares[2].U); err != nil {
		return Share{}, fmt.Errorf("dkls: U of a share: %w", err)
	}
	if sum.MaskedW, err = curve.VarTimeSum(shares[0].MaskedW, shares[1].MaskedW, shares[2].MaskedW); err != nil {
		return Share{}, fmt.Errorf("dkls: MaskedW of a share: %w", err)
	}
	return sum, nil
}

// Assembly is the input and the result of step 10 of Protocol 3.6 for one signature.
type Assembly struct {
	PublicKey [33]byte
	Hash      [32]byte
	// R and U are the sealed values, and W is the opened one.
	R    [33]byte
	U, W group.Scalar

	// Signature is r ‖ s ‖ v with a low s and a recovery ID v of 0 or 1. It verifies under PublicKey,
	// unless it is zero and Err wraps ErrInvalidSignature.
	Signature [65]byte
	Err       error
}

// assemblyScalars holds the nonzero scalars of an Assembly.
type assemblyScalars struct {
	*Assembly
	r, u, w, s residue
	// prefix is the product of u·w over the earlier assemblies of the batch.
	prefix residue
}

func (a *assemblyScalars) decodeScalars() error {
	// An x-coordinate at or above the group order has no recovery ID that Ethereum accepts.
	encodings := [...][]byte{a.R[1:], a.U[:], a.W[:]}
	for i, scalar := range [...]*residue{&a.r, &a.u, &a.w} {
		var isCanonical bool
		if *scalar, isCanonical = modq.Decode(encodings[i]); !isCanonical || *scalar == (residue{}) {
			return fmt.Errorf("%w: %c is zero or not below the group order", ErrInvalidSignature, "ruw"[i])
		}
	}
	return nil
}

var (
	assemblyPool bufferpool.SlicePool[Assembly]
	scalarsPool  bufferpool.SlicePool[assemblyScalars]
	encodingPool bufferpool.SlicePool[secp.Compressed]
	pointPool    bufferpool.SlicePool[secp.Point]
	equationPool bufferpool.SlicePool[secp.Equation]
)

// AssembleSignatures sets Signature and Err of each assembly. No result depends on another assembly.
func AssembleSignatures(assemblies []Assembly) {
	decoded, encodings := scalarsPool.Acquire(len(assemblies)), encodingPool.Acquire(2*len(assemblies))
	defer scalarsPool.Release(decoded)
	defer encodingPool.Release(encodings)
	decoded, encodings = decoded[:0], encodings[:0]
	product := modq.ConvertInteger(1)
	for i := range assemblies {
		a := assemblyScalars{Assembly: &assemblies[i], prefix: product}
		if a.Signature, a.Err = [65]byte{}, a.decodeScalars(); a.Err == nil {
			product = product.Multiply(a.u).Multiply(a.w)
			decoded, encodings = append(decoded, a), append(encodings, a.PublicKey, a.R)
		}
	}
	points := pointPool.Acquire(len(encodings))
	defer pointPool.Release(points)
	secp.Decompress(points, encodings)

	// By Montgomery's method, one inversion gives every 1/(u·w), and with it s = w/u and 1/s.
	inverse, equations := group.ImportResidue(product).Invert().ExportResidue(), equationPool.Acquire(len(decoded))
	defer equationPool.Release(equations)
	for i := len(decoded) - 1; i >= 0; i-- {
		a := &decoded[i]
		productInverse := inverse.Multiply(a.prefix)
		inverse, a.s = inverse.Multiply(a.u).Multiply(a.w), productInverse.Multiply(a.w).Multiply(a.w)
		sInverse := productInverse.Multiply(a.u).Multiply(a.u)
		// Compare whole points, not x-coordinates, so that −s is rejected and the recovery ID is right.
		equations[i] = secp.Equation{
			Scalar: group.ImportResidue(a.r.Multiply(sInverse)), Point: points[2*i],
			BaseScalar: group.ImportResidue(modq.Load(a.Hash[:]).Multiply(sInverse)), Expected: points[2*i+1],
		}
	}
	isValid := make([]bool, len(equations))
	secp.VerifyEquations(isValid, equations)
	for i := range decoded {
		switch a := &decoded[i]; {
		case equations[i].Point.IsIdentity() || equations[i].Expected.IsIdentity():
			a.Err = fmt.Errorf("%w: the public key or R is not a point of the curve", ErrInvalidSignature)
		case !isValid[i]:
			a.Err = ErrInvalidSignature
		default:
			s, negated := group.ImportResidue(a.s).Encode(), group.ImportResidue(residue{}.Subtract(a.s)).Encode()
			if a.Signature[64] = a.R[0] & 1; bytes.Compare(s[:], negated[:]) > 0 {
				s, a.Signature[64] = negated, a.Signature[64]^1
			}
			copy(a.Signature[:32], a.R[1:])
			copy(a.Signature[32:64], s[:])
		}
	}
}

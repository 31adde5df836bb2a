package main

// koblitzField is the field of secp256k1, with p = 2^256 − koblitzOffset, in radix 2^52.
type koblitzField struct{}

const (
	koblitzOffset = 1<<32 + 977
	topLimb       = limbCount - 1
	// topLimbBits is the number of bits of the last limb that are below 2^256.
	topLimbBits = 256 - topLimb*factorBits
)

func (koblitzField) getLimbBits() int { return factorBits }

func (koblitzField) getFoldFactor() uint64 { return koblitzOffset << (factorBits - topLimbBits) }

// fold multiplies each upper column by the fold factor. The bits that the multiplication does not read
// pass to the next column. The last column has none and goes first, because half of its product
// belongs to an upper column.
func (f koblitzField) fold(p *product) element {
	const last = columnCount - 1
	var sums [columnCount]limb
	getSum := func(i int) *limb {
		if sums[i] == (limb{}) {
			sums[i] = p.emitColumn(i)
		}
		return &sums[i]
	}
	var rest limb
	foldColumn := func(i int) {
		column := getSum(i).add(rest)
		rest = target.multiplyAddWide(getSum(i-limbCount), getSum(i-limbCount+1), column, f.getFoldFactor())
	}
	foldColumn(last)
	requireBound(rest.bound, 0)
	for i := limbCount; i < last; i++ {
		foldColumn(i)
	}
	sums[topLimb] = target.multiplyAdd(sums[topLimb], rest, f.getFoldFactor())
	return element(sums[:limbCount])
}

func (koblitzField) getCarriedBound() uint64 { return maxFactorLimb }

// carry propagates from limb to limb, because the radix leaves no spare bit in a factor. The result is
// below 2p: its last limb is at most 2^48 + 2^12.
func (koblitzField) carry(a element) element {
	a[0] = target.multiplyAdd(a[0], a[topLimb].shiftRight(topLimbBits), koblitzOffset)
	a[topLimb] = a[topLimb].truncate(topLimbBits)
	return propagateCarries(a)
}

func (koblitzField) reduce(a element) element {
	a = carry(a)
	// a ≥ p exactly if a + koblitzOffset carries out of bit 256.
	sum := a[0].addConstant(koblitzOffset)
	for _, next := range a[1:] {
		sum = next.add(sum.shiftRight(factorBits))
	}
	a[0] = target.multiplyAdd(a[0], sum.shiftRight(topLimbBits), koblitzOffset)
	a = propagateCarries(a)
	a[topLimb] = a[topLimb].truncate(topLimbBits)
	return a
}

// propagateCarries leaves the last carry in the last limb.
func propagateCarries(a element) element {
	for i := range topLimb {
		sum := a[i].applyOffset()
		a[i+1] = a[i+1].applyOffset().add(sum.shiftRight(factorBits))
		a[i] = sum.truncate(factorBits)
	}
	return a
}

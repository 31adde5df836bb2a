package main

// edwardsField is the field of edwards25519, with p = 2^255 − 19, in radix 2^51.
type edwardsField struct{}

const edwardsLimbBits = 51

func (edwardsField) getLimbBits() int { return edwardsLimbBits }

func (edwardsField) getFoldFactor() uint64 { return 19 }

func (edwardsField) fold(p *product) element {
	// The upper columns go first, because their dependency chains are longer by the multiplication.
	result := newElement(func(i int) limb { return p.emitColumn(i + limbCount).scale(19) })
	for i := limbCount - 1; i >= 0; i-- {
		result[i] = result[i].add(p.emitColumn(i))
	}
	return result
}

// maxCarriedLimb bounds the limbs of a result of carry.
const maxCarriedLimb = 1<<edwardsLimbBits - 1 + 19<<(64-edwardsLimbBits)

func (edwardsField) getCarriedBound() uint64 { return maxCarriedLimb }

// carry moves the excess of all limbs up by one limb at once.
func (edwardsField) carry(a element) element {
	return newElement(func(i int) limb {
		excess, rest := a[(i+limbCount-1)%limbCount].shiftRight(edwardsLimbBits), a[i].truncate(edwardsLimbBits)
		if i > 0 {
			return rest.add(excess)
		}
		return target.multiplyAdd(rest, excess, 19)
	})
}

func (edwardsField) reduce(a element) element {
	a = carry(a)
	// a is below 2p, and a ≥ p exactly if a + 19 carries out of bit 255.
	quotient := a[0].addConstant(19).shiftRight(edwardsLimbBits)
	for _, next := range a[1:] {
		quotient = next.add(quotient).shiftRight(edwardsLimbBits)
	}
	a[0] = target.multiplyAdd(a[0], quotient, 19)
	return newElement(func(i int) limb {
		if i > 0 {
			a[i] = a[i].add(a[i-1].shiftRight(edwardsLimbBits))
		}
		return a[i].truncate(edwardsLimbBits)
	})
}

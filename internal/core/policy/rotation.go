package policy

import (
	"cmp"
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A Rotation is the stored record of one rotation in one wallet. A key's sums have, of each key's own payments, those up to some
// point in time. The records give those points, so a rotation can add exactly the payments that its new key lacks.
type Rotation struct {
	OldKey, NewKey api.Key
	// Version is that of the wallet policy that the rotation made.
	Version, LogIndex uint64
	// Own is the part of OldKey's sums at the rotation that it had not inherited.
	Own AgentTotals
}

// Append appends the stored form of r.
func (r *Rotation) Append(data []byte) []byte {
	return r.Own.appendTotals(codec.AppendUvarints(append(append(data, r.OldKey[:]...), r.NewKey[:]...), r.Version, r.LogIndex))
}

// Read replaces r with what Append wrote.
func (r *Rotation) Read(d *codec.Decoder) {
	d.ReadFixed(r.OldKey[:])
	d.ReadFixed(r.NewKey[:])
	r.Version, r.LogIndex = d.ReadUvarint(), d.ReadUvarint()
	r.Own.readTotals(d)
}

func (s *AgentSpending) computeOwnTotals(now int64) AgentTotals {
	return s.combine(s.Inherited, subtractSaturating, now)
}

func hasKey(side map[api.Key]AgentTotals, key api.Key) bool {
	_, found := side[key]
	return found
}

// sumMissingPayments returns the sums that r.OldKey has and r.NewKey lacks. newOwn is the latter's own part. It reads earlier,
// newest first, until both keys have inherited from each key that r.OldKey has.
func (load AgentLoader) sumMissingPayments(r *Rotation, newOwn AgentTotals, earlier iter.Seq[Rotation], now int64) (missing AgentTotals) {
	// Each map gives, for a key, how much of its own payments one side has.
	oldSide, newSide := map[api.Key]AgentTotals{r.OldKey: r.Own}, map[api.Key]AgentTotals{r.NewKey: newOwn}
	exclusiveCount := 1 // the keys that only oldSide has
	for rotation := range earlier {
		source := rotation.OldKey
		if hasKey(newSide, rotation.NewKey) && !hasKey(newSide, source) {
			if newSide[source] = rotation.Own; hasKey(oldSide, source) {
				exclusiveCount--
			}
		}
		if hasKey(oldSide, rotation.NewKey) && !hasKey(oldSide, source) && !hasKey(newSide, source) {
			oldSide[source] = rotation.Own
			exclusiveCount++
		}
		if exclusiveCount == 0 {
			break
		}
	}
	newSide = load.addUnstoredOverlaps(oldSide, newSide, now)
	for key, own := range oldSide { // The sum does not depend on the order.
		missing = missing.combine(own.combine(newSide[key], subtractSaturating, now), addSaturating, now)
	}
	return missing
}

// ComputeExactRotation is ComputeRotation, but counts each payment once. It sets r.Own. earlier has the wallet's rotations, newest first.
func (load AgentLoader) ComputeExactRotation(r *Rotation, earlier iter.Seq[Rotation], now int64) (previous, next AgentSpending) {
	previous, next = load(r.OldKey), load(r.NewKey)
	r.Own = previous.computeOwnTotals(now)
	// The rotations of entry version 4 are not in earlier, so boundInheritance can give the smaller result.
	inheritance := load.boundInheritance(r.OldKey, r.NewKey, now)
	previous.KeepUnstoredRotation()
	next.KeepUnstoredRotation()
	previousUnstored, nextUnstored := previous.Unstored, next.Unstored
	mayOverlap := (next.MayOverlap || previousUnstored != UnstoredRotation{}) && (next.Total > 0 || next.Fees.Total > 0)
	if mayOverlap && !load.areLinked(r.OldKey, r.NewKey) { // The bound is exact otherwise.
		inheritance = inheritance.combine(load.sumMissingPayments(r, next.computeOwnTotals(now), earlier, now), selectSmaller, now)
	}
	previous, next = load.passTotals(r.OldKey, r.NewKey, inheritance, now)
	previous.RotatedVersion, next.Inherited = cmp.Or(previous.RotatedVersion, r.Version), next.Inherited.combine(inheritance, addSaturating, now)
	previous.MayOverlap, previous.Unstored, next.MayOverlap, next.Unstored = true, previousUnstored, true, nextUnstored
	return previous, next
}

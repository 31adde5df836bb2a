package modq

import (
	"encoding/binary"
	"unsafe"
)

const (
	// VectorLength is the number of elements in a Vector.
	VectorLength = 512
	// VectorSize is the number of bytes in a Vector.
	VectorSize = VectorLength * ElementSize

	// chunkLength is the number of elements that the processor needs to overlap their multiplications.
	chunkLength = 64
)

// Vector holds integers of 32 little-endian bytes each. Operations read them modulo q, so any bytes are
// valid, and write values below q. The receiver of an operation may be one of its operands.
type Vector [VectorSize]byte

// The kernel only multiplies and adds, and still adds and subtracts faster than the portable code.
var ones, minusOnes = newConstantVector(ConvertInteger(1)), newConstantVector(Element{}.Subtract(ConvertInteger(1)))

func newConstantVector(x Element) *Vector {
	v := new(Vector)
	v.Fill(x)
	return v
}

// GetElement returns the element at index.
func (v *Vector) GetElement(index int) Element {
	data := (*[ElementSize]byte)(v[index*ElementSize:])
	return Element{
		binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:]),
		binary.LittleEndian.Uint64(data[16:]), binary.LittleEndian.Uint64(data[24:]),
	}.reduceOnce(0)
}

// SetElement sets the element at index to x.
func (v *Vector) SetElement(index int, x Element) {
	data := (*[ElementSize]byte)(v[index*ElementSize:])
	binary.LittleEndian.PutUint64(data[:], x.l0)
	binary.LittleEndian.PutUint64(data[8:], x.l1)
	binary.LittleEndian.PutUint64(data[16:], x.l2)
	binary.LittleEndian.PutUint64(data[24:], x.l3)
}

// Fill sets every element to x.
func (v *Vector) Fill(x Element) {
	v.SetElement(0, x)
	for size := ElementSize; size < len(v); size *= 2 {
		copy(v[size:], v[:size])
	}
}

// SetMultiplyAdd sets v[j] = x[j]·y[j] + z[j].
func (v *Vector) SetMultiplyAdd(x, y, z *Vector) {
	if hasKernel {
		multiplyAddWithKernel(v[:], x[:], y[:], z[:])
		return
	}
	for j := range VectorLength {
		v.SetElement(j, x.GetElement(j).MultiplyAdd(y.GetElement(j), z.GetElement(j)))
	}
}

// multiplyAddWithKernel is SetMultiplyAdd for the elements of result, a multiple of 8.
func multiplyAddWithKernel(result, x, y, z []byte) {
	if hasVectorKernel {
		multiplyAddElements(&result[0], &x[0], &y[0], &z[0], len(result)/ElementSize)
		return
	}
	for i := 0; i < len(result); i += ElementSize {
		multiplyAddElement(unsafe.Pointer(&result[i]), unsafe.Pointer(&x[i]), unsafe.Pointer(&y[i]), unsafe.Pointer(&z[i]))
	}
}

// SetCombination sets v to the last of terms plus Σ factors[i]·terms[i]. terms has one more item than
// factors, and does not include v.
func (v *Vector) SetCombination(factors []Element, terms []Vector) {
	var factor Vector
	*v = terms[len(factors)]
	for i := range factors {
		factor.Fill(factors[i])
		v.SetMultiplyAdd(&terms[i], &factor, v)
	}
}

// SetSum sets v[j] = x[j] + y[j].
func (v *Vector) SetSum(x, y *Vector) {
	if hasKernel {
		v.SetMultiplyAdd(ones, y, x)
		return
	}
	for j := range VectorLength {
		v.SetElement(j, x.GetElement(j).Add(y.GetElement(j)))
	}
}

// SetDifference sets v[j] = x[j] − y[j].
func (v *Vector) SetDifference(x, y *Vector) {
	if hasKernel {
		v.SetMultiplyAdd(minusOnes, y, x)
		return
	}
	for j := range VectorLength {
		v.SetElement(j, x.GetElement(j).Subtract(y.GetElement(j)))
	}
}

// AddSelected adds bits[j]·x[j] to v[j]. Each element of bits is 0 or 1.
func (v *Vector) AddSelected(bits, x *Vector) {
	if hasKernel {
		v.SetMultiplyAdd(bits, x, v)
		return
	}
	for j := range VectorLength {
		v.SetElement(j, v.GetElement(j).Add(selectElement(bits, x, j)))
	}
}

// SumSelected returns Σ bits[j]·x[j]. Each element of bits is 0 or 1.
func SumSelected(bits, x *Vector) (sum Element) {
	if hasKernel {
		return ComputeInnerProduct(bits, x)
	}
	for j := range VectorLength {
		sum = sum.Add(selectElement(bits, x, j))
	}
	return sum
}

func selectElement(bits, x *Vector, index int) Element {
	return x.GetElement(index).multiplyByBit(uint64(bits[index*ElementSize]))
}

// ComputeInnerProduct returns Σ x[j]·y[j].
func ComputeInnerProduct(x, y *Vector) (sum Element) {
	if !hasKernel {
		var wideSum accumulator
		for j := range VectorLength {
			wideSum.addProduct(x.GetElement(j), y.GetElement(j))
		}
		return wideSum.reduce()
	}
	var partialSums Vector
	for offset := 0; offset < VectorSize; offset += chunkLength * ElementSize {
		multiplyAddWithKernel(partialSums[:chunkLength*ElementSize], x[offset:], y[offset:], partialSums[:])
	}
	for j := range chunkLength {
		sum = sum.Add(partialSums.GetElement(j))
	}
	return sum
}

package evm

import "github.com/cuvane/cuvane/internal/core/codec"

// DeriveFee returns the Accepted.Fee of a compact transaction that Check has accepted, on any network.
func DeriveFee(compact []byte) uint64 {
	switch {
	case len(compact) < 2:
	case compact[0] == formatCall:
		d := codec.NewDecoder(compact[1:])
		_, gasLimit, maxFeePerGas := d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
		return gasLimit * maxFeePerGas
	case compact[0] == formatVerbatim && compact[1] == typeDynamicFee:
		if decoded, err := decodeCall(compact[1:]); err == nil {
			return decoded.describeTerms().Fee
		}
	}
	return 0
}

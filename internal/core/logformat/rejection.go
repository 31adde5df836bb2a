package logformat

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// maxProblemCodeLength bounds Rejection.Code.
const maxProblemCodeLength = 64

// Rejection asks the ledger never to execute a signed request that the leader is about to answer with
// an error. Replicas cannot verify it and need not: it grants nothing, and a leader can drop any request.
type Rejection struct {
	// Request has only Business, Wallet, Key, Timestamp and Signature.
	Request Request
	Code    api.ProblemCode
}

// AppendRejection appends a Rejection command, whose size does not depend on the body of request.
func AppendRejection(commands []byte, request *Request, code api.ProblemCode) []byte {
	commands = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(commands, tagRejection), code), request.Business), request.Wallet)
	commands = binary.AppendVarint(commands, request.Timestamp)
	return append(append(commands, request.Key[:]...), request.Signature[:]...)
}

func readRejection(d *codec.Decoder) *Rejection {
	r := &Rejection{
		Code:    api.ProblemCode(d.ReadString()),
		Request: Request{Business: d.ReadString(), Wallet: d.ReadString(), Timestamp: d.ReadVarint()},
	}
	d.ReadFixed(r.Request.Key[:])
	d.ReadFixed(r.Request.Signature[:])
	if len(r.Code) > maxProblemCodeLength {
		d.Fail("problem code is too long")
	}
	return r
}

package relay

import (
	"encoding/json"
	"net/http"
)

type (
	object = map[string]any
	// An interceptor returns the result of a call, an rpcError, or nil to leave the call to the verifier.
	interceptor func(method string, parameters []any) any
	rpcError    struct {
		Code    int    `json:"code"`
		Message string `json:"message"`
	}
)

var nullResult = json.RawMessage("null")

func (f *fixture) interceptCalls(intercept interceptor) { f.interceptor.Store(&intercept) }

func (f *fixture) restoreServer() { f.interceptor.Store(nil) }

func (f *fixture) answerCall(writer http.ResponseWriter, body []byte) (isAnswered bool) {
	intercept := f.interceptor.Load()
	if intercept == nil {
		return false
	}
	var call struct {
		Method string
		Params []any
	}
	must(0, json.Unmarshal(body, &call))
	field, result := "result", (*intercept)(call.Method, call.Params)
	if _, isError := result.(rpcError); isError {
		field = "error"
	}
	if result != nil {
		_ = json.NewEncoder(writer).Encode(object{"jsonrpc": "2.0", "id": 1, field: result})
	}
	return result != nil
}

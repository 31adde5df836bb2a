package api

import "github.com/go-json-experiment/json"

// Encode returns compact JSON with fields in struct order and map keys sorted, so equal values
// have equal encodings. A nil slice is encoded as an empty array. A string that is not UTF-8 is
// an error.
func Encode(value any) ([]byte, error) {
	if request, isPayment := value.(PaymentRequest); isPayment {
		return encodePaymentRequest(request)
	}
	return encodeByReflection(value)
}

func encodeByReflection(value any) ([]byte, error) {
	return json.Marshal(value, json.Deterministic(true))
}

package api

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"time"
)

// The headers that authenticate a request.
const (
	HeaderKey       = "Cuvane-Key"
	HeaderTimestamp = "Cuvane-Timestamp"
	HeaderSignature = "Cuvane-Signature"
)

// HeaderLeader is set on a forwarded response to the URL of the node that answered it.
const HeaderLeader = "Cuvane-Leader"

// MaxClockSkew is the greatest difference between a request's timestamp and the cluster's time.
const MaxClockSkew = 5 * time.Minute

// AppendSigningText appends the text that a caller signs. target is the path and query as sent, and
// timestamp is Unix time in milliseconds.
func AppendSigningText[Target string | []byte](text []byte, clusterID Hash, method string, target Target, timestamp int64, body []byte) []byte {
	bodyHash := sha256.Sum256(body)
	text = append(text, "cuvane-v1\n"...)
	text = append(hex.AppendEncode(text, clusterID[:]), '\n')
	text = append(append(text, method...), '\n')
	text = append(append(text, target...), '\n')
	text = append(strconv.AppendInt(text, timestamp, 10), '\n')
	return hex.AppendEncode(text, bodyHash[:])
}

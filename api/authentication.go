package api

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strconv"
	"time"
)

// The headers that authenticate a request.
const (
	HeaderKey       = "Cuvane-Key"
	HeaderTimestamp = "Cuvane-Timestamp"
	HeaderSignature = "Cuvane-Signature"
)

// HeaderBodyHash optionally holds the SHA-256 hash of a request's body, in hex. With it, a node that is short of
// memory can authenticate the sender before it reads a large body.
const HeaderBodyHash = "Cuvane-Body-Hash"

// HeaderDeadline optionally holds the cluster's time, in Unix milliseconds, after which the leader must not start
// this copy of a request. The signature does not cover it.
const HeaderDeadline = "Cuvane-Deadline"

// HeaderServerTiming says how long a call took at the node, and a payment at its leader and in that leader's queue.
const HeaderServerTiming = "Server-Timing"

// HeaderTraceparent is that of W3C Trace Context. A node logs it with a slow call. The signature does not cover it.
const HeaderTraceparent = "Traceparent"

var traceparentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}`)

// FindTraceparent returns the four fields of a HeaderTraceparent at the start of text, or "". A later version may append others.
func FindTraceparent(text string) string { return traceparentPattern.FindString(text) }

// HeaderLeader is set on a forwarded response to the URL of the node that answered it.
const HeaderLeader = "Cuvane-Leader"

// MaxClockSkew is the greatest difference between a request's timestamp and the cluster's time.
const MaxClockSkew = 5 * time.Minute

// AppendSigningText appends the text that a caller signs. target is the path and query as sent, and
// timestamp is Unix time in milliseconds.
func AppendSigningText[Target string | []byte](text []byte, clusterID Hash, method string, target Target, timestamp int64, body []byte) []byte {
	return AppendSigningTextWithHash(text, clusterID, method, target, timestamp, sha256.Sum256(body))
}

// AppendSigningTextWithHash is AppendSigningText for a body with the SHA-256 hash bodyHash.
func AppendSigningTextWithHash[Target string | []byte](text []byte, clusterID Hash, method string, target Target, timestamp int64, bodyHash Hash) []byte {
	text = append(text, "cuvane-v1\n"...)
	text = append(hex.AppendEncode(text, clusterID[:]), '\n')
	text = append(append(text, method...), '\n')
	text = append(append(text, target...), '\n')
	text = append(strconv.AppendInt(text, timestamp, 10), '\n')
	return hex.AppendEncode(text, bodyHash[:])
}

package server

import "time"

// The limits on connections and requests.
const (
	maxHeaderSize = 8 << 10
	// transferTimeout bounds a TLS handshake, the reading of a request and the writing of a response.
	transferTimeout = 20 * time.Second
	idleTimeout     = 2 * time.Minute
)

// The limits on a call's duration.
const (
	// callTimeout leaves a margin for the promise of an answer within 2 s.
	callTimeout = 1800 * time.Millisecond
	// keyGenerationTimeout replaces callTimeout for wallet creation while a leader works on it.
	keyGenerationTimeout = 12 * time.Second
	// transferTimePerByte extends the timeouts of a large body, by at most transferTimeout. It allows for a relay and four followers at 10 Mbit/s.
	transferTimePerByte = 5 * time.Microsecond
	// maxTransferTime bounds the extension for a reply whose fragments keep arriving.
	maxTransferTime = 10 * time.Second
	// maxHold bounds one hold of a long poll, and so what a leader keeps for a node that has died.
	maxHold = 10 * time.Second
	// maxHoldJitter shortens holds at random, so that polls which a change of leader has aligned do not renew theirs together.
	maxHoldJitter = maxHold / 4
	// rereadInterval keeps a long poll from reading at each event of a busy business.
	rereadInterval = 25 * time.Millisecond
)

package passkey

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// A renewal gives a passkey's freeze a later timestamp without a prompt. The freeze's api.CallIDParameter is an Ed25519 key, so the
// assertion names that key, and all renewals take effect once. Only the key's holder can renew, so a rejection stays final.

// MaxRenewalAge bounds the difference between the timestamps of a renewal and its assertion.
const MaxRenewalAge = 24 * time.Hour

const renewalSuffixSize = 8 + 64

// renewableText captures the lines before the timestamp, the call ID, the timestamp, and the rest.
var renewableText = regexp.MustCompile(`^(cuvane-v1\n[0-9a-f]{64}\nPOST\n/v1/businesses/[^/?\n]+(?:/wallets/[^/?\n]+)?/freeze\?call_id=([0-9a-f]{64})\n)([0-9]{1,18})(\n[0-9a-f]{64})$`)

// IsRenewal reports whether proof has the form that api.EncodePasskeyRenewal returns. No encoded Assertion has it.
func IsRenewal(proof []byte) bool {
	_, err := ParseAssertion(proof[:max(0, len(proof)-renewalSuffixSize)])
	return err == nil
}

// VerifyCommand is Verify for a command's signing text, whose proof may also be a renewal.
func VerifyCommand(key api.Key, text, proof []byte) error {
	if !IsRenewal(proof) {
		return Verify(key, text, proof)
	}
	match := renewableText.FindSubmatch(text)
	var renewalKey api.Key
	if match == nil || renewalKey.UnmarshalText(match[2]) != nil {
		return errors.New("only a freeze whose call_id is a key in hexadecimal can have a renewal")
	}
	assertion, suffix := proof[:len(proof)-renewalSuffixSize], proof[len(proof)-renewalSuffixSize:]
	timestamp, _ := strconv.ParseUint(string(match[3]), 10, 64) // renewableText bounds its digits.
	assertedAt := binary.BigEndian.Uint64(suffix)
	//guard:reject I1 TestRenewalRules
	if timestamp-assertedAt > uint64(MaxRenewalAge.Milliseconds()) { // An earlier timestamp wraps around.
		return fmt.Errorf("the renewal has timestamp %d: expected within %v after its assertion's %d", timestamp, MaxRenewalAge, assertedAt)
	}
	//guard:reject I1 TestRenewalRules
	if !zip215.Verify(renewalKey, text, [64]byte(suffix[8:])) {
		return fmt.Errorf("key %s of call_id has not signed the renewal", renewalKey)
	}
	return Verify(key, fmt.Appendf(nil, "%s%d%s", match[1], assertedAt, match[4]), assertion)
}

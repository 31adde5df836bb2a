package disk

// A hashed key is a prefix byte from FirstHashedPrefix to LastHashedPrefix, followed by 16 bytes of a
// cryptographic hash. Each payment adds such keys, and nearly every Get of one is a miss, so a State
// may keep them in an index of their own. In return they have these restrictions:
//
//   - Every key that starts with one of those prefixes has HashedKeySize bytes.
//   - Its value has at most MaxHashedValueSize bytes and never changes, and the key is never deleted.
//   - A Scan of a range that can hold any hashed key may read those above the range too, and a descending one all of them.
const (
	FirstHashedPrefix  = 'r'
	LastHashedPrefix   = 's'
	HashedKeySize      = 1 + 16
	MaxHashedValueSize = 6
)

// MinIndexPartSize is the size that Snapshot.ReadIndexPart may need for one key.
const MinIndexPartSize = 4 << 10

// IsHashedKey reports whether key starts with the prefix of a hashed key.
func IsHashedKey(key []byte) bool {
	return len(key) > 0 && key[0] >= FirstHashedPrefix && key[0] <= LastHashedPrefix
}

// A sequence key is SequencePrefix, the four bytes that name a sequence, and a big-endian number of eight
// bytes. A State may store keys with consecutive numbers together. Every key with that prefix has
// SequenceKeySize bytes, is set only once, and is deleted only by Batch.DeleteRange.
const (
	SequencePrefix  = 'e'
	SequenceKeySize = 1 + 4 + 8
)

// IsSequenceKey reports whether key starts with SequencePrefix.
func IsSequenceKey(key []byte) bool { return len(key) > 0 && key[0] == SequencePrefix }

// IsValidRecord reports whether a State can store value under key.
func IsValidRecord(key, value []byte) bool {
	if IsSequenceKey(key) {
		return len(key) == SequenceKeySize
	}
	return !IsHashedKey(key) || len(key) == HashedKeySize && len(value) <= MaxHashedValueSize
}

package ledger

// GetHashBlockSerial returns the serial number in the key of the block with the hash of the entry at index.
func GetHashBlockSerial(index uint64) uint64 { return index / hashesPerBlock }

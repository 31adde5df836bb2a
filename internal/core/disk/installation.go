package disk

// Installation builds a replica's disk from a checkpoint. Nothing is visible before Commit.
type Installation interface {
	// Set adds a key to the state. Keys must ascend. It copies its arguments.
	Set(key, value []byte) error
	// AddIndexPart adds the hashed keys of a result of Snapshot.ReadIndexPart. They must exceed all earlier hashed keys.
	AddIndexPart(part []byte) error
	// AppendEntry adds the next entry to the log. It copies entry.Data.
	AppendEntry(entry Entry) error
	// PrepareLog does a bounded part of Commit's work on the entries, after the last of them. It takes the same base.
	PrepareLog(baseIndex, baseTerm uint64) (hasMore bool, err error)
	// Commit durably replaces the replica's state with the keys, and its log with the entries, which
	// must follow base.BaseIndex. The log takes the fields of base other than LastIndex.
	Commit(base LogState) error
	// Abort discards the keys and entries. After Commit it does nothing.
	Abort()
}

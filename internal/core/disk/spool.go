package disk

// A Spool keeps the records of a download through a restart. They can be fetched again, so it reports no error: it may
// lose any record together with all later ones. It is not safe for concurrent use.
type Spool interface {
	// ReadRecord returns the next record, or nil if there is none.
	ReadRecord() []byte
	// AppendRecord stores a record, which is not empty, after those that were read or appended.
	AppendRecord(record []byte)
	// Clear removes all records.
	Clear()
	// Retain durably moves all records to the shard's RetainedSpool, and removes its earlier ones.
	Retain()
}

// A RetainedSpool holds the records of a finished download. It may lose any, as it does if the disk lacks space. It is safe for
// concurrent use.
type RetainedSpool interface {
	// ReadRecordAt returns nil if the record at index is absent or damaged.
	ReadRecordAt(index int) []byte
	Remove()
}

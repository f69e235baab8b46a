package api

const (
	// MaxBulkWrites bounds the writes of a BulkWriteRequest, and MaxBulkBytes their size.
	MaxBulkWrites, MaxBulkBytes = 192, 128 << 10
	// A larger write gains nothing from company, and its node spaces it out by rules of its own.
	maxBulkWriteBytes = 8 << 10
)

// SuitsBulk reports whether a write may be part of a BulkWriteRequest, once it has a request id.
func (w *WriteRequest) SuitsBulk() bool {
	return w != nil && !w.Retry && !w.Stamped && !w.MayReturnRecord() && w.SizeVT()-len(w.RequestId) <= maxBulkWriteBytes
}

// MayReturnRecord reports whether the answer to a write may have a record.
func (w *WriteRequest) MayReturnRecord() bool {
	return w.GetReturnRecord() || w.GetReturnOld() || w.GetReturnOnFailure()
}

// Check refuses a request that is too large, or has a write that does not suit it.
func (b *BulkWriteRequest) Check() *Error {
	size := 0
	for i, w := range b.GetWrites() {
		if size += w.SizeVT(); !w.SuitsBulk() || len(w.RequestId) == 0 {
			return Errorf(Error_INVALID, "write %d of the bulk write must have a request id and at most %d bytes, "+
				"be no retry of its own, and return no record", i, maxBulkWriteBytes)
		}
	}
	if n := len(b.GetWrites()); n == 0 || n > MaxBulkWrites || size > MaxBulkBytes {
		return Errorf(Error_INVALID, "a bulk write has 1 to %d writes, of at most %d bytes", MaxBulkWrites, MaxBulkBytes)
	}
	return nil
}

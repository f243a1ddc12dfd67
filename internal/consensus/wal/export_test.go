package wal

// Bytes returns the size of the records that are still needed, and of all records.
func (w *WAL) Bytes() (live, all int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.liveBytes, w.streamBytes()
}

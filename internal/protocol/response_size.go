package protocol

// ResponseSize estimates the memory that a response takes from its construction until the client has read it.
type ResponseSize struct {
	Bytes int
	// IsBulk marks a response that no workstation needs to earn its credit. Those of one hospital share a budget.
	IsBulk bool
	// ScanBytes is the memory of the log entries that only the construction reads. It has a budget of its own, which
	// is free again before the client reads.
	ScanBytes int
}

// MemoryReserver is called on the event loop before a response is built. It calls build on the loop once the client's
// budget has room for size, and never if the connection ends first.
type MemoryReserver func(size ResponseSize, build func())

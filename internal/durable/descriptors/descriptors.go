// Package descriptors divides a validator's limit on open files, so that no number of connections or uploads makes a
// write of the store fail.
package descriptors

// Shares holds the most descriptors for each use. Together they leave about an eighth of Limit to blobs, key files, the
// scrub and the runtime.
type Shares struct {
	// Limit is RLIMIT_NOFILE.
	Limit int
	// Clients and Peers are for authenticated connections, and Handshakes for the others.
	Clients, Peers, Handshakes int
	// SpoolFiles is for updates, and MessageFiles for the messages of members.
	SpoolFiles, MessageFiles int
	// RecordFiles is for the tables and logs of the database.
	RecordFiles int
	// HTTPConnections applies to each of the dashboard, the probes and the profiler.
	HTTPConnections int
}

// GetShares returns the shares of this process.
func GetShares() Shares {
	limit := getLimit()
	return Shares{
		Limit: limit, Clients: limit / 4, Peers: limit / 4, Handshakes: limit / 8, SpoolFiles: limit / 8,
		MessageFiles: limit / 16, RecordFiles: limit / 32, HTTPConnections: limit / 64,
	}
}

// maxLimit is the default of Linux for the largest limit, and stands in for an infinite one.
const maxLimit = 1 << 20

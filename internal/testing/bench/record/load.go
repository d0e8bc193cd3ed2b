package record

// LoadSample holds a machine's counters at one instant. Each one only grows.
type LoadSample struct {
	// At is in Unix seconds.
	At float64 `json:"at"`
	// BusySeconds, StealSeconds and RunnerSeconds are sums over the cores: the time in which they ran anything,
	// waited for the hypervisor, and ran the process that simulates the workstations.
	BusySeconds   float64 `json:"busy_s"`
	StealSeconds  float64 `json:"steal_s"`
	RunnerSeconds float64 `json:"runner_s"`
	// DiskSeconds is the time in which the busiest disk had a request.
	DiskSeconds float64 `json:"disk_s"`
	// SentBytes and ReceivedBytes are of the busiest network interface other than the loopback.
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
	// Links has the emulated links of the machine's hospitals.
	Links map[int]LinkTimes `json:"links,omitempty"`
}

// LinkTimes holds the seconds in which a link has carried data.
type LinkTimes struct {
	Sending   float64 `json:"sending_s"`
	Receiving float64 `json:"receiving_s"`
}

package protocol

import "fmt"

// Subjects of a TransferProgress.
const (
	TransferModel          = "model download"
	TransferOptimizerState = "optimizer state download"
	TransferAggregate      = "aggregate download"
	TransferBatch          = "batch upload"
)

// TransferProgress describes a long transfer over the process's wide-area link.
type TransferProgress struct {
	Subject   string `json:"subject"`
	DoneBytes int    `json:"done_bytes"`
	// TotalBytes is an estimate for an aggregate, whose packed size is known only at the end.
	TotalBytes int `json:"total_bytes"`
}

func (progress TransferProgress) String() string {
	return fmt.Sprintf("%.1f of %.1f MB", float64(progress.DoneBytes)/1e6, float64(progress.TotalBytes)/1e6)
}

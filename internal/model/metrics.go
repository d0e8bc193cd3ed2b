package model

// MaxMetricCount limits the metrics of a round.
const MaxMetricCount = 16

// Metric is a named measure of the global model's quality. Worst exceeds Best for a loss.
type Metric struct {
	Name        string
	Worst, Best float64
}

package model

import (
	"tavora.example/fedledger/internal/differential"
)

// Encoding holds the parameters that all members of a roster use to convert between floats and integers.
type Encoding struct {
	// NormLimit is the fixed limit of all tensors but normalization statistics, or 0 if NormLevels sets the limits.
	NormLimit float64
	// StatisticsLimit is the root mean square of the statistics' relative differences that uses half of NormLimit.
	StatisticsLimit float64
	// NormLevels is the ledger's summary of the hospitals' reports.
	NormLevels NormLevels
	// MemberCount is the size of the roster.
	MemberCount int
	// ScaleLimit, if not 0, limits the norm of the sum of the roster's largest encoded updates.
	ScaleLimit uint64
	// IsPacked selects two coordinates in each field element, for the large tensors. See Packing.
	IsPacked bool
	// Metrics have their coordinates after those of the model and its low digits.
	Metrics []Metric
	// MetricSecret selects the factors on the weights of one workstation's reports. It is the same in all rounds.
	MetricSecret [32]byte `cbor:"-"`
	// LegacyMetricNoise is nil, except in the replay of an earlier protocol.
	LegacyMetricNoise *LegacyMetricNoise
	// Round is the ledger's. AppliedRound counts the study's applied rounds with this one, and selects how the next
	// model is rounded to a dtype of 16 bits. Round does that if AppliedRound is 0.
	Round        uint64
	AppliedRound uint64 `cbor:",omitempty"`
	// Formats is the ledger's summary of the formats that the hospitals have reported with their levels.
	Formats TensorFormats `cbor:",omitempty"`
	// HasErrorTallies is set from protocol 6 on, except under differential privacy.
	HasErrorTallies bool `cbor:",omitempty"`
	// PrivacyUnit is set under differential privacy. NormLimit is then clip_norm, for all tensors alike.
	PrivacyUnit differential.Unit `cbor:",omitempty"`
	// ClipScale is clip_norm in the integers of an update, with differential.ScaleBits fraction bits.
	ClipScale uint64 `cbor:",omitempty"`
}

// HasNoise reports differential privacy.
func (encoding Encoding) HasNoise() bool { return encoding.PrivacyUnit != "" }

package membership

import (
	"cmp"
	"errors"

	"tavora.example/fedledger/internal/model"
)

const (
	maxNoiseRatio          = 16
	defaultStatisticsLimit = 0.25
	minStatisticsLimit     = 1e-3
	maxStatisticsLimit     = 1e6
	// defaultWeightCapRatio is the smallest whole factor that leaves the weights of the examples unchanged.
	defaultWeightCapRatio = 4
)

// GetEncoding returns the encoding of a roster of memberCount workstations, at the ledger's adaptive levels.
func (settings *Settings) GetEncoding(levels model.NormLevels, memberCount int) model.Encoding {
	if settings.IsDifferential() {
		return model.Encoding{NormLimit: settings.ClipNorm, MemberCount: memberCount, PrivacyUnit: settings.PrivacyUnit}
	}
	return model.Encoding{
		NormLimit:       settings.NormLimit,
		NormLevels:      levels,
		StatisticsLimit: settings.getStatisticsLimit(),
		MemberCount:     memberCount,
		IsPacked:        settings.IsPacked(),
		Metrics:         settings.ListMetrics(),
	}
}

// GetRoundEncoding adds to GetEncoding what follows the metrics in an update: the tallies of its error, and the digits
// that formats requests.
func (settings *Settings) GetRoundEncoding(
	levels model.NormLevels, formats model.TensorFormats, memberCount int,
) model.Encoding {
	encoding := settings.GetEncoding(levels, memberCount)
	encoding.HasErrorTallies = !settings.IsDifferential()
	if settings.HasAdaptiveLimits() {
		encoding.Formats = formats
	}
	return encoding
}

// HasAdaptiveLimits reports whether the norm limits follow the hospitals' reports.
func (settings *Settings) HasAdaptiveLimits() bool {
	return settings.NormLimit == 0 && !settings.IsDifferential()
}

// GetWeightCapRatio returns WeightCapRatio or its default.
func (settings *Settings) GetWeightCapRatio() int {
	return cmp.Or(settings.WeightCapRatio, defaultWeightCapRatio)
}

func (settings *Settings) getStatisticsLimit() float64 {
	return cmp.Or(settings.StatisticsLimit, defaultStatisticsLimit)
}

// ValidateEncoding is the part of Validate that GetEncoding needs, apart from the metrics.
func (settings *Settings) ValidateEncoding() error {
	return errors.Join(
		checkRange("norm_limit", cmp.Or(settings.NormLimit, 1), model.MinNormLimit, model.MaxNormLimit),
		checkRange("statistics_limit", settings.getStatisticsLimit(), minStatisticsLimit, maxStatisticsLimit),
		checkRange("noise_ratio", settings.GetLegacyNoiseRatio(), 0, maxNoiseRatio),
		settings.validateUpdateBits(),
		checkRange("weight_cap_ratio", settings.GetWeightCapRatio(), defaultWeightCapRatio, MaxSampleCount),
	)
}

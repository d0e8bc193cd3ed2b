package membership

import (
	"cmp"
	"errors"

	"tavora.example/fedledger/internal/model"
)

const (
	defaultNoiseRatio      = 0.5
	maxNoiseRatio          = 16
	defaultStatisticsLimit = 0.25
	minStatisticsLimit     = 1e-3
	maxStatisticsLimit     = 1e6
)

// GetNormLimit returns the fixed limit on the norm of an update, or else that of the ledger's adaptive level.
func (settings *Settings) GetNormLimit(level model.NormLevel) float64 {
	return cmp.Or(settings.NormLimit, level.GetLimit())
}

// GetEncoding returns the encoding of a roster of memberCount workstations, at the ledger's adaptive level.
func (settings *Settings) GetEncoding(level model.NormLevel, memberCount int) model.Encoding {
	return model.Encoding{
		NormLimit:       settings.GetNormLimit(level),
		StatisticsLimit: settings.getStatisticsLimit(),
		NoiseRatio:      settings.getNoiseRatio(),
		MemberCount:     memberCount,
		Metrics:         settings.ListMetrics(),
	}
}

func (settings *Settings) getStatisticsLimit() float64 {
	return cmp.Or(settings.StatisticsLimit, defaultStatisticsLimit)
}

func (settings *Settings) getNoiseRatio() float64 {
	if settings.NoiseRatio == nil {
		return defaultNoiseRatio
	}
	return *settings.NoiseRatio
}

func (settings *Settings) validateEncoding() error {
	return errors.Join(
		checkRange("norm_limit", settings.GetNormLimit(0), model.MinNormLimit, model.MaxNormLimit),
		checkRange("statistics_limit", settings.getStatisticsLimit(), minStatisticsLimit, maxStatisticsLimit),
		checkRange("noise_ratio", settings.getNoiseRatio(), 0, maxNoiseRatio),
	)
}

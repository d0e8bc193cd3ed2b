package membership

import "cmp"

const (
	defaultInvestigationInterval = 16
	// MaxInvestigationInterval makes samples so rare that they are as good as off.
	MaxInvestigationInterval = 1_000_000_000
)

// GetInvestigationInterval returns the mean number of rounds for each sampled investigation.
func (settings *Settings) GetInvestigationInterval() int {
	return cmp.Or(settings.InvestigationInterval, defaultInvestigationInterval)
}

// GetMaskLayerCount returns the number of mask layers.
func (settings *Settings) GetMaskLayerCount() int { return cmp.Or(settings.MaskLayerCount, 1) }

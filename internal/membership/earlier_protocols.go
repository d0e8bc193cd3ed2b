package membership

import (
	"cmp"
	"time"
)

const (
	defaultNoiseRatio = 0.5
	// legacyRemoteBatchLimit was the default before protocol 5, when remote batches had no slot quota.
	legacyRemoteBatchLimit = 4
	// legacySubmitTimeout was the default before protocol 5. With it, the longest round exceeds the default period.
	legacySubmitTimeout = Duration(3*time.Minute + 56*time.Second)
)

// UpgradeRemoteBatchLimit replaces the earlier default with the current one, once, at the upgrade to protocol 5.
func (settings *Settings) UpgradeRemoteBatchLimit() {
	if settings.RemoteBatchLimit == legacyRemoteBatchLimit {
		settings.RemoteBatchLimit = defaultRemoteBatchLimit
	}
}

// UpgradeSubmitTimeout replaces the earlier default with that of protocol 6, once, at that upgrade. Under the
// default period, that shortens only the uploads of a round whose roster is late.
func (settings *Settings) UpgradeSubmitTimeout() {
	// The result is part of logs, so it must not follow later defaults.
	if settings.SubmitTimeout == legacySubmitTimeout && settings.RoundPeriod == Duration(10*time.Minute) {
		settings.SubmitTimeout = Duration(3 * time.Minute)
	}
}

// isBeforePrivacyPolicies reports that settings are those of protocols 1 to 4.
func (settings *Settings) isBeforePrivacyPolicies() bool { return settings.Privacy == "" }

// GetLegacyNoiseRatio returns the noise_ratio of protocols 1 to 4.
func (settings *Settings) GetLegacyNoiseRatio() float64 {
	if !settings.isBeforePrivacyPolicies() {
		return 0
	}
	return *cmp.Or(settings.NoiseRatio, new(defaultNoiseRatio))
}

// UpgradePrivacy replaces noise_ratio by a policy. previous holds the settings of the last round before the upgrade,
// which differ if a vote against the noise was applied at the end of that round.
func (membership *Membership) UpgradePrivacy(previous *Settings) {
	membership.Settings.Privacy = membership.Settings.GetPrivacy()
	membership.Settings.NoiseRatio = nil
	membership.CarryAcceptances(previous.GetPolicy())
}

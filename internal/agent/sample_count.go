package agent

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/membership"
)

// getSampleCount returns the latest known number of training samples, or 0.
func (agent *agent) getSampleCount() uint32 {
	return cmp.Or(agent.reportedSampleCount, agent.SampleCount)
}

// wouldFreezeWrongWeight reports that a release would fix a cohort's weights with an outdated count. A cohort's round
// aborts without any one update, so withholding it costs one round.
func (work *participation) wouldFreezeWrongWeight() bool {
	return work.round.GetPrivacy() == string(membership.PrivacyCohort) && !work.hasFrozenWeights &&
		work.checkedInCount != min(work.getSampleCount(), work.round.GetMaxSampleCount())
}

// recordCountDifference states in the record why the check-in's sample count differs from the latest one, if it does.
func (work *participation) recordCountDifference() {
	latestCount := work.getSampleCount()
	switch {
	case latestCount == work.checkedInCount:
	case work.checkedInCount == min(latestCount, work.round.GetMaxSampleCount()):
		work.record.Reason = fmt.Sprintf("only %d of %d samples count, which is the enrolled max_sample_count; the "+
			"hospital can raise it within its quota with 'fedledger hospital enroll'", work.checkedInCount, latestCount)
		work.logger.Warn("the sample count exceeds the enrolled maximum", "round", work.record.Round,
			"sample_count", latestCount, "max_sample_count", work.checkedInCount)
	default:
		work.record.Reason = fmt.Sprintf("weighted by the %d samples of the check-in; the reported %d apply from the "+
			"next round", work.checkedInCount, latestCount)
		if work.round.GetPrivacy() == string(membership.PrivacyCohort) {
			work.record.Reason = fmt.Sprintf("credited with the %d samples of the check-in; the reported %d earn "+
				"credit from the next round, but the cohort's weights stay", work.checkedInCount, latestCount)
		}
		work.logger.Warn("the sample count changed", "round", work.record.Round, "checked_in", work.checkedInCount,
			"reported", latestCount)
	}
}

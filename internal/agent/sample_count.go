package agent

import (
	"cmp"
	"fmt"
)

// getSampleCount returns the latest known number of training samples, or 0.
func (agent *agent) getSampleCount() uint32 {
	return cmp.Or(agent.reportedSampleCount, agent.SampleCount)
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
		work.logger.Warn("the sample count changed", "round", work.record.Round, "checked_in", work.checkedInCount,
			"reported", latestCount)
	}
}

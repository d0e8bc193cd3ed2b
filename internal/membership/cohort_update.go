package membership

import (
	"fmt"

	"tavora.example/fedledger/internal/model"
)

// CheckClipping refuses a clipped update under PrivacyCohort. Its factor would be a weight that changes
// between rounds, and other hospitals could move it with the model that they help to train.
func (settings *Settings) CheckClipping(clipping model.Clipping) error {
	if settings.Privacy != PrivacyCohort || min(clipping.Factor, clipping.StatisticsFactor) == 1 {
		return nil
	}
	return fmt.Errorf("privacy=cohort allows no clipping, but the update exceeds the limits: its norm is %.3g with "+
		"norm_limit=%g, and its statistics need the factor %.3g; train less, or propose a larger norm_limit or "+
		"statistics_limit", clipping.Norm, settings.NormLimit, clipping.StatisticsFactor)
}

// CheckMetricReports refuses an update without each metric under PrivacyCohort. The difference of two
// aggregates, of which only one has the workstation's report, would be its score.
func (settings *Settings) CheckMetricReports(trained []byte) error {
	if settings.Privacy != PrivacyCohort {
		return nil
	}
	names, err := model.ListUnreportedMetrics(trained, settings.ListMetrics())
	if len(names) > 0 {
		return fmt.Errorf("privacy=cohort needs each metric from each workstation, but %q is absent or NaN; report "+
			"a number, or propose metrics that every site can compute", names)
	}
	return err
}

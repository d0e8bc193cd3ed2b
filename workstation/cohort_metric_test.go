package workstation

import (
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

func TestCohortAdmitsOnlyAnUpdateWithEachMetric(t *testing.T) {
	const accuracy, auroc = model.MetricKeyPrefix + "accuracy", model.MetricKeyPrefix + "auroc"
	for name, test := range map[string]struct {
		privacy   membership.Privacy
		metadata  map[string]string
		isRefused bool
	}{
		"complete": {membership.PrivacyCohort, map[string]string{accuracy: "0.9", auroc: "0.8"}, false},
		"omitted":  {membership.PrivacyCohort, map[string]string{accuracy: "0.9"}, true},
		"NaN":      {membership.PrivacyCohort, map[string]string{accuracy: "0.9", auroc: "nan"}, true},
		"exact":    {membership.PrivacyExact, map[string]string{accuracy: "0.9"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			requireValue(0, round.CheckIn(t.Context(), testSampleCount))
			round.opening.Settings.Metrics = "accuracy:0:1,auroc:0.5:1"
			cluster.SealRoster()
			requireValue(round.WaitForRoster(t.Context()))
			requireValue(round.GetModel(t.Context()))
			round.opening.Settings.Privacy = test.privacy
			file := requireValue(safetensors.Parse(trainModel(cluster.Model, 1)))
			file.Metadata = test.metadata
			_, err := round.Mask(requireValue(safetensors.Encode(file)))
			isRefused := GetOutcome(err) == OutcomeRefused && strings.Contains(err.Error(), `["auroc"] is absent`)
			if isRefused != test.isRefused || (err != nil) != test.isRefused {
				t.Errorf("%s: Mask has error %v, expected isRefused=%t", name, err, test.isRefused)
			}
		})
	}
}

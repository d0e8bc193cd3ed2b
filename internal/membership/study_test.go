package membership

import (
	"maps"
	"strings"
	"testing"
)

func TestInvalidStudySettingsAreRefused(t *testing.T) {
	for assignment, expected := range map[string]string{
		"metrics=accuracy":                        "expected NAME:WORST:BEST",
		"metrics=accuracy:0:nan":                  "expected NAME:WORST:BEST",
		"metrics=accuracy:1:1":                    "two different values",
		"metrics=accuracy:-1e308:1e308":           "two different values",
		"metrics=<b>:0:1":                         "metric name is",
		"metrics=loss:1:0,loss:2:0":               "twice",
		"metrics=" + strings.Repeat("a:0:1,", 16): "the number of metrics is 17",
		"server_optimizer=sgd":                    "expected fedavg, fedavgm or fedadam",
		"server_learning_rate=-1":                 "server_learning_rate is -1",
		"server_momentum=1":                       "server_momentum is 1",
		"server_beta2=1":                          "server_beta2 is 1",
		"server_tau=0":                            "server_tau is 0",
	} {
		settings := GetDefaultSettings(PrivacyExact)
		name, value, _ := strings.Cut(assignment, "=")
		err := settings.Update(map[string]string{name: value})
		if err == nil {
			err = settings.Validate(MinValidators)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", assignment, err, expected)
		}
	}
}

func TestLearningRateDoesNotCarryOverToAnotherAlgorithm(t *testing.T) {
	settings := Settings{ServerOptimizer: "fedavgm", ServerLearningRate: 0.5}
	for algorithm, expected := range map[string]float64{"fedavgm": 0.5, "fedadam": defaultAdamLearningRate} {
		changed := settings
		err := changed.Update(map[string]string{"server_optimizer": algorithm})
		if actual := changed.GetOptimizer().LearningRate; err != nil || actual != expected {
			t.Errorf("%s has the learning rate %g and error %v, expected %g", algorithm, actual, err, expected)
		}
	}
}

func TestConfigurationIsMergedAndValidated(t *testing.T) {
	original := Configuration{"epochs": "1", "rate": "0.1"}
	merged, err := original.MergeChanges(map[string]string{"epochs": "", "note": "größer"})
	if err != nil || merged.Validate() != nil || len(original) != 2 ||
		!maps.Equal(merged, Configuration{"rate": "0.1", "note": "größer"}) {
		t.Errorf("merged=%v, original=%v, err=%v; expected a changed copy", merged, original, err)
	}
	if _, err := original.MergeChanges(map[string]string{"absent": ""}); err == nil {
		t.Error("the removal of an absent key has no error")
	}
	for _, invalid := range []Configuration{
		{"a b": "1"}, {"": "1"}, {"a": ""}, {"a": "1\r\nHeader: 2"}, {"a": "\xff"}, {"a": "\x00"},
		{"a": strings.Repeat("x", MaxConfigurationBytes)},
	} {
		if invalid.Validate() == nil {
			t.Errorf("configuration %.40q is valid, expected an error", invalid)
		}
	}
}

package demo

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
)

func TestSlowMachineScalesTimeoutsOfEveryValidator(t *testing.T) {
	for submitTimeout, expected := range map[time.Duration]host.TimeoutFactor{
		minSubmitTimeout: 1, 11 * time.Second: 1, time.Minute: 10, time.Hour: 20,
	} {
		task := task{submitTimeout: submitTimeout, timeoutFactor: computeTimeoutFactor(submitTimeout)}
		consortium := describeConsortium(Options{ValidatorCount: 4, WorkstationCount: 4}, task, make([]string, 4))
		if expectedGrace := membership.GetDefaultSettings(membership.PrivacyExact).
			GracePeriod * membership.Duration(expected); consortium.Settings.GracePeriod != expectedGrace {
			t.Errorf("submitTimeout=%v: the grace period is %v, expected %v",
				submitTimeout, consortium.Settings.GracePeriod, expectedGrace)
		}
		for index, hospital := range consortium.Hospitals {
			configuration := config.GetDefault()
			hospital.Configure(&configuration)
			if err := configuration.Validate(); err != nil || configuration.TimeoutFactor != expected {
				t.Errorf("submitTimeout=%v: validator %d has timeout_factor %d (error %v), expected %d",
					submitTimeout, index, configuration.TimeoutFactor, err, expected)
			}
		}
	}
}

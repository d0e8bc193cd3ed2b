package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

const (
	maxRoundCount         = 1_000_000
	maxSeconds    Seconds = 7 * 24 * 3600
)

// Validate returns an error for each key whose value is out of range.
func (scenario *Scenario) Validate() error {
	hospitalCount := len(scenario.Hospitals)
	err := cmp.Or(
		checkRange("the length of hospitals", hospitalCount, membership.MinValidators, membership.MaxTotalHospitals),
		checkRange("validator_count", scenario.CountValidators(), membership.MinValidators,
			min(hospitalCount, membership.MaxValidators)))
	if err == nil {
		err = scenario.validateStudies()
	}
	if err != nil {
		return err
	}
	settings, settingsError := scenario.GetSettings()
	workstationCount := 0
	for _, count := range scenario.Hospitals {
		workstationCount += count
	}
	problems := []error{
		settingsError,
		scenario.validatePacking(&settings, workstationCount),
		scenario.validateLinks(),
		checkEach("hospitals", scenario.Hospitals, 0, membership.MaxWorkstations),
		checkRange("the sum of hospitals", workstationCount, 1, membership.MaxWorkstations),
		checkRange("parameters", scenario.ParameterCount, 1, model.MaxParameterCount),
		checkRange("rounds", scenario.countRounds(), 1, maxRoundCount),
		checkChoice("arrival.distribution", scenario.Arrival.Distribution, ArrivalBurst, ArrivalUniform,
			ArrivalLognormal),
		checkChoice("firewall", scenario.Firewall, "", FirewallDrop, FirewallRefuse),
		checkRange("arrival.spread_s", scenario.Arrival.Spread, 0, maxSeconds),
		checkRange("expect.max_validator_mib", scenario.Expect.MaxValidatorMiB, 0, 1<<30),
		checkRange("expect.max_slowdown", scenario.Expect.MaxSlowdown, 0, 1e6),
		checkChoice("the length of expect.outcomes", len(scenario.Expect.Outcomes), scenario.RoundCount),
	}
	for index, outcome := range scenario.Expect.Outcomes {
		problems = append(problems, checkChoice(fmt.Sprintf("expect.outcomes[%d]", index), outcome,
			auditlog.OutcomePublished, auditlog.OutcomeAborted, OutcomeAny))
	}
	for index, fault := range scenario.WorkstationFaults {
		prefix := fmt.Sprintf("workstation_faults[%d].", index)
		problems = append(problems,
			checkChoice(prefix+"kind", fault.Kind, append(slices.Clone(workstationFaultKinds), GarbageUpdate)...),
			checkRange(prefix+"fraction", fault.Fraction, 0, 1),
			checkEach(prefix+"hospitals", fault.Hospitals, 0, len(scenario.Hospitals)-1),
			checkEach(prefix+"rounds", fault.Rounds, 1, scenario.RoundCount))
	}
	for index, fault := range scenario.ValidatorFaults {
		problems = append(problems, scenario.validateFault(fmt.Sprintf("validator_faults[%d].", index), fault))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return nil
}

func (scenario *Scenario) validateFault(prefix string, fault ValidatorFault) error {
	problems := []error{
		checkChoice(prefix+"kind", fault.Kind, slices.Concat(validatorFaultKinds, undrawnFaultKinds)...),
		checkEach(prefix+"validators", fault.Validators.Indexes, 0, len(scenario.Hospitals)-1),
		checkRange(prefix+"round", fault.Round, 1, scenario.countRounds()),
		checkChoice(prefix+"phase", fault.Phase, protocol.PhaseCheckIn.String(), protocol.PhaseSubmit.String(),
			protocol.PhaseRecovery.String()),
		checkRange(prefix+"delay_s", fault.Delay, 0, maxSeconds),
		scenario.validateStandbys(prefix, fault),
	}
	if !fault.Validators.IsLeader && len(fault.Validators.Indexes)+len(fault.Standbys) == 0 {
		problems = append(problems, fmt.Errorf("%svalidators is empty, expected a list of indexes or %s",
			prefix, leaderJSON))
	}
	if fault.Duration != nil {
		problems = append(problems, checkRange(prefix+"duration_s", *fault.Duration, 0, maxSeconds))
	}
	return errors.Join(problems...)
}

func checkRange[T cmp.Ordered](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
}

func checkEach(name string, values []int, low, high int) error {
	for index, value := range values {
		if err := checkRange(fmt.Sprintf("%s[%d]", name, index), value, low, high); err != nil {
			return err
		}
	}
	return nil
}

func checkChoice[T comparable](name string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %#v, expected one of %v", name, value, choices)
}

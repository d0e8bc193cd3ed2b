package scenario

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Hospitals holds the workstation count of each hospital.
	Hospitals         []int              `json:"hospitals"`
	ParameterCount    int                `json:"parameters"`
	RoundCount        int                `json:"rounds"`
	CheckInTimeout    Seconds            `json:"check_in_timeout_s"`
	SubmitTimeout     Seconds            `json:"submit_timeout_s"`
	Arrival           Arrival            `json:"arrival"`
	WorkstationFaults []WorkstationFault `json:"workstation_faults"`
	ValidatorFaults   []ValidatorFault   `json:"validator_faults"`
	Expect            Expectation        `json:"expect"`
	HasStandbys       bool               `json:"standby_gateways,omitempty"`
	// ValidatorCount, unless 0, is the number of hospitals that have a validator. The others are members.
	ValidatorCount int `json:"validator_count,omitempty"`
	// Firewall, if not empty, lets each workstation reach only the gateways of its own hospital.
	Firewall string `json:"firewall,omitempty"`
	// Links limits the wide-area links of hospitals.
	Links []Link `json:"links,omitempty"`
	// Studies, unless it is empty, replaces RoundCount.
	Studies []*Study `json:"studies,omitempty"`
	// Settings overrides keys of membership.Settings.
	Settings json.RawMessage `json:"settings,omitempty"`
}

// Seconds is a duration in a scenario file.
type Seconds float64

// GetDuration converts seconds.
func (seconds Seconds) GetDuration() time.Duration {
	return time.Duration(float64(seconds) * float64(time.Second))
}

// Values of Scenario.Firewall, which state what becomes of a connection to another hospital.
const (
	FirewallDrop   = "drop"
	FirewallRefuse = "refuse"
)

// Values of Arrival.Distribution.
const (
	ArrivalBurst     = "burst"
	ArrivalUniform   = "uniform"
	ArrivalLognormal = "lognormal"
)

// Arrival states when updates are ready, counted from the roster's finalization.
type Arrival struct {
	Distribution string  `json:"distribution"`
	Spread       Seconds `json:"spread_s"`
}

// OutcomeAny is the expectation that accepts both outcomes of a round.
const OutcomeAny = "any"

// Expectation is what a run must achieve beyond safety.
type Expectation struct {
	Outcomes []string `json:"outcomes"`
	// MaxUncredited bounds the correct workstations behind faulty validators that get no receipt.
	MaxUncredited *int `json:"max_uncredited,omitempty"`
	// MaxValidatorMiB, unless 0, bounds the peak resident memory of each validator that is not Byzantine.
	MaxValidatorMiB int64 `json:"max_validator_mib,omitempty"`
	// MaxSlowdown, unless 0, bounds the mean round_s of the rounds with a faulty validator over that of the others.
	MaxSlowdown float64 `json:"max_slowdown,omitempty"`
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes and validates a scenario.
func Parse(data []byte) (*Scenario, error) {
	scenario := &Scenario{Arrival: Arrival{Distribution: ArrivalBurst}}
	if err := decodeStrictly(data, scenario); err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

func decodeStrictly(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return errors.New("data follows the JSON object")
	}
	return nil
}

// Format returns the scenario file.
func (scenario *Scenario) Format() ([]byte, error) {
	data, err := json.MarshalIndent(scenario, "", "  ")
	return append(data, '\n'), err
}

// GetSettings returns the product's defaults with back-to-back rounds, the two deadlines and the overrides.
func (scenario *Scenario) GetSettings() (membership.Settings, error) {
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	settings.RoundPeriod = 0
	settings.CheckInTimeout = membership.Duration(scenario.CheckInTimeout.GetDuration())
	settings.SubmitTimeout = membership.Duration(scenario.SubmitTimeout.GetDuration())
	if len(scenario.Settings) > 0 {
		if err := decodeStrictly(scenario.Settings, &settings); err != nil {
			return settings, fmt.Errorf("settings: %w", err)
		}
	}
	return settings, settings.Validate(scenario.CountValidators())
}

// Workstation identifies a simulated workstation and its hospital by index.
type Workstation struct{ Index, Hospital int }

// ListWorkstations returns all workstations in index order.
func (scenario *Scenario) ListWorkstations() []Workstation {
	var workstations []Workstation
	for hospital, workstationCount := range scenario.Hospitals {
		for range workstationCount {
			workstations = append(workstations, Workstation{len(workstations), hospital})
		}
	}
	return workstations
}

// ListHospitals returns the indexes of all hospitals.
func (scenario *Scenario) ListHospitals() []int {
	indexes := make([]int, len(scenario.Hospitals))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// CountValidators returns n.
func (scenario *Scenario) CountValidators() int {
	return cmp.Or(scenario.ValidatorCount, len(scenario.Hospitals))
}

// ListValidators returns the indexes of the hospitals that have a validator.
func (scenario *Scenario) ListValidators() []int {
	return scenario.ListHospitals()[:scenario.CountValidators()]
}

// IsLightGateway reports whether the process at index is a member's gateway or a standby.
func (scenario *Scenario) IsLightGateway(index int) bool { return index >= scenario.CountValidators() }

// MayHaveFault reports whether a fault whose kind satisfies isMatch can target validator.
func (scenario *Scenario) MayHaveFault(validator int, isMatch func(ValidatorFaultKind) bool) bool {
	return slices.ContainsFunc(scenario.ValidatorFaults, func(fault ValidatorFault) bool {
		if identity.GatewayIndex(validator).IsStandby() {
			return isMatch(fault.Kind) && slices.Contains(fault.ListStandbyIndexes(), validator)
		}
		mayLead := fault.Validators.IsLeader && !scenario.IsLightGateway(validator)
		return isMatch(fault.Kind) && (mayLead || slices.Contains(fault.Validators.Indexes, validator))
	})
}

package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// dropoutStream separates the dropouts of a study from arrival times and from the draws of faults.
const dropoutStream = -2

// Study is one element of the key studies. The package comment describes its keys.
type Study struct {
	Name string `json:"name"`
	// Hospitals join, and the first one is the lead. InvitedHospitals are participants that never answer.
	Hospitals        []int `json:"hospitals,omitempty"`
	InvitedHospitals []int `json:"invited_hospitals,omitempty"`
	// WorkstationLimit, unless 0, makes each hospital join with only its first so many workstations.
	WorkstationLimit int               `json:"workstation_limit,omitempty"`
	CollusionLimit   int               `json:"collusion_limit,omitempty"`
	ParameterCount   int               `json:"parameters,omitempty"`
	RoundLimit       int               `json:"rounds"`
	Settings         map[string]string `json:"settings,omitempty"`
	IsOffline        bool              `json:"offline,omitempty"`
	DropoutFraction  float64           `json:"dropout_fraction,omitempty"`
	Departure        *Departure        `json:"departure,omitempty"`
	Expect           struct {
		PublishedCount  int `json:"published"`
		MaxAbortedCount int `json:"max_aborted,omitempty"`
	} `json:"expect"`
}

// Departure makes Hospital leave a study in Phase of the round that follows Release-1 published ones.
type Departure struct {
	Hospital int    `json:"hospital"`
	Release  int    `json:"release"`
	Phase    string `json:"phase"`
}

// HasStudies reports whether the ledger, and not the scenario, numbers the rounds.
func (scenario *Scenario) HasStudies() bool { return len(scenario.Studies) > 0 }

// IsFounding reports whether study is that of the genesis file.
func (study *Study) IsFounding() bool { return study.Name == membership.FoundingStudyName }

// ListCreatedStudies returns the studies that a quorum creates. The one at index i gets the ID i+1.
func (scenario *Scenario) ListCreatedStudies() []*Study {
	return slices.DeleteFunc(slices.Clone(scenario.Studies), (*Study).IsFounding)
}

// GetStudyID returns the ID that the ledger gives study.
func (scenario *Scenario) GetStudyID(study *Study) membership.StudyID {
	return membership.StudyID(slices.Index(scenario.ListCreatedStudies(), study) + 1)
}

// FindStudy returns the study with id, or nil if the scenario does not list it.
func (scenario *Scenario) FindStudy(id membership.StudyID) *Study {
	for _, study := range scenario.Studies {
		if scenario.GetStudyID(study) == id {
			return study
		}
	}
	return nil
}

// ListJoinedWorkstations returns the workstations with which the hospitals join study, in index order.
func (scenario *Scenario) ListJoinedWorkstations(study *Study) (joined []Workstation) {
	counts := map[int]int{}
	for _, workstation := range scenario.ListWorkstations() {
		counts[workstation.Hospital]++
		isSelected := study.WorkstationLimit == 0 || counts[workstation.Hospital] <= study.WorkstationLimit
		if study.IsFounding() || slices.Contains(study.Hospitals, workstation.Hospital) && isSelected {
			joined = append(joined, workstation)
		}
	}
	return joined
}

// IsDropout reports whether workstation only checks in for round, which is one of study.
func (scenario *Scenario) IsDropout(study *Study, round, workstation int) bool {
	return scenario.drawUniform(round, workstation, dropoutStream) < study.DropoutFraction
}

// ListStudySettings returns the settings that the proposal of study states.
func (scenario *Scenario) ListStudySettings(study *Study) map[string]string {
	values := map[string]string{
		"privacy":          string(membership.PrivacyExact),
		"check_in_timeout": scenario.CheckInTimeout.GetDuration().String(),
		"submit_timeout":   scenario.SubmitTimeout.GetDuration().String(),
	}
	maps.Copy(values, study.Settings)
	return values
}

// GetStudySettings returns the settings that study has on the ledger.
func (scenario *Scenario) GetStudySettings(study *Study) (membership.Settings, error) {
	settings, err := scenario.GetSettings()
	if err != nil || study.IsFounding() {
		return settings, err
	}
	manifest := model.NewFlatManifest(study.ParameterCount)
	return membership.NewStudySettings(&settings, manifest, scenario.ListStudySettings(study))
}

// GetWorkload returns a copy of scenario whose updates and sums have the length and the bits of study.
func (scenario *Scenario) GetWorkload(study *Study) *Scenario {
	workload := *scenario
	workload.ParameterCount = cmp.Or(study.ParameterCount, scenario.ParameterCount)
	settings, _ := scenario.GetStudySettings(study) // Validate reports invalid settings.
	workload.Settings, _ = json.Marshal(map[string]int{
		"mask_layer_count": settings.MaskLayerCount, "update_bits": settings.UpdateBits,
	})
	return &workload
}

// countRounds returns the least number of rounds in a run that meets its expectations.
func (scenario *Scenario) countRounds() int {
	count := scenario.RoundCount
	for _, study := range scenario.Studies {
		count += study.Expect.PublishedCount
	}
	return count
}

func (scenario *Scenario) validateStudies() error {
	if !scenario.HasStudies() {
		return nil
	}
	var problems []error
	if scenario.RoundCount+len(scenario.WorkstationFaults)+len(scenario.Links) > 0 || scenario.Firewall != "" ||
		scenario.Arrival.Spread > 0 || scenario.Expect.MaxSlowdown > 0 {
		problems = append(problems, errors.New("studies excludes rounds, workstation_faults, links, firewall, "+
			"arrival.spread_s and expect.max_slowdown"))
	}
	names := map[string]bool{}
	for index, study := range scenario.Studies {
		if study == nil || names[study.Name] {
			return fmt.Errorf("studies[%d] is null or repeats a name", index)
		}
		names[study.Name] = true
		if err := scenario.validateStudy(study); err != nil {
			problems = append(problems, fmt.Errorf("studies[%d]: %w", index, err))
		}
	}
	return errors.Join(problems...)
}

// validateStudy leaves the terms to the ledger.
func (scenario *Scenario) validateStudy(study *Study) error {
	lastHospital := len(scenario.Hospitals) - 1
	if !study.IsFounding() {
		err := errors.Join(
			checkRange("parameters", study.ParameterCount, 1, model.MaxParameterCount),
			checkRange("the length of hospitals", len(study.Hospitals), 1, len(scenario.Hospitals)),
			checkEach("hospitals", study.Hospitals, 0, lastHospital),
			checkEach("invited_hospitals", study.InvitedHospitals, 0, lastHospital))
		if err != nil {
			return err
		}
		if scenario.Hospitals[study.Hospitals[0]] < 1 {
			return fmt.Errorf("the lead, hospital %d, has no workstation", study.Hospitals[0])
		}
	} else if len(study.Hospitals)+len(study.InvitedHospitals)+len(study.Settings) > 0 || study.Departure != nil ||
		study.WorkstationLimit != 0 || study.CollusionLimit != 0 || study.ParameterCount != 0 {
		return fmt.Errorf("study %q takes only rounds, offline, dropout_fraction and expect", study.Name)
	}
	settings, err := scenario.GetStudySettings(study)
	problems := []error{
		err,
		// The aggregates are exported after the last round.
		checkRange("rounds", study.RoundLimit, 1, settings.RetainedRounds),
		checkRange("expect.published", study.Expect.PublishedCount, 0, study.RoundLimit),
		checkRange("dropout_fraction", study.DropoutFraction, 0, 1),
		checkRange("workstation_limit", study.WorkstationLimit, 0, membership.MaxWorkstations),
	}
	if departure := study.Departure; departure != nil {
		problems = append(problems,
			checkChoice("departure.hospital", departure.Hospital, study.Hospitals[1:]...),
			checkRange("departure.release", departure.Release, 1, study.RoundLimit),
			checkChoice("departure.phase", departure.Phase, protocol.PhaseCheckIn.String(),
				protocol.PhaseSubmit.String()))
	}
	return errors.Join(problems...)
}

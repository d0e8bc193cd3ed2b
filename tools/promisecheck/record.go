package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// record is a scenario with the output of its run.
type record struct {
	directory string
	scenario  scenarioFile
	genesis   genesisFile
	report    reportFile
	history   []historyLine
	// entries is the longest exported log, and exports holds each validator's log by index.
	entries [][]byte
	exports map[int]export
	// probes and memberFiles, the paths of a member's files by its index, need a scenario with studies.
	probes      []probe
	memberFiles map[int][]string
}

type hexBytes []byte

func (value *hexBytes) UnmarshalText(text []byte) (err error) {
	*value, err = hex.DecodeString(string(text))
	return err
}

type duration time.Duration

func (value *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*value = duration(parsed)
	return err
}

// member is a hospital or a workstation, in the genesis file or in a log entry.
type member struct {
	Name, Hospital              string
	Key                         hexBytes
	MaxSampleCount              uint64 `json:"max_sample_count"`
	Quota                       int
	Suspended, Revoked, Removed bool
	HasNoValidator              bool `json:"member"`
	LinkMbitPerSecond           int  `json:"link_mbit_s"`
}

type genesisFile struct {
	// validators lists the founders that have one.
	validators  []member
	ModelDigest string `json:"model_digest"`
	Membership  struct {
		Hospitals, Workstations []member
		Settings                struct {
			RoundPeriod          duration `json:"round_period"`
			GracePeriod          duration `json:"grace_period"`
			CheckInTimeout       duration `json:"check_in_timeout"`
			SubmitTimeout        duration `json:"submit_timeout"`
			MinNeighborHospitals int      `json:"min_neighbor_hospitals"`
			MinSurvivorFraction  float64  `json:"min_survivor_fraction"`
		}
	}
}

const minValueBits, defaultValueBits = 2, 11

func checkValueBits(valueBits uint8) error {
	if valueBits < minValueBits || valueBits > defaultValueBits {
		return fmt.Errorf("value_bits is %d, expected %d to %d", valueBits, minValueBits, defaultValueBits)
	}
	return nil
}

type reportFile struct {
	// FirstRound follows the rounds that have set up Studies, which has the scenario's order.
	FirstRound int `json:"first_round"`
	Studies    []struct {
		ValueBits uint8 `json:"value_bits"`
	}
	ValueBits uint8 `json:"value_bits"`
	Rounds    []struct {
		FaultyValidators     []int   `json:"faulty_validators"`
		FaultyStandbys       []int   `json:"faulty_standbys"`
		CloseSeconds         float64 `json:"close_s"`
		RecoveryMessageCount int     `json:"recovery_message_count"`
		ResidentBytes        int64   `json:"max_validator_rss_bytes"`
		DescriptorCount      int64   `json:"max_validator_descriptor_count"`
		DiskBytes            int64   `json:"max_validator_disk_bytes"`
	}
	Faults []struct {
		Validator int
		Periods   []faultPeriod
	} `json:"validator_faults"`
}

type faultPeriod struct {
	// ScenarioIndex is negative for an outage that was caused from outside the scenario.
	ScenarioIndex int `json:"scenario_index"`
	Kind          string
	StartedAt     time.Time `json:"started_at"`
	EndedAt       time.Time `json:"ended_at"`
}

type provenEntry struct{ Entry, Proof string }

type historyLine struct {
	provenEntry
	Round, Workstation int
	Outcome, Study     string
	ModelDigest        string  `json:"model_digest"`
	ReadyAt            float64 `json:"ready_at"`
	VerifiedAt         float64 `json:"verified_at"`
	SettledOutcome     string  `json:"settled_outcome"`
}

type export struct {
	checkpoint string
	text       []byte
}

func loadRecord(scenarioPath, directory string) (*record, error) {
	loaded := &record{directory: directory, exports: map[int]export{}, report: reportFile{ValueBits: defaultValueBits}}
	history, err := os.ReadFile(filepath.Join(directory, "history.jsonl"))
	if err = errors.Join(err, readJSON(scenarioPath, &loaded.scenario),
		readJSON(filepath.Join(directory, "genesis.json"), &loaded.genesis),
		readJSON(filepath.Join(directory, "report.json"), &loaded.report)); err != nil {
		return nil, err
	}
	if err := checkValueBits(loaded.report.ValueBits); err != nil {
		return nil, err
	}
	if len(loaded.scenario.Studies) > 0 {
		if err := loaded.loadStudyRecord(); err != nil {
			return nil, err
		}
	} else if count := loaded.scenario.Rounds; len(loaded.report.Rounds) != count ||
		len(loaded.scenario.Expect.Outcomes) != count {
		return nil, fmt.Errorf("the report has %d rounds and the scenario %d outcomes, expected %d",
			len(loaded.report.Rounds), len(loaded.scenario.Expect.Outcomes), count)
	}
	for text := range bytes.Lines(history) {
		var line historyLine
		if err := json.Unmarshal(text, &line); err != nil {
			return nil, fmt.Errorf("history.jsonl, line %d: %w", len(loaded.history)+1, err)
		}
		loaded.history = append(loaded.history, line)
	}
	loaded.genesis.validators = slices.DeleteFunc(slices.Clone(loaded.genesis.Membership.Hospitals),
		func(hospital member) bool { return hospital.HasNoValidator })
	var longest []byte
	for index := range loaded.genesis.validators {
		checkpoint, err := os.ReadFile(loaded.getExportPath(index, "checkpoint"))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		text, logError := os.ReadFile(loaded.getExportPath(index, "entries.jsonl"))
		if err := errors.Join(err, logError); err != nil {
			return nil, err
		}
		if len(text) > len(longest) {
			longest = text
		} else if bytes.HasPrefix(longest, text) {
			text = longest[:len(text)] // Equal logs share their memory.
		}
		loaded.exports[index] = export{string(checkpoint), text}
	}
	if len(longest) == 0 {
		return nil, fmt.Errorf("%s holds no validator's log", directory)
	}
	loaded.entries = bytes.Split(bytes.TrimSuffix(longest, []byte("\n")), []byte("\n"))
	return loaded, nil
}

func (loaded *record) getExportPath(validator int, name string) string {
	return filepath.Join(loaded.directory, "validators", strconv.Itoa(validator), name)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

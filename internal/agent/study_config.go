package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// StudyConfig is a table [studies.NAME] of config.toml.
type StudyConfig struct {
	// Command is the trainer's program and arguments. If it is empty, the agent serves a trainer on its socket.
	Command []string `toml:"command"`
	// SampleCount and DataVersion default to those of Config.
	SampleCount uint32 `toml:"sample_count"`
	DataVersion string `toml:"data_version"`
	// AllowedTrainer is the digest of the only delivered archive in which Command may run. If it is empty, none does.
	AllowedTrainer string `toml:"allowed_trainer"`
}

func (study StudyConfig) validate() error {
	var digest wire.Digest
	switch {
	case study.SampleCount > membership.MaxSampleCount:
		return fmt.Errorf("sample_count is %d, expected at most %d", study.SampleCount, membership.MaxSampleCount)
	case study.AllowedTrainer != "" && digest.UnmarshalText([]byte(study.AllowedTrainer)) != nil:
		return fmt.Errorf("allowed_trainer is %q, expected the archive's SHA-256 in hexadecimal", study.AllowedTrainer)
	}
	return protocol.Provenance{DataVersion: study.DataVersion}.Validate()
}

// selectStudies returns options once for each study to serve, completed from configuration.
func (configuration Config) selectStudies(options Options) (studies []Options, err error) {
	names := []string{cmp.Or(options.Study, membership.FoundingStudyName)}
	if options.Study == "" && len(options.Command) == 0 && len(configuration.Studies) > 0 {
		names = slices.Sorted(maps.Keys(configuration.Studies))
	}
	for _, name := range names {
		study, stored := options, configuration.Studies[name]
		study.Study = name
		if name == membership.FoundingStudyName {
			study.Study = ""
		} else if err := membership.ValidateStudyName(name); err != nil {
			return nil, err
		}
		if len(study.Command) == 0 {
			study.Command = stored.Command
		}
		study.SampleCount = cmp.Or(stored.SampleCount, configuration.SampleCount)
		study.DataVersion = cmp.Or(options.DataVersion, stored.DataVersion, configuration.DataVersion)
		study.AllowedTrainer = strings.ToLower(cmp.Or(options.AllowedTrainer, stored.AllowedTrainer))
		err = study.validate()
		if study.AllowedTrainer != "" && len(study.Command) == 0 {
			err = errors.New("allowed_trainer needs a command, which runs in the unpacked archive")
		}
		if err != nil {
			return nil, fmt.Errorf("study %q: %w", name, err)
		}
		studies = append(studies, study)
	}
	return studies, nil
}

// GetStudyDirectory returns the directory with the records, trust and socket of a study. That of study 0, whose name
// may be empty, is directory itself.
func (directory Directory) GetStudyDirectory(name string) Directory {
	if name == "" || name == membership.FoundingStudyName {
		return directory
	}
	return Directory(filepath.Join(directory.joinPath("studies"), name))
}

// ListStudies returns the sorted names of the studies, apart from study 0, that an agent has ever served.
func (directory Directory) ListStudies() (names []string, err error) {
	entries, err := os.ReadDir(directory.joinPath("studies"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() && membership.ValidateStudyName(entry.Name()) == nil {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// acquireStudy is acquire for a result of GetStudyDirectory.
func (directory Directory) acquireStudy() (release func(), err error) {
	if err := durable.CreateDirectory(string(directory), 0o700); err != nil {
		return nil, err
	}
	return directory.acquire()
}

package membership

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
)

// The default timeouts of a study with a training time, whose workstations have their results before they check in.
const (
	taskCheckInTimeout = 10 * time.Second
	taskSubmitTimeout  = 30 * time.Second
	// localTimePerByte is that of a hospital's network of 100 Mbit/s.
	localTimePerByte = 80 * time.Nanosecond
)

// consortiumSettingNames lists the settings that only study 0 stores. Other studies lack the first two, and share the
// rest.
var consortiumSettingNames = []string{
	"round_period", "min_neighbor_hospitals",
	"grace_period", "max_sample_count", "max_batch_size", "own_batch_budget", "guest_batch_budget",
}

func (settings *Settings) copySharedSettings(consortium *Settings) {
	settings.GracePeriod = consortium.GracePeriod
	settings.MaxSampleCount = consortium.MaxSampleCount
	settings.MaxBatchSize = consortium.MaxBatchSize
	settings.OwnBatchLimit = consortium.OwnBatchLimit
	settings.RemoteBatchLimit = consortium.RemoteBatchLimit
}

// IsStudySetting reports whether each study has its own value of the setting with name.
func IsStudySetting(name string) bool { return !slices.Contains(consortiumSettingNames, name) }

// CheckStudyValues requires that values names only settings of a study.
func CheckStudyValues(values map[string]string) error {
	for _, name := range consortiumSettingNames {
		if _, isSet := values[name]; isSet {
			return fmt.Errorf("%s is a setting of the consortium, expected only those of a study", name)
		}
	}
	return nil
}

// NewStudySettings returns the settings of a new study of manifest, from values and the settings of consortium.
func NewStudySettings(consortium *Settings, manifest *model.Manifest, values map[string]string) (Settings, error) {
	settings := GetDefaultSettings(PrivacyUndecided)
	if _, isSet := values["privacy"]; !isSet {
		return settings, fmt.Errorf("the study has no setting privacy, expected one of:\n%s", DescribePrivacyChoices())
	}
	settings.copySharedSettings(consortium)
	settings.RoundPeriod = 0
	settings.RetainedRounds = consortium.RetainedRounds
	settings.MinSurvivorFraction = consortium.MinSurvivorFraction
	settings.MaskLayerCount = consortium.MaskLayerCount
	settings.InvestigationInterval = consortium.InvestigationInterval
	settings.CheckInTimeout = consortium.CheckInTimeout
	settings.SubmitTimeout = consortium.SubmitTimeout
	var trainingTime Duration
	if parseSetting(&trainingTime, values["training_time"]) && trainingTime > 0 {
		transferTime := time.Duration(field.ElementSize*manifest.CountParameters()) * localTimePerByte
		settings.CheckInTimeout = Duration(taskCheckInTimeout)
		settings.SubmitTimeout = Duration(taskSubmitTimeout + transferTime.Round(time.Second))
	}
	if err := CheckStudyValues(values); err != nil {
		return settings, err
	}
	err := settings.UpdateExplicitly(values)
	return settings, err
}

func (settings *Settings) validateTrainingTime() error {
	if settings.TrainingTime > 0 && settings.RoundPeriod > 0 {
		return fmt.Errorf("training_time is %v and round_period is %v, expected at most one of the two",
			settings.TrainingTime, settings.RoundPeriod)
	}
	return checkRange("training_time", settings.TrainingTime, 0, Duration(MaxTimeout))
}

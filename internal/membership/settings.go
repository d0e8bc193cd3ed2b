package membership

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire/canonical"
)

const defaultRemoteBatchLimit = 12

// Settings are the parameters that all validators must agree on.
type Settings struct {
	// RoundPeriod aligns the end of uploads with the wall clock. With 0, rounds run back to back.
	RoundPeriod Duration `json:"round_period"`
	// CheckInTimeout runs from the first finalized check-in.
	CheckInTimeout Duration `json:"check_in_timeout"`
	// SubmitTimeout runs from the roster's checkpoint.
	SubmitTimeout Duration `json:"submit_timeout"`
	// TrainingTime, unless 0, is the time from a task until its round is due. Workstations then train before they
	// check in.
	TrainingTime Duration `json:"training_time,omitempty"`
	// GracePeriod is how long a due phase waits for a silent gateway or a workstation without progress.
	GracePeriod Duration `json:"grace_period"`
	// MinNeighborHospitals is m of the abort rule. With 0 it follows the number of validators: f+1+⌊f/4⌋.
	MinNeighborHospitals int `json:"min_neighbor_hospitals"`
	// MinSurvivorFraction applies to the enrollment outside the f largest hospitals.
	MinSurvivorFraction float64 `json:"min_survivor_fraction"`
	// MaxSampleCount caps each enrollment. A sample count is a weight, so a huge one costs all others their precision.
	MaxSampleCount int `json:"max_sample_count"`
	// MaxBatchSize is the most updates that a gateway sums into one batch, except for its last one.
	MaxBatchSize int `json:"max_batch_size"`
	// OwnBatchLimit and RemoteBatchLimit bound the batches of one gateway in a round, and so disk and memory.
	OwnBatchLimit    int `json:"own_batch_budget"`
	RemoteBatchLimit int `json:"guest_batch_budget"`
	// RetainedRounds is the number of rounds whose aggregate and model a validator keeps.
	RetainedRounds int `json:"retained_rounds"`
	// MaskLayerCount is 1 or 2, or 0 for the default of 1. Only a round with two mask layers can be investigated.
	MaskLayerCount int `json:"mask_layer_count,omitempty"`
	// InvestigationInterval is the mean number of such rounds for each sampled investigation, or 0 for the default.
	InvestigationInterval int `json:"investigation_interval,omitempty"`
	// NormLimit fixes the limit on the L2 norm of an update. With 0 the limit follows the hospitals' reports.
	NormLimit float64 `json:"norm_limit,omitempty"`
	// StatisticsLimit is model.Encoding.StatisticsLimit, or 0 for the default.
	StatisticsLimit float64 `json:"statistics_limit,omitempty"`
	// Privacy has no default, because no policy is both accurate and safe for every consortium.
	Privacy Privacy `json:"privacy,omitempty"`
	// Cohort is the result of FormatCohort under PrivacyCohort, and else empty.
	Cohort string `json:"cohort,omitempty"`
	// NoiseRatio is the setting that Privacy replaced, or nil for its default. Its target is never modified.
	NoiseRatio *float64 `json:"noise_ratio,omitempty"`
	// Metrics declares what trainers report about the global model, as NAME:WORST:BEST separated by commas.
	Metrics string `json:"metrics,omitempty"`
	// The remaining settings are the fields of model.Optimizer. A zero value selects the default, and the target of a
	// pointer is never modified.
	ServerOptimizer    string   `json:"server_optimizer,omitempty"`
	ServerLearningRate float64  `json:"server_learning_rate,omitempty"`
	ServerMomentum     *float64 `json:"server_momentum,omitempty"`
	ServerBeta2        *float64 `json:"server_beta2,omitempty"`
	ServerTau          *float64 `json:"server_tau,omitempty"`
	// WeightCapRatio is the ratio of a roster's weight cap to its reference sample count, or 0 for the default.
	WeightCapRatio int `json:"weight_cap_ratio,omitempty"`
	// UpdateBits is PackedUpdateBits or 31, or 0 for the default of 31. The former halves the bytes and the masks of an
	// update. It is off because it rounds far more coarsely, which suits the training of a neural network but no exact
	// statistic. Turn it on if rounds wait for the links (journal/packing.md).
	UpdateBits int `json:"update_bits,omitempty"`
	// PrivacyUnit is set by the first choice of PrivacyDifferential, and then never changes.
	PrivacyUnit differential.Unit `json:"privacy_unit,omitempty"`
	// The remaining settings are 0 under other policies. ClipNorm bounds the contribution of one PrivacyUnit.
	ClipNorm float64 `json:"clip_norm,omitempty"`
	// RoundRho is the zCDP cost of one release, and MaxRho limits the sum over all.
	RoundRho differential.Decimal `json:"round_rho,omitempty"`
	MaxRho   differential.Decimal `json:"max_rho,omitempty"`
	// NoiseSurvivorFraction is the part of the honest members that a round needs, or 0 for the default.
	NoiseSurvivorFraction differential.Decimal `json:"noise_survivor_fraction,omitempty"`
	// Delta is that at which commands state epsilon, or 0 for the default.
	Delta float64 `json:"delta,omitempty"`
}

// Limits on settings.
const (
	// MaxBatchSize keeps a manifest below protocol.MaxPayloadBodyBytes with MaxValidators validators.
	MaxBatchSize      = 1024
	maxBatchLimit     = 1024
	maxRetainedRounds = 4096
	// MaxInvestigationInterval disables sampling in practice.
	MaxInvestigationInterval     = 1_000_000_000
	defaultInvestigationInterval = 16
	minTimeout                   = 100 * time.Millisecond
	// MaxTimeout bounds each duration among the settings.
	MaxTimeout = 7 * 24 * time.Hour
)

// GetDefaultSettings returns the settings of a consortium that closes a round every 10 minutes. The two timeouts
// take what the bounds in docs/guarantees.md leave of that period.
func GetDefaultSettings(privacy Privacy) Settings {
	return Settings{
		Privacy:             privacy,
		RoundPeriod:         Duration(10 * time.Minute),
		CheckInTimeout:      Duration(30 * time.Second),
		SubmitTimeout:       Duration(3 * time.Minute),
		GracePeriod:         Duration(10 * time.Second),
		MinSurvivorFraction: 0.25,
		MaxSampleCount:      100_000,
		MaxBatchSize:        MaxBatchSize,
		OwnBatchLimit:       12,
		RemoteBatchLimit:    defaultRemoteBatchLimit,
		RetainedRounds:      16,
	}
}

// GetMinNeighborHospitals returns m for a consortium of validatorCount validators.
func (settings *Settings) GetMinNeighborHospitals(validatorCount int) int {
	if settings.MinNeighborHospitals != 0 {
		return settings.MinNeighborHospitals
	}
	faultLimit := identity.GetFaultLimit(validatorCount)
	return faultLimit + 1 + faultLimit/4
}

// Validate refuses settings that could expose an update or keep rounds from ending.
func (settings *Settings) Validate(validatorCount int) error {
	return errors.Join(
		checkRange("round_period", settings.RoundPeriod, 0, Duration(MaxTimeout)),
		checkRange("check_in_timeout", settings.CheckInTimeout, Duration(minTimeout), Duration(MaxTimeout)),
		checkRange("submit_timeout", settings.SubmitTimeout, Duration(minTimeout), Duration(MaxTimeout)),
		checkRange("grace_period", settings.GracePeriod, Duration(minTimeout), Duration(MaxTimeout)),
		checkRange("min_neighbor_hospitals", settings.GetMinNeighborHospitals(validatorCount),
			identity.GetThreshold(validatorCount), identity.GetQuorum(validatorCount)-1),
		checkRange("min_survivor_fraction", settings.MinSurvivorFraction, 0.01, 1),
		checkRange("max_sample_count", settings.MaxSampleCount, 1, MaxSampleCount),
		checkRange("max_batch_size", settings.MaxBatchSize, 1, MaxBatchSize),
		checkRange("own_batch_budget", settings.OwnBatchLimit, 2, maxBatchLimit),
		checkRange("guest_batch_budget", settings.RemoteBatchLimit, 0, maxBatchLimit),
		checkRange("mask_layer_count", settings.GetMaskLayerCount(), 1, escrow.MaxMaskLayerCount),
		checkRange("investigation_interval", settings.GetInvestigationInterval(), 1, MaxInvestigationInterval),
		checkRange("retained_rounds", settings.RetainedRounds, 2, maxRetainedRounds),
		settings.validateTrainingTime(),
		settings.validatePrivacy(),
		settings.validateDifferential(),
		settings.ValidateEncoding(),
		settings.validateMetrics(),
		settings.validateOptimizer(),
	)
}

func checkRange[T ~int | ~int64 | ~uint64 | ~float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	format := "%s is %v, expected %v to %v"
	if _, isFloat := any(value).(float64); isFloat {
		// Unlike the shortest form, a fixed precision has only one correct result.
		format = "%s is %.15g, expected %.15g to %.15g"
	}
	return fmt.Errorf(format, name, value, low, high)
}

// Duration is a time.Duration whose text form is like "1m30s".
type Duration time.Duration

func (duration Duration) String() string { return canonical.FormatDuration(time.Duration(duration)) }

// MarshalText implements encoding.TextMarshaler.
func (duration Duration) MarshalText() ([]byte, error) { return []byte(duration.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (duration *Duration) UnmarshalText(text []byte) error {
	parsed, isValid := canonical.ParseDuration(string(text))
	if !isValid {
		return fmt.Errorf("duration is %q, expected a value like 1m30s", text)
	}
	*duration = Duration(parsed)
	return nil
}

// GetInvestigationInterval returns the mean number of rounds for each sampled investigation.
func (settings *Settings) GetInvestigationInterval() int {
	return cmp.Or(settings.InvestigationInterval, defaultInvestigationInterval)
}

// GetMaskLayerCount returns the number of mask layers.
func (settings *Settings) GetMaskLayerCount() int { return cmp.Or(settings.MaskLayerCount, 1) }

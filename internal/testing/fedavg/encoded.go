package fedavg

import (
	"iter"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
)

// TrainedModel is one workstation's result of a round.
type TrainedModel struct {
	File     []byte
	Hospital int
	Weight   model.Weight
}

// EncodedAverage applies the encoding, the norm levels and the repetitions of a ledger, without masks or a network.
type EncodedAverage struct {
	Manifest *model.Manifest
	model.TrainingState
	Optimizer                  model.Optimizer
	HospitalCount, MemberCount int
	// UpdateBits and NormLimit are the settings update_bits and norm_limit.
	UpdateBits int
	NormLimit  float64
	// AppliedCount and RepeatedCount count the rounds so far.
	AppliedCount, RepeatedCount int
	// AppliedEncoding is that of the last applied round.
	AppliedEncoding model.Encoding
	// IsInexact is the flag of the last applied round.
	IsInexact bool

	adaptive round.AdaptiveEncoding
}

// getEncoding returns the encoding of the next round under the default settings.
func (average *EncodedAverage) getEncoding() model.Encoding {
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	settings.UpdateBits = average.UpdateBits
	settings.NormLimit = average.NormLimit
	encoding := settings.GetRoundEncoding(average.adaptive.Levels, average.adaptive.Formats, average.MemberCount)
	encoding.Round = uint64(1 + average.AppliedCount + average.RepeatedCount)
	encoding.AppliedRound = uint64(1 + average.AppliedCount)
	return encoding
}

// ApplyRound sends models in each round until one is applied, and returns their clipping in that one.
func (average *EncodedAverage) ApplyRound(models []TrainedModel) ([]model.Clipping, error) {
	return average.ApplySequence(slices.Values(models))
}

// ApplySequence is ApplyRound for more models than fit in memory. It iterates over them again for each repeated round.
func (average *EncodedAverage) ApplySequence(sequence iter.Seq[TrainedModel]) ([]model.Clipping, error) {
	for {
		encoding := average.getEncoding()
		random := rand.NewChaCha8([32]byte{byte(encoding.Round)})
		update := make([]int32, average.Manifest.GetEncodedLength(encoding))
		aggregate := make([]int32, len(update))
		var credited model.Weight
		var models []TrainedModel
		var clippings []model.Clipping
		for trained := range sequence {
			clipping, err := average.Manifest.EncodeUpdate(update, average.Model, trained.File, encoding,
				trained.Weight, random)
			if err != nil {
				return nil, err
			}
			for index, value := range update {
				aggregate[index] += value
			}
			credited.SampleCount += trained.Weight.SampleCount
			credited.TotalSampleCount = trained.Weight.TotalSampleCount
			models = append(models, TrainedModel{Hospital: trained.Hospital, Weight: trained.Weight})
			clippings = append(clippings, clipping)
		}
		var isRepeated bool
		if average.NormLimit == 0 {
			average.adaptive, isRepeated = round.DecideNormLevels(average.Manifest, average.adaptive,
				average.listReports(models, clippings), identity.GetThreshold(average.HospitalCount))
		}
		if !isRepeated {
			average.TrainingState, _ = average.Manifest.ApplyOptimizer(average.Optimizer, average.TrainingState,
				aggregate, encoding, credited, model.NormTest{IsPassed: true})
			average.IsInexact = average.Manifest.IsInexact(aggregate, encoding, credited)
			average.AppliedCount++
			average.AppliedEncoding = encoding
			return clippings, nil
		}
		average.RepeatedCount++
	}
}

func (average *EncodedAverage) listReports(models []TrainedModel, clippings []model.Clipping) []round.HospitalReport {
	reports := make([]round.HospitalReport, average.HospitalCount)
	normReports := make([][]model.NormReport, len(reports))
	for index, trained := range models {
		weight := trained.Weight.SampleCount
		reports[trained.Hospital].AddUpdate(weight, clippings[index].IsClipped())
		normReports[trained.Hospital] = append(normReports[trained.Hospital],
			model.NormReport{Levels: clippings[index].Levels, Formats: clippings[index].Formats, SampleCount: weight})
	}
	for hospital := range reports {
		reports[hospital].SetMedians(average.Manifest, normReports[hospital])
	}
	return reports
}

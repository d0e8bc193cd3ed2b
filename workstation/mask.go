package workstation

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// ErrAlreadyMasked reports a second update in one round. Two updates under one mask reveal their difference.
var ErrAlreadyMasked = submission.ErrAlreadyMasked

// bufferPool holds the *[]int32 of released updates.
var bufferPool sync.Pool

func takeBuffer(length int) *[]int32 {
	if buffer, isFound := bufferPool.Get().(*[]int32); isFound && len(*buffer) == length {
		return buffer
	}
	return new(make([]int32, length))
}

// Clipping states how far Mask has scaled an update down. A factor of 1 leaves it unchanged.
type Clipping struct {
	// Norm is the L2 norm of the differences before clipping, apart from normalization statistics.
	Norm float64 `json:"norm"`
	// Factor is the smallest factor of those tensors, and StatisticsFactor that of the others.
	Factor           float64 `json:"factor"`
	StatisticsFactor float64 `json:"statistics_factor"`
	// TensorFactors has each factor below 1, by the tensor's name.
	TensorFactors map[string]float64 `json:"tensor_factors,omitempty"`
	// UnresolvedTensors names the tensors whose measured error can cause Result.IsInexact.
	UnresolvedTensors []string `json:"unresolved_tensors,omitempty"`
}

// GetClipping returns the clipping of an update from Mask, and nil for one from MaskEncoded.
func (update *Update) GetClipping() *Clipping { return update.clipping }

// Mask clips the difference between trained, a safetensors file, and the global model to the round's limits, and
// masks the result. GetModel and WaitForRoster must have succeeded. A round masks one update at
// most. A file that does not match the model or has a value that is not finite gives OutcomeRefused and uses no
// secret, so a corrected file may follow. Under the policy "cohort", so does an update that would be clipped or
// lacks a metric.
//
// Under "differential", Mask adds the workstation's share of the noise and charges its accountant. With the unit
// "patient", trained holds the F64 sum of the patients' clipped steps, as docs/training.md describes.
func (round *Round) Mask(trained []byte) (*Update, error) {
	global := round.getCachedModel()
	if global == nil {
		return nil, fmt.Errorf("the client does not hold the model of round %d: call GetModel before Mask",
			round.GetNumber())
	}
	var clipping model.Clipping
	update, err := round.maskBuffer(func(encoded []int32, weight model.Weight) (err error) {
		encoding := round.participation.GetEncoding()
		if encoding.HasNoise() {
			clipping, err = round.opening.Manifest.EncodeNoisyUpdate(encoded, global, trained, encoding, weight,
				round.participation.GetCheckIn().CheckIn.SampleCount, rand.Reader)
			return err
		}
		random, err := round.getRoundingSource(trained)
		if err != nil {
			return err
		}
		clipping, err = round.opening.Manifest.EncodeUpdate(encoded, global, trained, encoding, weight, random)
		settings := &round.opening.Settings
		return cmp.Or(err, settings.CheckClipping(clipping), settings.CheckMetricReports(trained))
	})
	if err != nil {
		return nil, err
	}
	update.clipping = &Clipping{
		clipping.Norm, clipping.Factor, clipping.StatisticsFactor, clipping.TensorFactors, clipping.UnresolvedTensors,
	}
	update.normLevels = clipping.Levels
	update.tensorFormats = clipping.Formats
	update.masked.IsClipped = clipping.IsClipped() || clipping.IsUntallied
	return update, nil
}

// CanBeRepeated reports whether the round has adaptive limits, and so can end with Result.IsRepeated.
func (round *Round) CanBeRepeated() bool { return round.opening.Settings.HasAdaptiveLimits() }

// SetProvenance states what the update of a later Mask signs for the log: the digest of the study's trainer if that
// hasRunTrainer, and a public label of the training data, which may be empty.
func (round *Round) SetProvenance(hasRunTrainer bool, dataVersion string) error {
	provenance := protocol.Provenance{DataVersion: dataVersion}
	if hasRunTrainer {
		provenance.Trainer = round.getTerms().Trainer
	}
	err := provenance.Validate()
	if err == nil {
		round.provenance.Store(&provenance)
	}
	return err
}

// ListNormLimits returns the limit of each averaged tensor that is not tied, by name. global is from GetModel.
// Mask divides each tensor's differences by its limit, and clips the whole to an L2 norm of 1.
func (round *Round) ListNormLimits(global []byte) (map[string]float64, error) {
	opening := round.opening
	return opening.Manifest.ListNormLimits(global, opening.GetOpenEncoding(0))
}

// MaskEncoded is Mask for an update that is already encoded. It needs no model and clips nothing. fill
// receives GetParameterCount zeros, writes values whose L2 norm is at most Roster.NormBudget, and must not keep the
// slice. With update_bits=15 each value has a limit too, which is at least Roster.EncodedLimit, and validators rotate
// the sum back before they apply it. The policy "differential" refuses it.
func (round *Round) MaskEncoded(fill func(encoded []int32)) (*Update, error) {
	return round.maskBuffer(func(encoded []int32, _ model.Weight) error {
		if round.opening.Settings.IsDifferential() {
			return errors.New("privacy=differential needs Mask, because MaskEncoded adds no noise")
		}
		if round.binding.Load() != nil {
			return errors.New("a stored check-in needs Mask with its trained file")
		}
		clear(encoded)
		fill(encoded)
		return nil
	})
}

// maskBuffer masks what encode writes to encoded.
func (round *Round) maskBuffer(encode func(encoded []int32, weight model.Weight) error) (*Update, error) {
	weight, err := round.participation.GetWeight()
	if err != nil {
		return nil, err
	}
	buffer := takeBuffer(round.participation.GetBufferLength())
	encoded := (*buffer)[:round.GetParameterCount()]
	var masked *submission.Update
	err = round.client.privacy.accountant.CheckWeight(round.opening, weight.SampleCount)
	if err == nil {
		err = encode(encoded, weight)
	}
	if err == nil {
		masked, err = round.participation.Mask(encoded)
	}
	if err == nil {
		masked.Provenance = *cmp.Or(round.provenance.Load(), &protocol.Provenance{})
		round.client.privacy.accountant.AdoptTotal(round.opening, round.participation.GetCharges())
		err = round.client.privacy.accountant.ChargeRound(round.opening)
	}
	if err != nil {
		bufferPool.Put(buffer)
		if errors.Is(err, ErrAlreadyMasked) {
			return nil, err
		}
		return nil, newOutcomeError(OutcomeRefused, round.GetNumber(), err)
	}
	round.client.privacy.lastMasked.Store(&maskedRound{round.opening, weight.SampleCount})
	return &Update{round: round, masked: masked, buffer: buffer}, nil
}

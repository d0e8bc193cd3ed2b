package simulation

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

// getStepSize returns the size of the workstation's step in each coordinate. It jumps in some rounds, and is huge at
// faulty hospitals and at one honest outlier.
func (current *participation) getStepSize(world *world) float64 {
	const stream, outlierFactor = 44, 1 << 12
	random := rand.New(rand.NewPCG(world.schedule.Seed+current.round/2, stream))
	stepSize := math.Ldexp(1, random.IntN(12)-6)
	if current.isOverstating() || world.schedule.Seed%2 == 0 && current.id == 0 {
		return stepSize * outlierFactor
	}
	return stepSize
}

// isOverstating holds for the workstations of at most f hospitals.
func (workstation *workstation) isOverstating() bool {
	return !workstation.home.isMember() && !workstation.home.hospital.isCorrect()
}

// encodeStep overwrites values with a trained model from the real encoder.
func (current *participation) encodeStep(world *world, values []int32, weight model.Weight) model.Clipping {
	global := world.history.artifacts[current.opening.Model]
	file, err := safetensors.Parse(slices.Clone(global))
	requireNoError(err, "parse a model")
	stepSize := current.getStepSize(world)
	for value := range slices.Chunk(file.Tensors[0].Data, 4) {
		step := float32(stepSize) * (1 + current.secretRandom.Float32())
		trained := math.Float32frombits(binary.LittleEndian.Uint32(value)) + step
		binary.LittleEndian.PutUint32(value, math.Float32bits(trained))
	}
	trained, err := safetensors.Encode(file)
	requireNoError(err, "encode a trained model")
	clipping, err := current.opening.Manifest.EncodeUpdate(values, global, trained, current.participation.GetEncoding(),
		weight, randomReader{current.secretRandom})
	requireNoError(err, "encode an update")
	return clipping
}

// checkRepetition follows each result. f hospitals and one honest outlier must not cause a repetition by clipping,
// and the first sum must not be released if all updates were clipped by a large factor.
func (history *history) checkRepetition(round *roundHistory) {
	world := history.world
	clippedHospitals := map[string]bool{}
	reportingHospitals := map[string]bool{}
	var isAnyPreserved, isAnyInexact bool
	for workstation := range round.credits {
		clipping := round.clippings[workstation]
		if clipping.IsClipped() && !workstation.isOverstating() {
			clippedHospitals[workstation.home.name] = true
		}
		isAnyInexact = isAnyInexact ||
			clipping.Formats.GetFormat(0)&model.FormatInexact != 0 && !workstation.isOverstating()
		// Only an upload to the own gateway carries a report.
		_, isLive := workstation.liveSince[round.opening.Round]
		if hospital := workstation.home.hospital; isLive && hospital.hasCorrectGateways() && hospital.IsFirewalled {
			reportingHospitals[workstation.home.name] = true
		}
		isAnyPreserved = isAnyPreserved || !clipping.IsClipped() || clipping.Factor > 1.0/8
	}
	if round.result.IsRepeated {
		world.count("rounds repeated")
		if len(clippedHospitals) < 2 && !isAnyInexact || round.hasReleasedShares {
			world.fail("round %d is repeated with clipping at the honest hospitals %v, expected at least 2 or an "+
				"inexact update",
				round.opening.Round, clippedHospitals)
		}
		return
	}
	// The reports of faulty gateways may be too low, so only 2f+1 true ones force a repetition.
	if round.hasReleasedShares && !isAnyPreserved &&
		len(reportingHospitals) > 2*identity.GetFaultLimit(round.hospitalCount) {
		world.fail("round %d is released although each update was clipped by a factor of 8", round.opening.Round)
	}
}

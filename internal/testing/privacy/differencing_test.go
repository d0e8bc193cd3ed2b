package privacy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const featureCount = 100

// regression is the smallest consortium, where noise covers least. Its workstations have deterministic trainers,
// except for the first, which is faulty. The last one is the victim.
type regression struct {
	*nodetest.Cluster
	noiseSource *rand.ChaCha8
}

func newRegression(t *testing.T, isWithoutNoise bool) *regression {
	cluster := nodetest.NewClusterOfSize(t, 4, 1, featureCount, func(settings *membership.Settings) {
		if !isWithoutNoise {
			settings.Privacy = ""
		}
	})
	return &regression{cluster, rand.NewChaCha8([32]byte{})}
}

func getCoefficients(file []byte) []uint32 {
	return field.AsVector[uint32](file[len(file)-4*featureCount:])
}

// trainRegression takes one gradient step of a logistic regression on the fixed data of workstation.
func trainRegression(global []byte, workstation uint32) (trained []byte, step []float64) {
	const sampleCount, learningRate = 50, 0.5
	trained = slices.Clone(global)
	coefficients := getCoefficients(trained)
	step = make([]float64, featureCount)
	sample := make([]float64, featureCount)
	random := rand.New(rand.NewPCG(1, uint64(workstation)))
	for range sampleCount {
		var logit, score float64
		for index := range sample {
			sample[index] = random.NormFloat64()
			logit += float64(math.Float32frombits(coefficients[index])) * sample[index]
			score += sample[index]
		}
		residual := (1+math.Copysign(1, score))/2 - 1/(1+math.Exp(-logit))
		for index, value := range sample {
			step[index] += learningRate * residual * value / sampleCount
		}
	}
	for index, bits := range coefficients {
		coefficients[index] = math.Float32bits(math.Float32frombits(bits) + float32(step[index]))
	}
	return trained, step
}

// observation is what the faulty workstation learns from a round, and the step that it tries to learn.
type observation struct {
	*auditlog.RoundResult
	honestSum  []int32
	victimStep []float64
	// unit is the difference that one integer of honestSum encodes, up to a constant factor.
	unit float64
}

func (consortium *regression) fetchArtifact(digest wire.Digest) []byte {
	faulty := consortium.Workstations[0]
	return slices.Clone(faulty.Home.Call(faulty.Key,
		protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}).Body)
}

// maskTrainedStep encodes and masks as package workstation does.
func (consortium *regression) maskTrainedStep(workstation *nodetest.Workstation) (step []float64) {
	_, weight, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	consortium.RequireNoError(err)
	global := consortium.fetchArtifact(workstation.Opening.Model)
	trained, step := trainRegression(global, workstation.ID)
	// The last bit of one value differs between rounds, as with a GPU's order of summation.
	getCoefficients(trained)[0] ^= uint32(workstation.GetRound() % 2)
	workstation.Plaintext = make([]int32, featureCount)
	clipping, err := workstation.Opening.Manifest.EncodeUpdate(
		workstation.Plaintext, global, trained, workstation.Participation.GetEncoding(), weight, consortium.noiseSource)
	consortium.RequireNoError(err)
	workstation.NormLevels = clipping.Levels
	workstation.Update, err = workstation.Participation.Mask(slices.Clone(workstation.Plaintext))
	consortium.RequireNoError(err)
	return step
}

// observeRound runs a round with faultyUpdate, which may exceed its budget.
func (consortium *regression) observeRound(faultyUpdate []int32, isVictimAbsent bool) (observed observation) {
	credited := consortium.Workstations
	consortium.CheckIn(credited...)
	faulty := credited[0]
	_, _, err := faulty.Participation.VerifyRoster(faulty.FetchRoster(faulty.Home))
	consortium.RequireNoError(err)
	global := consortium.fetchArtifact(faulty.Opening.Model)
	limits, err := faulty.Opening.Manifest.ListNormLimits(global, faulty.Participation.GetEncoding())
	consortium.RequireNoError(err)
	// The session checks the norm at once but masks lazily, so the buffer is filled in between.
	buffer := make([]int32, featureCount)
	faulty.Update, err = faulty.Participation.Mask(buffer)
	consortium.RequireNoError(err)
	copy(buffer, faultyUpdate)
	faulty.Plaintext = slices.Clone(buffer)
	for _, workstation := range credited[1:] {
		observed.victimStep = consortium.maskTrainedStep(workstation)
	}
	if isVictimAbsent {
		credited = credited[:len(credited)-1]
	}
	consortium.Upload(credited...)
	observed.RoundResult = consortium.RequirePublished(credited...)
	const defaultScale = 1 << 26
	scale := cmp.Or(faulty.Participation.GetEncoding().ScaleLimit, defaultScale)
	observed.unit = limits["parameters"] / float64(scale)
	observed.honestSum = field.AsVector[int32](consortium.fetchArtifact(observed.AggregateDigest))
	for index, value := range faultyUpdate {
		observed.honestSum[index] -= value
	}
	return observed
}

// checkDifference reports whether the difference of two sums is the victim's step with a relative error below 1%.
// Otherwise the error must exceed 0.5, even for the best multiple of the difference, which the attacker cannot know.
func checkDifference(t *testing.T, withVictim, withoutVictim observation) (isExposed bool) {
	var product, differenceSquare, stepSquare float64
	for index, value := range withVictim.victimStep {
		difference := float64(withVictim.honestSum[index])*withVictim.unit -
			float64(withoutVictim.honestSum[index])*withoutVictim.unit
		product += difference * value
		differenceSquare += difference * difference
		stepSquare += value * value
	}
	relativeError := math.Sqrt(max(0, 1-product*product/differenceSquare/stepSquare))
	t.Logf("relativeError=%.2g", relativeError)
	isExposed = relativeError < 0.01
	if isHidden := relativeError > 0.5; !isExposed && !isHidden {
		t.Errorf("relativeError=%.2g, expected more than 0.5", relativeError)
	}
	return isExposed
}

// The faulty workstation subtracts the previous honest sum, so the model converges to a constant.
func TestDifferencingWithACancellingUpdate(t *testing.T) {
	runWithControl(t, "no noise", func(t *testing.T, isControl bool) bool {
		const roundCount = 9
		consortium := newRegression(t, isControl)
		faultyUpdate := make([]int32, featureCount)
		var previous, current observation
		for number := 1; number <= roundCount; number++ {
			previous = current
			current = consortium.observeRound(faultyUpdate, number == roundCount)
			for index, value := range current.honestSum {
				faultyUpdate[index] = -value
			}
		}
		return checkDifference(t, previous, current)
	})
}

var oversizedUpdate = []int32{3 << 28}

func TestDifferencingAfterASkippedRound(t *testing.T) {
	runWithControl(t, "no noise", func(t *testing.T, isControl bool) bool {
		consortium := newRegression(t, isControl)
		first := consortium.observeRound(oversizedUpdate, false)
		second := consortium.observeRound(nil, true)
		if first.IsModelApplied || !second.IsModelApplied {
			t.Errorf("results are %+v and %+v, expected training to resume after one skipped round", first, second)
		}
		return checkDifference(t, first, second)
	})
}

func TestDifferencingAfterARollback(t *testing.T) {
	runWithControl(t, "no noise", func(t *testing.T, isControl bool) bool {
		consortium := newRegression(t, isControl)
		restored := consortium.fetchArtifact(consortium.observeRound(nil, false).ModelDigest)
		withVictim := consortium.observeRound(nil, false)
		consortium.ReplaceModel(restored)
		return checkDifference(t, withVictim, consortium.observeRound(nil, true))
	})
}

package privacy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// regression is a differencing consortium whose deterministic trainers depend on the model, so that an attacker must
// first have one model trained twice.
type regression struct {
	differencing
	noiseSource *rand.ChaCha8
}

func newRegression(t *testing.T, privacy membership.Privacy) *regression {
	cluster := nodetest.NewClusterOfSize(t, 4, 1, differencingParameterCount, func(settings *membership.Settings) {
		settings.Privacy = privacy
		if privacy == membership.PrivacyDifferential {
			// The budget is large, and clip_norm is near the norm of a step, so the noise is small.
			settings.PrivacyUnit, settings.ClipNorm, settings.NormLimit = differential.Workstation, 0.25, 0
			settings.RoundRho, settings.MaxRho = differential.One, 100*differential.One
			settings.NoiseSurvivorFraction = differential.One / 2
			return
		}
		settings.NormLimit = 1
		if privacy == membership.PrivacyCohort {
			settings.Cohort = membership.FormatCohort(listCohortNames(4))
		}
	})
	return &regression{differencing{Cluster: cluster}, rand.NewChaCha8([32]byte{})}
}

// trainRegression takes one gradient step of a logistic regression on the fixed data of workstation.
func trainRegression(global []byte, workstation uint32) (trained []byte, step []float64) {
	const sampleCount, learningRate = 50, 0.1
	trained = slices.Clone(global)
	coefficients := getParameterBits(trained)
	step = make([]float64, differencingParameterCount)
	sample := make([]float64, differencingParameterCount)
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

// maskTrainedStep encodes and masks as package workstation does.
func (consortium *regression) maskTrainedStep(workstation *nodetest.Workstation, global []byte) (step []float64) {
	_, weight, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	consortium.RequireNoError(err)
	trained, step := trainRegression(global, workstation.ID)
	encoded := make([]int32, workstation.Opening.GetUpdateLength())
	manifest, encoding := &workstation.Opening.Manifest, workstation.Participation.GetEncoding()
	if encoding.HasNoise() {
		_, err = manifest.EncodeNoisyUpdate(encoded, global, trained, encoding, weight, nodetest.SampleCount,
			consortium.noiseSource)
	} else {
		_, err = manifest.EncodeUpdate(encoded, global, trained, encoding, weight, consortium.noiseSource)
	}
	consortium.RequireNoError(err)
	workstation.Update, err = workstation.Participation.Mask(encoded)
	consortium.RequireNoError(err)
	return step
}

// observation is what the faulty workstation learns from a round, and the step that it tries to learn.
type observation struct {
	*auditlog.RoundResult
	// honestSum is nil if the round has released nothing.
	honestSum  []int32
	victimStep []float64
}

// observeSum runs a round with faultyUpdate, which may exceed its budget.
func (consortium *regression) observeSum(faultyUpdate []int32, isVictimAbsent bool) (observed observation) {
	credited := consortium.Workstations
	consortium.CheckIn(credited...)
	faulty := credited[0]
	_, _, err := faulty.Participation.VerifyRoster(faulty.FetchRoster(faulty.Home))
	consortium.RequireNoError(err)
	// Mask checks the norm at once but masks lazily, so the buffer is filled in between.
	buffer := make([]int32, faulty.Opening.GetUpdateLength())
	faulty.Update, err = faulty.Participation.Mask(buffer)
	consortium.RequireNoError(err)
	copy(buffer, faultyUpdate)
	global := consortium.fetchModel(faulty.Opening.Model)
	for _, workstation := range credited[1:] {
		observed.victimStep = consortium.maskTrainedStep(workstation, global)
	}
	if isVictimAbsent {
		credited = credited[:victimID]
	}
	consortium.Upload(credited...)
	observed.RoundResult = consortium.WaitForResult(faulty)
	if observed.Outcome == auditlog.OutcomePublished {
		aggregate := field.AsVector[int32](consortium.fetchModel(observed.AggregateDigest))
		observed.honestSum = aggregate[:differencingParameterCount]
		for index, value := range faultyUpdate {
			observed.honestSum[index] -= value
		}
	}
	return observed
}

// measureRelativeError returns that of the linear combination of both sums that is closest to the victim's step. An
// attacker can do no better, whatever the units of the two rounds.
func measureRelativeError(withVictim, withoutVictim observation) float64 {
	var first, second, mixed, firstProduct, secondProduct, stepSquare float64
	for index, step := range withVictim.victimStep {
		left, right := float64(withVictim.honestSum[index]), float64(withoutVictim.honestSum[index])
		first += left * left
		second += right * right
		mixed += left * right
		firstProduct += left * step
		secondProduct += right * step
		stepSquare += step * step
	}
	projectionSquare := (second*firstProduct*firstProduct - 2*mixed*firstProduct*secondProduct +
		first*secondProduct*secondProduct) / (first*second - mixed*mixed)
	return math.Sqrt(max(0, 1-projectionSquare/stepSquare))
}

// runUnderEachPolicy requires that attack exposes the victim's step under privacy=exact, and under no other policy.
func runUnderEachPolicy(t *testing.T, attack func(*testing.T, *regression) (withVictim, withoutVictim observation)) {
	t.Parallel()
	for _, privacy := range []membership.Privacy{
		membership.PrivacyExact, membership.PrivacyCohort, membership.PrivacyDifferential,
	} {
		t.Run(string(privacy), func(t *testing.T) {
			withVictim, withoutVictim := attack(t, newRegression(t, privacy))
			if withVictim.honestSum == nil || withoutVictim.honestSum == nil != (privacy == membership.PrivacyCohort) {
				t.Fatalf("the results are %+v and %+v, expected an abort only of the cohort's round without the victim",
					withVictim.RoundResult, withoutVictim.RoundResult)
			}
			if privacy == membership.PrivacyCohort {
				return
			}
			relativeError := measureRelativeError(withVictim, withoutVictim)
			t.Logf("relativeError=%.2g", relativeError)
			if isExact := privacy == membership.PrivacyExact; isExact && !(relativeError < 0.01) ||
				!isExact && !(relativeError > 0.5) {
				t.Errorf("relativeError=%.2g, expected below 0.01 without noise and above 0.5 with it", relativeError)
			}
		})
	}
}

// The faulty workstation subtracts the previous honest sum, so the model converges to a constant.
func TestDifferencingWithACancellingUpdate(t *testing.T) {
	runUnderEachPolicy(t, func(_ *testing.T, consortium *regression) (withVictim, withoutVictim observation) {
		faultyUpdate := make([]int32, differencingParameterCount)
		for range 8 {
			withVictim = consortium.observeSum(faultyUpdate, false)
			for index, value := range withVictim.honestSum {
				faultyUpdate[index] = -value
			}
		}
		return withVictim, consortium.observeSum(faultyUpdate, true)
	})
}

func TestDifferencingAfterASkippedRound(t *testing.T) {
	runUnderEachPolicy(t, func(t *testing.T, consortium *regression) (withVictim, withoutVictim observation) {
		withVictim = consortium.observeSum([]int32{3 << 28}, false)
		if withVictim.IsModelApplied {
			t.Fatalf("the first result is %+v, expected a skipped round", withVictim.RoundResult)
		}
		return withVictim, consortium.observeSum(nil, true)
	})
}

func TestDifferencingAfterARollback(t *testing.T) {
	runUnderEachPolicy(t, func(_ *testing.T, consortium *regression) (withVictim, withoutVictim observation) {
		restored := consortium.fetchModel(consortium.observeSum(nil, false).ModelDigest)
		withVictim = consortium.observeSum(nil, false)
		consortium.ReplaceModel(restored)
		return withVictim, consortium.observeSum(nil, true)
	})
}

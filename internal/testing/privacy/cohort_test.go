package privacy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const (
	differencingParameterCount = 1000
	// Workstation 0 is faulty, and sends zeros. The others send the same update in each round.
	victimID = 3
	// An estimate with this cosine to the victim's update has recovered it. Unrelated vectors give about 0.03.
	recoveredCosine, unrelatedCosine = 0.999, 0.2
)

// differencing is a consortium whose faulty hospital subtracts the published models of two rounds.
type differencing struct {
	*nodetest.Cluster
	// sampleCounts is indexed by workstation ID.
	sampleCounts []uint32
}

func listCohortNames(count int) (names []string) {
	for id := range count {
		names = append(names, fmt.Sprint("workstation-", id))
	}
	return names
}

func newDifferencing(t *testing.T, privacy membership.Privacy) *differencing {
	cluster := nodetest.NewClusterOfSize(t, 4, 1, differencingParameterCount, func(settings *membership.Settings) {
		settings.Privacy = privacy
		settings.NormLimit = 1
		if privacy == membership.PrivacyCohort {
			settings.Cohort = membership.FormatCohort(listCohortNames(4))
		}
	})
	return &differencing{cluster, []uint32{1, 1, 2, nodetest.SampleCount}}
}

func computeUpdate(workstation uint32) []float64 {
	update := make([]float64, differencingParameterCount)
	random := rand.New(rand.NewPCG(1, uint64(workstation)))
	for index := range update {
		update[index] = 0.01 * random.NormFloat64() * min(1, float64(workstation))
	}
	return update
}

func getParameterBits(file []byte) []uint32 {
	return field.AsVector[uint32](file[len(file)-4*differencingParameterCount:])
}

func (consortium *differencing) fetchModel(digest wire.Digest) []byte {
	faulty := consortium.Workstations[0]
	request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}
	return slices.Clone(faulty.Home.Call(faulty.Key, request).Body)
}

func (consortium *differencing) checkIn(workstations []*nodetest.Workstation) {
	for _, workstation := range workstations {
		workstation.Prepare(workstation.Home)
		var err error
		workstation.Participation, err = submission.NewParticipation(
			workstation.Trust, workstation.Key, workstation.Opening, workstation.Enrollment)
		consortium.RequireNoError(err)
		workstation.CheckIn, err = workstation.Participation.MakeCheckIn(
			workstation.NewSecretSource(), consortium.sampleCounts[workstation.ID])
		consortium.RequireNoError(err)
		workstation.StartCheckIn(workstation.Home)
	}
	consortium.RequireSuccess(workstations...)
}

// maskUpdate encodes and masks as package workstation does, and returns the weight, which is public.
func (consortium *differencing) maskUpdate(workstation *nodetest.Workstation, global []byte) uint64 {
	_, weight, err := workstation.Participation.VerifyRoster(workstation.FetchRoster(workstation.Home))
	consortium.RequireNoError(err)
	trained := slices.Clone(global)
	parameters := getParameterBits(trained)
	for index, difference := range computeUpdate(workstation.ID) {
		parameters[index] = math.Float32bits(math.Float32frombits(parameters[index]) + float32(difference))
	}
	encoded := make([]int32, workstation.Opening.GetUpdateLength())
	_, err = workstation.Opening.Manifest.EncodeUpdate(encoded, global, trained,
		workstation.Participation.GetEncoding(), weight, workstation.NewSecretSource())
	consortium.RequireNoError(err)
	workstation.Update, err = workstation.Participation.Mask(encoded)
	consortium.RequireNoError(err)
	return weight.SampleCount
}

// observeRound returns the weighted sum of the updates, which is zero if the round has released nothing. Only the first
// checkInCount workstations check in, and the first uploadCount of them upload.
func (consortium *differencing) observeRound(checkInCount, uploadCount int) ([]float64, *auditlog.RoundResult) {
	faulty := consortium.Workstations[0]
	consortium.checkIn(consortium.Workstations[:checkInCount])
	global := consortium.fetchModel(faulty.Opening.Model)
	var creditedWeight uint64
	if faulty.FetchRoster(faulty.Home).Refusal == nil {
		for _, workstation := range consortium.Workstations[:uploadCount] {
			creditedWeight += consortium.maskUpdate(workstation, global)
		}
		consortium.Upload(consortium.Workstations[:uploadCount]...)
	}
	result := consortium.WaitForResult(faulty)
	sum := make([]float64, differencingParameterCount)
	before := getParameterBits(global)
	for index, bits := range getParameterBits(consortium.fetchModel(result.ModelDigest)) {
		sum[index] = float64(creditedWeight) * float64(math.Float32frombits(bits)-math.Float32frombits(before[index]))
	}
	return sum, result
}

// measureRecovery returns the absolute cosine between the victim's update and the difference of two sums.
func measureRecovery(first, second []float64) float64 {
	var product, squaredNorm, victimSquaredNorm float64
	for index, value := range computeUpdate(victimID) {
		difference := first[index] - second[index]
		product += difference * value
		squaredNorm += difference * difference
		victimSquaredNorm += value * value
	}
	return math.Abs(product) / math.Sqrt(max(squaredNorm, math.SmallestNonzeroFloat32)*victimSquaredNorm)
}

func TestCohortReleasesNoRoundWithoutTheVictim(t *testing.T) {
	for name, checkInCount := range map[string]int{"no check-in": victimID, "no upload": victimID + 1} {
		t.Run(name, func(t *testing.T) {
			control := newDifferencing(t, membership.PrivacyExact)
			control.sampleCounts = []uint32{2, 2, 2, 2}
			complete, _ := control.observeRound(4, 4)
			partial, _ := control.observeRound(checkInCount, victimID)
			if cosine := measureRecovery(complete, partial); cosine < recoveredCosine {
				t.Errorf("privacy=exact: the attack has cosine %.4f, expected at least %g", cosine, recoveredCosine)
			}

			consortium := newDifferencing(t, membership.PrivacyCohort)
			consortium.sampleCounts = control.sampleCounts
			if _, result := consortium.observeRound(4, 4); !result.IsModelApplied {
				t.Fatalf("the complete round has result %+v, expected an applied model", result)
			}
			consortium.RunFor(time.Second)
			consortium.Delivered = nil
			_, result := consortium.observeRound(checkInCount, victimID)
			if result.Outcome != auditlog.OutcomeAborted || !strings.Contains(result.AbortReason, "is workstation-3") {
				t.Errorf("the round without the victim has result %+v, expected an abort that names it", result)
			}
			for _, envelope := range consortium.Delivered {
				if len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0 {
					t.Fatalf("validator %d has released its shares of the round without the victim", envelope.From)
				}
			}
		})
	}
}

func (consortium *differencing) applySettings(settings map[string]string) {
	consortium.ApproveChange(governance.Change{Kind: governance.SetSettings, Settings: settings})
	consortium.RunFor(nodetest.PhaseTimeout)
}

// The faulty hospital unmasks the aggregate of a skipped round too, so that round must freeze the weights.
func TestSkippedFirstRoundFreezesTheWeights(t *testing.T) {
	consortium := newDifferencing(t, membership.PrivacyCohort)
	faulty := consortium.Workstations[0]
	consortium.checkIn(consortium.Workstations)
	global := consortium.fetchModel(faulty.Opening.Model)
	var firstWeight uint64
	for _, workstation := range consortium.Workstations[1:] {
		firstWeight = consortium.maskUpdate(workstation, global)
	}
	// Mask checks the norm at once but masks lazily, so the buffer is filled in between.
	_, _, err := faulty.Participation.VerifyRoster(faulty.FetchRoster(faulty.Home))
	consortium.RequireNoError(err)
	buffer := make([]int32, faulty.Opening.GetUpdateLength())
	faulty.Update, err = faulty.Participation.Mask(buffer)
	consortium.RequireNoError(err)
	buffer[0] = 3 << 28
	consortium.Upload(consortium.Workstations...)
	result := consortium.WaitForResult(faulty)
	if result.Outcome != auditlog.OutcomePublished || result.IsModelApplied {
		t.Fatalf("the first round has result %+v, expected a skipped one", result)
	}
	consortium.sampleCounts[0] = nodetest.SampleCount
	consortium.checkIn(consortium.Workstations)
	if weight := consortium.maskUpdate(consortium.Workstations[victimID], global); weight != firstWeight {
		t.Errorf("the victim's weight is %d, expected %d as in the skipped round", weight, firstWeight)
	}
}

// The victim's 10 samples are capped at 4 times the third largest count, which the faulty one moves from 1 to 2.
func TestCohortFreezesTheWeightCap(t *testing.T) {
	setCohort := func(consortium *differencing, count int) {
		consortium.applySettings(map[string]string{"cohort": membership.FormatCohort(listCohortNames(count))})
	}
	measureAttack := func(privacy membership.Privacy, betweenRounds func(*differencing)) float64 {
		consortium := newDifferencing(t, privacy)
		first, _ := consortium.observeRound(4, 4)
		betweenRounds(consortium)
		consortium.sampleCounts[0] = nodetest.SampleCount
		second, result := consortium.observeRound(4, 4)
		if !result.IsModelApplied || result.SampleCount != 23 {
			t.Fatalf("privacy=%s: the second round has result %+v, expected a model and 23 credited samples",
				privacy, result)
		}
		return measureRecovery(first, second)
	}
	if cosine := measureAttack(membership.PrivacyExact, func(*differencing) {}); cosine < recoveredCosine {
		t.Errorf("privacy=exact: the attack has cosine %.4f, expected at least %g", cosine, recoveredCosine)
	}
	for name, betweenRounds := range map[string]func(*differencing){
		"the next round":   func(*differencing) {},
		"an aborted round": func(consortium *differencing) { consortium.observeRound(3, 3) },
		"a vote for another cohort and back": func(consortium *differencing) {
			setCohort(consortium, 3)
			setCohort(consortium, 4)
		},
		"a vote for exact and back": func(consortium *differencing) {
			consortium.applySettings(map[string]string{"privacy": "exact"})
			consortium.applySettings(map[string]string{
				"privacy": "cohort", "cohort": membership.FormatCohort(listCohortNames(4)),
			})
		},
		"a new cap ratio, limit and mask layer": func(consortium *differencing) {
			consortium.applySettings(map[string]string{
				"weight_cap_ratio": "9", "norm_limit": "2", "mask_layer_count": "2",
			})
		},
		"a return to an earlier model": func(consortium *differencing) {
			consortium.ReplaceModel(consortium.fetchModel(consortium.Workstations[0].Opening.Model))
		},
		"a suspension": func(consortium *differencing) {
			name := consortium.Genesis.Membership.Hospitals[0].Name
			for _, kind := range []governance.Kind{governance.SuspendHospital, governance.ResumeHospital} {
				consortium.ApproveChange(governance.Change{Kind: kind, Name: name})
				consortium.RunFor(nodetest.PhaseTimeout)
			}
		},
	} {
		cosine := measureAttack(membership.PrivacyCohort, betweenRounds)
		t.Logf("after %s: cosine=%.3f", name, cosine)
		if cosine > unrelatedCosine {
			t.Errorf("after %s, the attack has cosine %.4f, expected at most %g", name, cosine, unrelatedCosine)
		}
	}
}

func TestRoundDoesNotWaitForARefusingHospital(t *testing.T) {
	consortium := newDifferencing(t, membership.PrivacyCohort)
	ledgerID := consortium.Genesis.ComputeLedgerID()
	consortium.ApproveChange(governance.Change{
		Kind: governance.SetSettings, Settings: map[string]string{"privacy": "exact"},
	})
	for _, validator := range consortium.Validators[:victimID] {
		policy := membership.Policy{Privacy: membership.PrivacyExact}
		acceptance := membership.SignAcceptance(validator.Key, ledgerID, policy, 1)
		validator.SubmitAction(&governance.Action{Accept: acceptance})
	}
	consortium.RunFor(2 * nodetest.PhaseTimeout)

	victim := consortium.Workstations[victimID]
	victim.Prepare(victim.Home)
	for _, gateway := range []*nodetest.Validator{victim.Home, consortium.Validators[0]} {
		victim.StartCheckIn(gateway)
		consortium.WaitForResponses(victim)
		if victim.Response.Refusal == nil {
			t.Errorf("validator %d admits a workstation of the refusing hospital", gateway.Index)
		}
	}
	startedAt := consortium.GetTime()
	_, result := consortium.observeRound(victimID, victimID)
	if duration := consortium.GetTime().Sub(startedAt); !result.IsModelApplied || duration >= nodetest.PhaseTimeout {
		t.Errorf("the round took %v and has result %+v, expected a model before any timeout", duration, result)
	}
}

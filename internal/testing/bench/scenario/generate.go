package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// Generate draws a valid scenario with at most maxHospitalCount hospitals. Its validator faults have at most f
// targets in all, and its expectations follow from the protocol's promises.
func Generate(seed uint64, maxHospitalCount int) (*Scenario, error) {
	if err := checkRange("the maximum hospital count", maxHospitalCount, membership.MinValidators,
		membership.MaxValidators); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	scenario := &Scenario{
		Name:           fmt.Sprint("random-", seed),
		Seed:           seed,
		Hospitals:      drawHospitals(random, maxHospitalCount),
		ParameterCount: int(math.Pow(10, 2+3*random.Float64())),
		RoundCount:     2 + random.IntN(3),
		Arrival: Arrival{
			Distribution: drawElement(random, []string{ArrivalBurst, ArrivalUniform, ArrivalLognormal}),
		},
	}
	scenario.CheckInTimeout = Seconds(8 + len(scenario.Hospitals)/8)
	scenario.SubmitTimeout = Seconds(15 + len(scenario.Hospitals)/6)
	if scenario.Arrival.Distribution != ArrivalBurst {
		scenario.Arrival.Spread = drawSeconds(random, 0.5, 5)
	}
	scenario.drawValidatorFaults(random)
	scenario.drawWorkstationFaults(random)
	for round := 1; round <= scenario.RoundCount; round++ {
		scenario.Expect.Outcomes = append(scenario.Expect.Outcomes, scenario.predictOutcome(round))
	}
	return scenario, scenario.Validate()
}

// drawHospitals returns Zipf-distributed sizes in random order.
func drawHospitals(random *rand.Rand, maxHospitalCount int) []int {
	sizes := make([]int, min(maxHospitalCount,
		drawElement(random, []int{4, 5, 7, 10, 13, 21, 31, 45, 60, maxHospitalCount})))
	meanSize, exponent, weightSum := float64(8+random.IntN(33)), drawElement(random, []float64{0, 0.5, 0.9}), 0.0
	for rank := range sizes {
		weightSum += math.Pow(float64(rank+1), -exponent)
	}
	for rank, index := range random.Perm(len(sizes)) {
		sizes[index] = int(math.Ceil(meanSize * float64(len(sizes)) * math.Pow(float64(rank+1), -exponent) / weightSum))
	}
	return sizes
}

func (scenario *Scenario) drawValidatorFaults(random *rand.Rand) {
	faultLimit := identity.GetFaultLimit(len(scenario.Hospitals))
	candidates := random.Perm(len(scenario.Hospitals))[:drawElement(random,
		[]int{faultLimit, 1 + random.IntN(faultLimit)})]
	for len(candidates) > 0 {
		targetCount := 1 + random.IntN((len(candidates)+1)/2)
		fault := ValidatorFault{
			Kind:       drawElement(random, validatorFaultKinds),
			Validators: Targets{Indexes: slices.Sorted(slices.Values(candidates[:targetCount]))},
			Round:      1 + random.IntN(scenario.RoundCount),
			Phase: drawElement(random, []protocol.Phase{
				protocol.PhaseCheckIn, protocol.PhaseSubmit, protocol.PhaseRecovery,
			}).String(),
			Delay: drawElement(random, []Seconds{0, drawSeconds(random, 0, 2)}),
		}
		candidates = candidates[targetCount:]
		if fault.Kind.IsDishonest() {
			fault.Phase, fault.Delay = protocol.PhaseCheckIn.String(), 0 // A whole round gives it the chance to act.
		} else if fault.Kind == WipeDisk || fault.Kind == RollbackDisk || random.IntN(4) > 0 {
			fault.Duration = new(drawSeconds(random, 1, 8))
		}
		if targetCount == 1 && (fault.Kind == Kill || fault.Kind == Pause) && len(candidates) == 0 &&
			random.IntN(2) == 0 {
			fault.Validators = Targets{IsLeader: true}
		}
		scenario.ValidatorFaults = append(scenario.ValidatorFaults, fault)
	}
}

func (scenario *Scenario) drawWorkstationFaults(random *rand.Rand) {
	if random.IntN(6) == 0 {
		scenario.WorkstationFaults = append(scenario.WorkstationFaults,
			WorkstationFault{
				Kind: DropAfterMasking, Fraction: 0.97, Rounds: []int{1 + random.IntN(scenario.RoundCount)},
			})
	}
	dropoutIndex := len(scenario.WorkstationFaults)
	scenario.WorkstationFaults = append(scenario.WorkstationFaults,
		WorkstationFault{Kind: DropAfterMasking, Fraction: 0.02})
	for _, kind := range workstationFaultKinds {
		if kind != DropAfterMasking && random.IntN(2) == 0 {
			scenario.WorkstationFaults = append(scenario.WorkstationFaults,
				WorkstationFault{Kind: kind, Fraction: float64(1+random.IntN(3)) / 100})
		}
	}
	// With a dropout, a round lasts submit_timeout_s, which confines a timed fault to its round and the next.
	for percent := 3; !scenario.hasDropoutInEachRound(); percent++ {
		scenario.WorkstationFaults[dropoutIndex].Fraction = float64(percent) / 100
	}
}

func (scenario *Scenario) hasDropoutInEachRound() bool {
	for round := 1; round <= scenario.RoundCount; round++ {
		if !slices.ContainsFunc(scenario.ListWorkstations(), func(workstation Workstation) bool {
			return scenario.GetWorkstationFault(round, workstation) == DropAfterMasking &&
				!scenario.IsListedAsFaulty(workstation.Hospital)
		}) {
			return false
		}
	}
	return true
}

func drawElement[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func drawSeconds(random *rand.Rand, low, high float64) Seconds {
	return Seconds(math.Round(10*(low+(high-low)*random.Float64())) / 10)
}

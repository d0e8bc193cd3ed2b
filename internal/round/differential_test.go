package round_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const testRoundRho differential.Decimal = 305_560

// newNoisyFixture has a budget for 3 rounds, of which 1 is spent.
func newNoisyFixture(enrolledCounts []int, parameterCount int) *fixture {
	snapshot := newSizedFixture(enrolledCounts).Snapshot
	manifest, _ := model.NewFlatModel(parameterCount)
	snapshot.Membership.Manifest = *manifest
	err := snapshot.Membership.Settings.Update(map[string]string{
		"privacy": "differential", "privacy_unit": "workstation", "clip_norm": "1",
		"round_rho": testRoundRho.String(), "max_rho": (3*testRoundRho + 1).String(),
	})
	if err != nil {
		panic(err)
	}
	snapshot.SpentRho = testRoundRho
	for index := range snapshot.Membership.Workstations {
		snapshot.Membership.Workstations[index].Name = fmt.Sprint("workstation-", index)
	}
	state, _ := round.Open(snapshot)
	return &fixture{State: state}
}

// openNextRound keeps the round's number, which the fixture's payloads state.
func (fixture *fixture) openNextRound() {
	fixture.next.Domain.Round = 1
	fixture.State, _ = round.Open(fixture.next)
}

func listCheckIns(counts []int) (sampleCounts [][]uint32) {
	for _, count := range counts {
		sampleCounts = append(sampleCounts, repeatValue(uint32(10), count))
	}
	return sampleCounts
}

// The first f=2 hospitals are faulty and subtract their own noise. The fewest permitted others survive.
func TestNoiseOfTheFewestSurvivorsHasTheChargedRho(t *testing.T) {
	const parameterCount = 200_000
	counts := []int{20, 20, 20, 20, 20, 3, 1}
	_, global := model.NewFlatModel(parameterCount)
	state := newNoisyFixture(counts, parameterCount)
	state.sealRoster(listCheckIns(counts))
	// The third hospital keeps 5 of 20 members, for a coverage of 4.25 = 0.85·(7 − 2).
	isCredited := func(position int) bool { return position < 45 || position >= 60 }
	if reason := state.closeUploads(isCredited); reason != "" {
		t.Fatal(reason)
	}
	encoding := state.GetEncoding()
	sum := make([]float64, parameterCount)
	update := make([]int32, parameterCount)
	random := rand.NewChaCha8([32]byte{})
	for position := 40; position < len(state.Roster.Members); position++ {
		if !isCredited(position) {
			continue
		}
		weight := state.Roster.GetMemberWeight(position)
		_, err := state.Study.Manifest.EncodeNoisyUpdate(update, global, global, encoding, weight, 10, random)
		if norm := model.ComputeNorm(update); err != nil || norm > state.Roster.GetMemberBudget(position) {
			t.Fatalf("position %d has err=%v and norm=%d, expected at most its budget", position, err, norm)
		}
		for index, value := range update {
			sum[index] += float64(value)
		}
	}
	variance := 0.0
	for _, value := range sum {
		variance += value * value / parameterCount
	}
	clipScale := math.Ldexp(float64(encoding.ClipScale), -differential.ScaleBits)
	// The sampling error of the ratio is 0.003.
	if ratio := clipScale * clipScale / (2 * variance) / testRoundRho.GetValue(); ratio < 0.98 || ratio > 1.005 {
		t.Errorf("the noise has %.4f times the charged rho, expected 0.98 to 1.005", ratio)
	}

	state = newNoisyFixture(counts, parameterCount)
	state.sealRoster(listCheckIns(counts))
	reason := state.closeUploads(func(position int) bool { return position != 44 && isCredited(position) })
	if !strings.Contains(reason, "too little noise") {
		t.Errorf("with one survivor less, the abort reason is %q, expected too little noise", reason)
	}
}

func TestFaultyHospitalsVoidOneRoundInSeventeen(t *testing.T) {
	counts := repeatValue(2, 7)
	isHonest := func(position int) bool { return position >= 4 }
	state := newNoisyFixture(counts, 10)
	state.sealRoster(listCheckIns(counts))
	if reason := state.closeUploads(isHonest); !strings.Contains(reason, "too little noise") ||
		state.next.LastLowCoverageRound != 17 {
		t.Fatalf("reason=%q, LastLowCoverageRound=%d; expected too little noise and 17",
			reason, state.next.LastLowCoverageRound)
	}
	state.openNextRound()
	state.sealRoster(listCheckIns(counts))
	if reason := state.closeUploads(isHonest); reason != "" || state.Roster.NoiseCoverage.String() != "2.55" {
		t.Errorf("reason=%q, NoiseCoverage=%v; expected a release with 0.85·3", reason, state.Roster.NoiseCoverage)
	}
}

func TestEveryPossibleReleaseIsCharged(t *testing.T) {
	counts := repeatValue(1, 4)
	applied := protocol.Result{IsModelApplied: true}
	endWith := func(kind protocol.PayloadKind, body any) func(*fixture) {
		return func(state *fixture) {
			state.closeUploads(selectAll)
			if spentRho := state.GetBudget().SpentRho; spentRho != 2*testRoundRho {
				t.Errorf("the close has spent_rho=%v, expected %v", spentRho, 2*testRoundRho)
			}
			state.executeQuorum(kind, body)
		}
	}
	for name, test := range map[string]struct {
		endRound     func(*fixture)
		outcome      string
		chargedCount differential.Decimal
	}{
		"applied": {endWith(protocol.PayloadResult, applied), auditlog.OutcomePublished, 1},
		"skipped": {endWith(protocol.PayloadResult, protocol.Result{}), auditlog.OutcomePublished, 1},
		"failed":  {endWith(protocol.PayloadFailureNotice, protocol.Notice{}), auditlog.OutcomeFailed, 1},
		"lost closure": {func(state *fixture) {
			notice := protocol.Notice{}
			state.execute(newPayload(0, protocol.PayloadFailureNotice, notice),
				newPayload(1, protocol.PayloadFailureNotice, notice))
		}, auditlog.OutcomeAborted, 1},
		"aborted": {func(state *fixture) {
			state.closeUploads(func(position int) bool { return position > 0 })
		}, auditlog.OutcomeAborted, 0},
	} {
		state := newNoisyFixture(counts, 10)
		state.sealRoster(listCheckIns(counts))
		test.endRound(state)
		expected := (1 + test.chargedCount) * testRoundRho
		if state.Result.Outcome != test.outcome || state.Result.Budget.SpentRho != expected ||
			state.next.SpentRho != expected || state.next.Membership.IsTrainingPaused() {
			t.Errorf("%s: result=%+v, SpentRho=%v; expected %s with %v and no pause",
				name, state.Result, state.next.SpentRho, test.outcome, expected)
		}
		if test.outcome == auditlog.OutcomeAborted && test.chargedCount == 1 {
			continue // No workstation is credited.
		}
		state.openNextRound()
		state.sealRoster(listCheckIns(counts))
		if actual := state.Roster.GetCharges(3).TotalRho; actual != test.chargedCount*testRoundRho {
			t.Errorf("%s: the next roster states rho=%v, expected %d rounds", name, actual, test.chargedCount)
		}
	}
}

func TestLedgerPausesAtItsBudgetAndKeepsItUnderAnotherPolicy(t *testing.T) {
	counts := repeatValue(1, 4)
	state := newNoisyFixture(counts, 10)
	runRound := func() {
		state.sealRoster(listCheckIns(counts))
		state.closeUploads(selectAll)
		state.executeQuorum(protocol.PayloadResult, protocol.Result{IsModelApplied: true})
	}
	runRound()
	state.openNextRound()
	runRound()
	state.openNextRound()
	if !state.Study.IsTrainingPaused() || state.Directory.GetEligibleHospital(0) >= 0 {
		t.Fatalf("the budget is %+v, and workstations can still check in", state.GetBudget())
	}
	if err := state.next.Membership.Settings.Update(map[string]string{"privacy": "exact"}); err != nil {
		t.Fatal(err)
	}
	state.next.Membership.IsBudgetExhausted = false
	state.openNextRound()
	runRound()
	if state.next.SpentRho != 3*testRoundRho || state.Result.Budget != nil {
		t.Errorf("after privacy=exact, SpentRho=%v, expected %v", state.next.SpentRho, 3*testRoundRho)
	}
}

func TestRoundAbortsIfTheNoiseDoesNotFit(t *testing.T) {
	counts := repeatValue(1, 4)
	state := newNoisyFixture(counts, 10)
	state.Study.Manifest.Tensors[0].Shape = []int{model.MaxParameterCount}
	state.Study.Settings.RoundRho = 1
	state.sealRoster(listCheckIns(counts))
	if state.Result == nil || !strings.Contains(state.Result.AbortReason, "raise round_rho") {
		t.Errorf("the result is %+v, expected an abort that names round_rho", state.Result)
	}
}

func TestOpeningStatesWhatWorkstationsHavePaidForAbortedRounds(t *testing.T) {
	counts := repeatValue(1, 4)
	state := newNoisyFixture(counts, 10)
	state.StudyState.NoiselessReleaseCount = 7
	requireAbortedCount := func(event string, count differential.Decimal) {
		t.Helper()
		state.openNextRound()
		opening, err := wire.Decode[protocol.Opening](state.OpeningBytes)
		if err != nil {
			t.Fatal(err)
		}
		expected := differential.Uncharged{AbortedRho: count * testRoundRho, NoiselessReleaseCount: 7}
		if opening.Uncharged != expected {
			t.Errorf("after %s: Uncharged=%+v, expected %+v", event, opening.Uncharged, expected)
		}
	}
	for count := range differential.Decimal(2) {
		state.sealRoster(listCheckIns(counts))
		state.closeUploads(func(position int) bool { return position == 0 })
		requireAbortedCount("an abort at the close", count+1)
	}
	state.sealRoster(listCheckIns(counts)[:1])
	requireAbortedCount("an abort without a roster", 2)
	state.sealRoster(listCheckIns(counts))
	state.closeUploads(selectAll)
	state.executeQuorum(protocol.PayloadResult, protocol.Result{IsModelApplied: true})
	requireAbortedCount("a release", 2)
}

func TestRoundsWithMoreNoiseAllowForDropoutsBesideAnAbsentHospital(t *testing.T) {
	checkIns := listCheckIns([]int{2, 2, 2, 2, 2, 2, 0})
	isHonest := func(position int) bool { return position >= 4 }
	state := newNoisyFixture(repeatValue(2, 7), 10)
	state.sealRoster(checkIns)
	requireText(t, "the first abort reason", state.closeUploads(isHonest), "too little noise")
	state.openNextRound()
	state.sealRoster(checkIns)
	requireText(t, "the second abort reason", state.closeUploads(isHonest), "")
}

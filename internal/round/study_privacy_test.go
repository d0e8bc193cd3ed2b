package round_test

import (
	"fmt"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// newSmallStudy has 13 validators, so f = 4 and study 0 would need 7 hospitals.
func newSmallStudy(t failer, hospitals []int, collusionLimit, workstationCount int, settings values) *studyLedger {
	ledger := newStudyLedger(t, 13, 1, workstationCount)
	change := newStudyChange("small", hospitals, settings)
	change.Plan.CollusionLimit = collusionLimit
	ledger.startStudy(change)
	return ledger
}

func TestRoundOfAStudyNeedsTwoHospitalsBeyondItsCollusionLimit(t *testing.T) {
	for _, test := range []struct {
		hospitals      []int
		collusionLimit int
		dropouts       []string
		expected       string
	}{
		{[]int{0, 1, 13}, 1, nil, ""},
		{[]int{0, 1, 13}, 1, []string{"h1-0"}, ""},
		{[]int{0, 1, 13}, 1, []string{"h1"}, "in 1 other hospitals, expected at least 2"},
		{[]int{0, 1, 2, 3, 4}, 2, []string{"h4"}, ""},
		{[]int{0, 1, 2, 3, 4}, 2, []string{"h3", "h4"}, "in 2 other hospitals, expected at least 3"},
	} {
		ledger := newSmallStudy(t, test.hospitals, test.collusionLimit, 2, newExactSettings())
		ledger.sealFullRoster()
		requireText(t, fmt.Sprint("the abort reason of ", test), ledger.closeUploads(test.dropouts...), test.expected)
	}
}

func TestSurvivorMinimumOfAStudyCountsOnlyItsHonestParticipants(t *testing.T) {
	// 80 workstations are outside the largest participant, and a quarter of them must survive.
	for survivorCount, expected := range map[int]string{10: "", 9: "18 workstations checked in outside the 1"} {
		ledger := newSmallStudy(t, []int{0, 1, 2}, 1, 40, values{"privacy": "exact", "min_survivor_fraction": "0.25"})
		counts := map[string]int{"h0": -40}
		ledger.checkIn(func(workstation *membership.Workstation) uint32 {
			counts[workstation.Hospital]++
			return uint32(max(0, min(1, survivorCount+1-counts[workstation.Hospital])))
		})
		ledger.sendNotices(protocol.PayloadRosterNotice)
		requireText(t, "the abort reason", ledger.closeUploads(), expected)
	}
}

// Validators outside the study choose the dropouts. They keep one edge between the two honest hospitals, and drop all
// other honest neighbors of its ends. Each survivor still has neighbors in two other hospitals.
func TestOutsideValidatorsCannotCutOffTwoWorkstationsForAParticipant(t *testing.T) {
	ledger := newSmallStudy(t, []int{0, 1, 2}, 1, 120, values{"privacy": "exact", "min_survivor_fraction": "0.01"})
	ledger.sealFullRoster()
	roster := ledger.Roster
	isHonest := func(position int) bool { return roster.Members[position].Hospital != 2 }
	neighbors := roster.Graph.ListNeighbors(0)
	partner := neighbors[slices.IndexFunc(neighbors, func(other int) bool {
		return roster.Members[other].Hospital == 1
	})]
	var dropouts []string
	for _, position := range slices.Concat(neighbors, roster.Graph.ListNeighbors(partner)) {
		if isHonest(position) && position != 0 && position != partner {
			dropouts = append(dropouts, ledger.Membership.Workstations[roster.Members[position].Workstation].Name)
		}
	}
	requireText(t, "the abort reason", ledger.closeUploads(dropouts...), "might not connect")
}

func TestWeightsOfAStudyFollowItsCollusionLimit(t *testing.T) {
	for _, test := range []struct {
		sampleCounts map[string]uint32
		expectedCap  uint32
	}{
		{map[string]uint32{"h0": 10, "h1": 10, "h2": 10, "h3": 10_000}, 40},
		{map[string]uint32{"h0": 10, "h1": 100, "h2": 100, "h3": 100}, 400},
	} {
		ledger := newSmallStudy(t, []int{0, 1, 2, 3}, 1, 1, newExactSettings())
		ledger.checkIn(func(workstation *membership.Workstation) uint32 {
			return test.sampleCounts[workstation.Hospital]
		})
		ledger.sendNotices(protocol.PayloadRosterNotice)
		requireEqual(t, "the weight cap", ledger.Roster.WeightCap, test.expectedCap)
	}
	// The floor lets the study publish without any one hospital.
	ledger := newSmallStudy(t, []int{0, 1, 2, 3}, 1, 1, newExactSettings())
	ledger.checkIn(func(workstation *membership.Workstation) uint32 {
		return map[string]uint32{"h0": 1, "h1": 1000, "h2": 1000, "h3": 1000}[workstation.Hospital]
	})
	ledger.sendNotices(protocol.PayloadRosterNotice)
	requireEqual(t, "the weight floor", ledger.Roster.WeightFloor, 32)
	requireText(t, "the abort reason", ledger.closeUploads("h3"), "")
}

func TestOnlyMoreParticipantsThanTheCollusionLimitMoveTheNormLimit(t *testing.T) {
	const high = model.UnitNormLevel + 9
	for name, test := range map[string]struct {
		gateways []identity.GatewayIndex
		isHigh   []int
		expected model.NormLevel
	}{
		"one participant":                 {[]identity.GatewayIndex{0, 1, 13}, []int{0}, model.UnitNormLevel},
		"two participants":                {[]identity.GatewayIndex{0, 1, 13}, []int{0, 13}, high},
		"one participant and an outsider": {[]identity.GatewayIndex{0, 5, 13}, []int{0, 5}, model.UnitNormLevel},
	} {
		ledger := newSmallStudy(t, []int{0, 1, 13}, 1, 1, newExactSettings())
		ledger.reportLevels = func(gateway int) model.NormLevels {
			if slices.Contains(test.isHigh, gateway) {
				return model.NormLevels{high}
			}
			return model.NormLevels{model.UnitNormLevel}
		}
		ledger.sealFullRoster()
		for position, member := range ledger.Roster.Members {
			ledger.creditBatch(ledger.newManifest(test.gateways[position], member.Workstation))
		}
		ledger.sendNotices(protocol.PayloadDropoutNotice)
		ledger.voteForResult()
		requireEqual(t, "the level after the reports of "+name, ledger.StudyState.NormLevels.GetLevel(0), test.expected)
		requireEqual(t, "the number of levels of study 0", len(ledger.Snapshot.NormLevels), 0)
	}
}

func TestNoiseOfAStudyFollowsItsCollusionLimitAndItsOwnRounds(t *testing.T) {
	const fraction = 85 * differential.One / 100
	ledger := newSmallStudy(t, []int{0, 1, 2, 3, 4}, 1, 1, newDifferentialSettings(100))
	ledger.sealFullRoster()
	requireEqual(t, "the coverage", ledger.Roster.NoiseCoverage, 4*fraction)
	requireText(t, "the abort reason", ledger.closeUploads("h4"), "too little noise")

	ledger.applyLeadChange(governance.Change{Kind: governance.PauseTraining, Study: 1})
	for range 20 {
		ledger.endForChange()
	}
	ledger.applyLeadChange(governance.Change{Kind: governance.ResumeTraining, Study: 1})
	for index := range 16 {
		// The round that ended for the pause was the first of the 16 with more noise.
		expected := 3 * fraction
		if index == 15 {
			expected = 4 * fraction
		}
		ledger.sealFullRoster()
		requireEqual(t, fmt.Sprint("the coverage in round ", index), ledger.Roster.NoiseCoverage, expected)
		ledger.closeUploads()
		ledger.voteForResult()
	}
}

func TestBudgetBelongsToOneStudyAndNoRollbackRefundsIt(t *testing.T) {
	ledger := newLungLedger(t, newDifferentialSettings(2))
	ledger.publishRound(1)
	ledger.applyLeadChange(governance.NewLeadRollback(1, ledger.Models[0].GetReference()))
	ledger.publishRound(1)
	requireEqual(t, "the spent budget", ledger.getStudy(1).SpentRho, 2*differential.One)
	requireEqual(t, "the open study", ledger.Study.GetID(), 0)
	ledger.applyLeadChange(governance.Change{Kind: governance.ResumeTraining, Study: 1})
	other := ledger.startStudy(newStudyChange("twin", lungHospitals, newDifferentialSettings(2)))
	ledger.publishRound(other)
	ledger.publishRound(other)
	requireEqual(t, "the budget of study 0", ledger.Snapshot.SpentRho, 0)
}

func TestLedgerCountsReleasesWithoutNoise(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.publishRound(1)
	ledger.sealFullRoster()
	ledger.closeUploads("h1") // An aborted round releases nothing.
	ledger.sealFullRoster()
	ledger.closeUploads()
	ledger.sendNotices(protocol.PayloadFailureNotice)
	ledger.applyChange(governance.Change{Kind: governance.SetSettings, Study: 1, Settings: newDifferentialSettings(5)})
	ledger.joinStudy(1, lungHospitals...)
	ledger.endForChange()
	ledger.publishRound(1)
	requireEqual(t, "the count", findLast[auditlog.RoundOpen](ledger, "round_open").NoiselessReleaseCount, 2)
	view, _ := ledger.Snapshot.GetStudy(1)
	expected := differential.Uncharged{NoiselessReleaseCount: 2}
	requireEqual(t, "the summary's count", view.Summarize("h0").Uncharged, expected)
}

func TestLeadChangesNeitherTheCohortNorItsWeights(t *testing.T) {
	ledger := newLungLedger(t, values{"privacy": "cohort", "norm_limit": "1"})
	ledger.publishRound(1)
	ledger.applyLeadChange(governance.NewLeadRollback(1, ledger.Models[0].GetReference()))
	narrowed := ledger.newConsent(0, 1)
	narrowed.Workstations = []string{"h0-0"}
	ledger.requireOutcome(0, ledger.signConsent(0, narrowed), "omits workstation")
	enrollment := governance.Enrollment{Name: "h1-0", Key: deriveKey("other").GetPublicKey(), MaxSampleCount: 1}
	ledger.requireOutcome(1, governance.Action{Enroll: []governance.Enrollment{enrollment}}, "key cannot change")
	ledger.checkIn(func(workstation *membership.Workstation) uint32 { return 1 })
	ledger.sendNotices(protocol.PayloadRosterNotice)
	requireEqual(t, "the total weight", ledger.Roster.TotalWeight, 60)
	requireText(t, "the abort reason", ledger.closeUploads("h1-1"), "expected all")
}

func TestStudyEndsAfterItsReleases(t *testing.T) {
	ledger := newStudyLedger(t, 7, 2, 2)
	change := newStudyChange("lung", lungHospitals, newExactSettings())
	change.Plan.RoundLimit = 2
	ledger.startStudy(change)
	ledger.publishRound(1)
	ledger.applyLeadChange(governance.NewLeadRollback(1, ledger.Models[0].GetReference()))
	ledger.sealFullRoster()
	ledger.closeUploads("h1")
	ledger.publishRound(1)
	entry := findLast[auditlog.Study](ledger, "study")
	requireEqual(t, "IsEnded", entry.IsEnded, true)
	requireEqual(t, "the final model is retained", slices.Contains(ledger.ListArtifacts(), entry.ModelDigest), true)
	requireEqual(t, "the open study", ledger.Study.GetID(), 0)
	task, _ := wire.Decode[protocol.Opening](ledger.Snapshot.EncodeTask(1))
	requireEqual(t, "the end in the task", task.IsEnded, true)
	requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h1"), true)
	ledger.requireOutcome(0, newProposal(governance.Change{Kind: governance.ResumeTraining, Study: 1}), "has ended")
}

func TestContributionSignsItsStudyTrainerAndDataVersion(t *testing.T) {
	signed := protocol.Provenance{Trainer: wire.Digest{7}, DataVersion: "2026-Q4"}
	for name, test := range map[string]struct {
		study   membership.StudyID
		stated  protocol.Provenance
		isValid bool
	}{
		"unchanged":            {1, signed, true},
		"another study":        {0, signed, false},
		"another trainer":      {1, protocol.Provenance{DataVersion: signed.DataVersion}, false},
		"another data version": {1, protocol.Provenance{Trainer: signed.Trainer}, false},
	} {
		ledger := newLungLedger(t, newExactSettings())
		ledger.sealFullRoster()
		requireEqual(t, "the terms in the roster", ledger.Roster.TermsDigest, ledger.Study.TermsDigest)
		manifest := ledger.newManifest(0, 0)
		manifest.Provenances = []protocol.Provenance{test.stated}
		manifest.Countersignatures[0].Fingerprint = make([]byte, 4*ledger.Layout.GetFingerprintLength())
		binding := manifest.ComputeBinding(ledger.Domain, manifest.Commitment.ComputeChallenge(ledger.Domain), 0)
		digest := protocol.ComputeContributionDigest(ledger.Domain, 10, wire.Digest{}, binding)
		key := deriveKey("h0-0")
		manifest.Countersignatures[0].Signature = key.Sign(
			protocol.AddProvenance(ledger.Domain, digest, test.study, signed))
		requireEqual(t, name, len(ledger.FindInvalidCountersignatures(ledger.Roster, &manifest)) == 0, test.isValid)
		ledger.creditBatch(manifest)
		entry := findLast[auditlog.Contribution](ledger, "contribution")
		isValid := key.GetPublicKey().Verify(protocol.ComputeEntryDigest(ledger.Domain, &entry), entry.Signature)
		requireEqual(t, name+" in the entry", isValid, test.isValid)
	}
}

func TestFailureOfOneStudyOutlastsTheRoundsOfAnother(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	ledger.startStudy(newStudyChange("twin", lungHospitals, newExactSettings()))
	ledger.publishRound(2)
	ledger.sealFullRoster()
	ledger.closeUploads()
	ledger.sendNotices(protocol.PayloadFailureNotice)
	requireEqual(t, "IsAfterFailure of the other study", ledger.getStudy(2).IsAfterFailure, false)
	ledger.publishRound(2)
	requireEqual(t, "IsAfterFailure", ledger.getStudy(1).IsAfterFailure, true)
}

func TestLightGatewayAgreesOnTheEligibleWorkstationsOfAStudy(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	opening, _ := wire.Decode[protocol.Opening](ledger.OpeningBytes)
	for hospital, expected := range map[identity.HospitalIndex]int{7: 2, 8: 0} {
		view := round.NewHospitalView(opening, hospital, ledger.ListEvents(hospital)[0].Enrollment)
		requireEqual(t, "the expected workstations", view.CountExpected(hospital), expected)
	}
}

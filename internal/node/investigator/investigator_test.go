package investigator_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// runGarbageRound publishes a round in which the last workstation hides garbage in falseLayers.
func runGarbageRound(cluster *nodetest.Cluster, falseLayers ...int) *auditlog.RoundResult {
	uploadGarbage(cluster, falseLayers...)
	return cluster.WaitForResult(cluster.Workstations[0])
}

func uploadGarbage(cluster *nodetest.Cluster, falseLayers ...int) {
	last := len(cluster.Workstations) - 1
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:last]...)
	cluster.Workstations[last].MaskGarbage(falseLayers...)
	cluster.Upload(cluster.Workstations...)
}

func requireOutcome(t *testing.T, cluster *nodetest.Cluster, round uint64, expected string, guilty ...string) {
	t.Helper()
	outcome := cluster.WaitForInvestigation(round)
	var actual []string
	for _, verdict := range nodetest.ListEntries[auditlog.Verdict](cluster.Validators[0], auditlog.TypeVerdict) {
		actual = append(actual, verdict.Hospital)
	}
	if outcome != expected || !slices.Equal(actual, guilty) {
		t.Fatalf("the investigation is %s with the guilty hospitals %v, expected %s and %v",
			outcome, actual, expected, guilty)
	}
}

func deleteShares(validator *nodetest.Validator) {
	for _, name := range validator.Disk.ListBlobs(custody.BlobDirectory) {
		validator.Disk.DeleteBlob(custody.BlobDirectory + "/" + name)
	}
}

func TestSkippedRoundAddsALayerUntilAQuorumRemovesIt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2, func(settings *membership.Settings) { settings.InvestigationInterval = 1 })
	if result := runGarbageRound(cluster); !result.IsSkipped() || result.IsInvestigated {
		t.Fatalf("result is %+v, expected a skipped round without an investigation", result)
	}
	cluster.RunFor(time.Second)
	runGarbageRound(cluster, 0, 1)
	requireOutcome(t, cluster, 2, auditlog.OutcomeCompleted, "hospital-3")
	cluster.RunFor(time.Second)
	if names := cluster.Validators[0].Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
		t.Errorf("the shares %v outlive the investigation", names)
	}
	honest := cluster.Workstations[:6]
	cluster.CheckIn(honest...)
	cluster.Mask(honest...)
	lowered := map[string]string{"mask_layer_count": "1"}
	cluster.ApproveChange(governance.Change{Kind: governance.SetSettings, Settings: lowered})
	cluster.Upload(honest...)
	cluster.RequirePublished(honest...)
	cluster.RunRound(honest...)
	var actual []int
	for _, opening := range nodetest.ListEntries[auditlog.RoundOpen](cluster.Validators[0], auditlog.TypeRoundOpen) {
		actual = append(actual, opening.MaskLayerCount)
	}
	isSuspended := cluster.Workstations[0].Opening.Hospitals[3].IsSuspended
	if expected := []int{1, 2, 2, 1, 1}; !slices.Equal(actual, expected) || !isSuspended {
		t.Errorf("the layer counts are %v and isSuspended=%t, expected %v and true", actual, isSuspended, expected)
	}
}

func TestOnlyTheRosterWaitsForTheVerdicts(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2, nodetest.InvestigateEveryRound)
	uploadGarbage(cluster, 0, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		// The first job after the release of a validator's shares is their recovery.
		if len(envelope.ListPayloads(protocol.PayloadLayerShares)) > 0 {
			cluster.Validators[envelope.From].ExtraTimerWorkTime = 4 * nodetest.PhaseTimeout
		}
	}
	honest := cluster.Workstations[0]
	cluster.WaitForResult(honest)
	cluster.RunFor(time.Second)
	cluster.Intercept = nil
	for _, validator := range cluster.Validators {
		validator.ExtraTimerWorkTime = 0
	}
	cluster.CheckIn(cluster.Workstations...)
	for _, validator := range cluster.Validators {
		validator.BroadcastPayload(2, protocol.PayloadRosterNotice, protocol.Notice{})
	}
	cluster.RunFor(2 * nodetest.PhaseTimeout)
	if status := honest.Home.Node.GetStatus(); status.Round != 2 || status.Phase != protocol.PhaseCheckIn {
		t.Fatalf("round %d is in phase %v before the verdicts", status.Round, status.Phase)
	}
	guilty := cluster.Workstations[6]
	if err := guilty.Mask(guilty.FetchRoster(guilty.Home)); !errors.Is(err, submission.ErrHospitalGuilty) {
		t.Errorf("error is %v, expected %v", err, submission.ErrHospitalGuilty)
	}
	cluster.Mask(cluster.Workstations[:6]...)
	cluster.Upload(cluster.Workstations[:6]...)
	cluster.RequirePublished(cluster.Workstations[:6]...)
}

func TestValidatorsDivideTheWork(t *testing.T) {
	t.Parallel()
	// Each part needs 3 votes. Computing takes no time here, so the validator whose first vote is ordered first goes on
	// with all other parts, and all validators do if one is down.
	for isValidatorDown, maxCount := range map[bool]int{false: 7 * 4, true: 7 * 6} {
		cluster := nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
		uploadGarbage(cluster, 0, 1)
		if isValidatorDown {
			cluster.Validators[5].Stop()
		}
		requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-6")
		isCounted := map[identity.Signature]bool{}
		partCount := 0
		for _, envelope := range cluster.Delivered {
			for _, payload := range envelope.ListPayloads(protocol.PayloadFindings) {
				if !isCounted[payload.Signature] {
					isCounted[payload.Signature] = true
					partCount += len(nodetest.Decode[protocol.Findings](payload.Body).Parts)
				}
			}
		}
		if partCount > maxCount {
			t.Errorf("the validators computed %d parts, expected at most %d", partCount, maxCount)
		}
	}
}

func TestFaultyValidatorsNeitherConvictNorAcquit(t *testing.T) {
	t.Parallel()
	for _, faults := range [][]protocol.Fault{nil, {{MemberIndex: 0}}, {{MemberIndex: -1}}} {
		cluster := nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
		uploadGarbage(cluster, 0, 1)
		findings := protocol.Findings{AreSharesLost: true}
		for index := -1; index <= 7; index++ {
			findings.Parts = append(findings.Parts, protocol.PartFindings{Index: index, Faults: faults})
		}
		cluster.WaitUntil("round 2", func() bool { return cluster.Validators[0].Node.GetStatus().Round == 2 })
		for _, faulty := range cluster.Validators[5:] {
			faulty.Stop()
			wrongShares := protocol.Recovery{Shares: slices.Repeat([]byte{1}, 64*7)}
			faulty.BroadcastPayload(2, protocol.PayloadLayerShares, wrongShares)
			for range 3 {
				faulty.BroadcastPayload(2, protocol.PayloadFindings, findings)
				findings.Parts = append(findings.Parts, findings.Parts[7])
			}
		}
		requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-6")
	}
}

func TestVerdictSurvivesAPowerLossAtAnyTime(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 24*nodetest.Latency; delay += 3 * nodetest.Latency {
		cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
		uploadGarbage(cluster, 0, 1)
		cluster.WaitUntil("round 2", func() bool { return cluster.Validators[0].Node.GetStatus().Round == 2 })
		cluster.RunFor(delay)
		for _, validator := range cluster.Validators {
			validator.Stop()
			validator.Disk.Crash()
			validator.Start()
		}
		requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-3")
	}
}

// The removal changes the index of each later validator, and with it the point at which its shares would be expected.
func TestVerdictSurvivesAChangeOfValidatorsAndARevocation(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 7, 2, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:13]...)
	cluster.Workstations[13].MaskGarbage(0, 1)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-1"})
	cluster.Validators[6].SubmitAction(&governance.Action{Revoke: []string{"workstation-13"}})
	cluster.Upload(cluster.Workstations...)
	cluster.Validators[1].Stop()
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-6")
	if epoch := cluster.Validators[0].Node.GetStatus().Epoch; epoch != 2 {
		t.Errorf("epoch is %d, expected 2", epoch)
	}
}

// The departing validator holds one of the two shares that are needed, and a faulty one never releases its own.
func TestRosterDoesNotWaitForTheSharesOfADepartedValidator(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 5, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.Upload(cluster.Workstations...)
	for _, validator := range cluster.Validators[1:4] {
		deleteShares(validator)
	}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 3 && len(envelope.ListPayloads(protocol.PayloadLayerShares)) > 0 {
			envelope.IsDropped = true
			cluster.Validators[3].Stop()
		}
	}
	cluster.WaitUntil("the removal", func() bool { return cluster.Validators[0].Node.GetStatus().Epoch == 2 })
	cluster.Validators[4].Stop()
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted)
}

// A later proposal keeps its order after the removal, and then needs a quorum of the remaining validators.
func TestFailedInvestigationDefersARemovalNoFurther(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 5, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.ApproveChange(governance.Change{Kind: governance.SetQuota, Name: "hospital-0", Quota: 9})
	cluster.Upload(cluster.Workstations...)
	for _, validator := range cluster.Validators[:4] {
		deleteShares(validator)
	}
	cluster.Validators[4].Stop()
	requireOutcome(t, cluster, 1, auditlog.OutcomeFailed)
	cluster.RunFor(5 * time.Second)
	var rounds []uint64
	for _, decision := range nodetest.ListEntries[auditlog.Decision](cluster.Validators[0], auditlog.TypeDecision) {
		rounds = append(rounds, decision.Round)
	}
	if expected := []uint64{2, 3}; !slices.Equal(rounds, expected) {
		t.Errorf("the proposals are decided in rounds %v, expected %v", rounds, expected)
	}
}

func TestLostSharesEndTheInvestigationAndCauseAnother(t *testing.T) {
	t.Parallel()
	for _, isValidatorDown := range []bool{false, true} {
		cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound, func(settings *membership.Settings) {
			settings.InvestigationInterval = membership.MaxInvestigationInterval
		})
		uploadGarbage(cluster, 0, 1)
		// The sum is unmasked from the shares in memory, and the investigation reads those on the disk.
		deleteShares(cluster.Validators[0])
		deleteShares(cluster.Validators[1])
		if !isValidatorDown {
			deleteShares(cluster.Validators[2])
		} else {
			cluster.Validators[3].Stop()
			cluster.RunFor(9*time.Minute + 30*time.Second)
			if ends := nodetest.ListEntries[any](cluster.Validators[0], auditlog.TypeInvestigationEnd); len(ends) > 0 {
				t.Fatal("the investigation has ended before the timeout, although a validator may still have shares")
			}
		}
		requireOutcome(t, cluster, 1, auditlog.OutcomeFailed)
		if result := cluster.RunRound(cluster.Workstations[:3]...); !result.IsInvestigated {
			t.Errorf("result is %+v, expected an investigation", result)
		}
		requireOutcome(t, cluster, 2, auditlog.OutcomeCompleted)
		if result := cluster.RunRound(cluster.Workstations[:3]...); result.IsInvestigated {
			t.Errorf("result is %+v, expected no investigation", result)
		}
	}
}

func TestCheckInNeedsOnePolynomialForEachLayerAndTheSeed(t *testing.T) {
	t.Parallel()
	for layerCount, dealtCount := range map[int]int{1: 2, 2: 1} {
		cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
			settings.MaskLayerCount = layerCount
		})
		member := cluster.Workstations[0]
		member.Prepare(member.Home)
		member.Opening.Settings.MaskLayerCount = dealtCount
		participation, err := submission.NewParticipation(member.Trust, member.Key, member.Opening, member.Enrollment)
		cluster.RequireNoError(err)
		member.CheckIn, err = participation.MakeCheckIn(member.NewSecretSource(), nodetest.SampleCount)
		cluster.RequireNoError(err)
		member.StartCheckIn(member.Home)
		cluster.WaitForResponses(member)
		if refusal := member.Response.Refusal; refusal == nil || !strings.Contains(refusal.Reason, "mask layers") {
			t.Errorf("layerCount=%d: refusal is %v, expected one that names the mask layers", layerCount, refusal)
		}
	}
}

func TestRoundWithOnlyGuiltyCheckInsIsAborted(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
	runGarbageRound(cluster, 0, 1)
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-3")
	cluster.CheckIn(cluster.Workstations[3])
	cluster.WaitForAll("round 3", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round == 3
	})
	cluster.RunFor(time.Second)
	cluster.RunRound(cluster.Workstations[:3]...)
}

// An update is masked during its upload, so its buffer may wait in memory for the whole submit phase.
func TestBitThatFlipsBeforeTheUploadConvictsNobody(t *testing.T) {
	t.Parallel()
	for vectorIndex := range 3 {
		cluster := nodetest.NewCluster(t, 4, 2, nodetest.InvestigateEveryRound)
		cluster.CheckIn(cluster.Workstations...)
		victim := cluster.Workstations[0]
		_, _, err := victim.Participation.VerifyRoster(victim.FetchRoster(victim.Home))
		cluster.RequireNoError(err)
		length := victim.Opening.GetUpdateLength()
		buffer := make([]int32, victim.Participation.GetBufferLength())
		victim.Update, err = victim.Participation.Mask(buffer[:length])
		cluster.RequireNoError(err)
		buffer[vectorIndex*length] ^= 1
		victim.SendUpdate(victim.Home, func(session nodetest.Session, response *protocol.Response) {
			var request protocol.Request
			request, err = victim.Update.Countersign(response.Commitment)
			if err == nil {
				session.HandleRequest(&request, func(*protocol.Response) {})
			}
		})
		cluster.Mask(cluster.Workstations[1:]...)
		cluster.Upload(cluster.Workstations[1:]...)
		requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted)
		if !errors.Is(err, layerproof.ErrMemoryFault) {
			t.Errorf("vectorIndex=%d: error is %v, expected %v", vectorIndex, err, layerproof.ErrMemoryFault)
		}
	}
}

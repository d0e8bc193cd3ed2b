package node_test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

var haltChange = governance.Change{Kind: governance.HaltLedger}

func waitForHalt(cluster *nodetest.Cluster) *round.Snapshot {
	cluster.WaitForAll("the halt", func(validator *nodetest.Validator) bool {
		status := validator.Node.GetStatus()
		if status.UpgradeHalt == nil || !status.UpgradeHalt.IsReady {
			return false
		}
		if !readSyncedSnapshot(cluster, validator).IsHalted {
			cluster.RequireNoError(errors.New("a validator is ready for the upgrade before it has synced the snapshot"))
		}
		return status.IsReady
	})
	return cluster.GetSnapshot()
}

// readSyncedSnapshot returns the one that would outlast a power loss, or a zero one.
func readSyncedSnapshot(cluster *nodetest.Cluster, validator *nodetest.Validator) *round.Snapshot {
	disk := validator.Disk.Clone()
	disk.Crash()
	stored, err := node.ReadSnapshot(disk)
	cluster.RequireNoError(err)
	return cmp.Or(stored, &round.Snapshot{})
}

func endHalt(cluster *nodetest.Cluster, voters ...int) {
	for _, index := range voters {
		cluster.Validators[index].SubmitAction(&governance.Action{EndHalt: true})
	}
	cluster.WaitForAll("the end of the halt", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().UpgradeHalt == nil
	})
}

// requireHaltedAt requires a certified log that ends with the round_open entry of expected.
func requireHaltedAt(t *testing.T, cluster *nodetest.Cluster, expected *round.Snapshot) {
	t.Helper()
	for _, validator := range cluster.Validators {
		status := validator.Node.GetStatus()
		if size := expected.Frontier.Size + 1; status.UpgradeHalt == nil || status.LogSize != size ||
			status.CheckpointSize != size {
			t.Fatalf("validator %d has halt %v with %d entries and %d certified, expected a halt with %d",
				validator.Index, status.UpgradeHalt, status.LogSize, status.CheckpointSize, size)
		}
		if !bytes.Equal(wire.Encode(readSyncedSnapshot(cluster, validator)), wire.Encode(expected)) {
			t.Fatalf("validator %d has another snapshot after a power loss", validator.Index)
		}
	}
}

func requireRefusedAction(t *testing.T, validator *nodetest.Validator, action *governance.Action, expected string) {
	t.Helper()
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.SubmitAction, Action: action})
	if response.Refusal == nil || !strings.Contains(response.Refusal.Reason, expected) {
		t.Errorf("action %+v gets %+v, expected a refusal with %q", action, response, expected)
	}
}

func TestHaltWaitsForTheRoundAndReachesEveryValidator(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	lagging := cluster.Validators[3]
	workstations := cluster.Workstations[:6]
	lagging.Stop()
	for range 4 {
		cluster.RunRound(workstations...)
	}
	cluster.CheckIn(workstations...)
	cluster.ApproveChange(haltChange)
	cluster.Mask(workstations...)
	cluster.Upload(workstations...)
	result := cluster.RequirePublished(workstations...)
	halted := waitForHalt(cluster)
	if halted.Domain.Round != result.Round+1 || halted.Model != result.ModelDigest {
		t.Fatalf("round %d is halted, expected the one after %d with its model", halted.Domain.Round, result.Round)
	}
	lagging.Start()
	waitForHalt(cluster)
	requireHaltedAt(t, cluster, halted)

	cluster.Validators[0].SubmitAction(&governance.Action{EndHalt: true})
	for _, validator := range cluster.Validators {
		validator.Stop()
		validator.Disk.Crash()
	}
	cluster.Validators[1].Disk = memorystore.New()
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	waitForHalt(cluster)
	cluster.RunFor(61 * time.Minute) // A pause would end its round.
	requireHaltedAt(t, cluster, halted)
	voters := cluster.Validators[1].Node.GetStatus().UpgradeHalt.EndVoters
	if !slices.Equal(voters, []string{"hospital-0"}) {
		t.Errorf("the wiped validator has the votes of %q, expected that of hospital-0", voters)
	}
	requireRefusedAction(t, lagging, &governance.Action{Withdraw: 1}, "halted the ledger for an upgrade")
	endHalt(cluster, 1, 3)
	cluster.RunFor(time.Second)
	cluster.RunRound(cluster.Workstations...)
	requireRefusedAction(t, lagging, &governance.Action{EndHalt: true}, "not halted")
}

func TestFaultyValidatorNeitherStartsNorEndsAHalt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	faulty := cluster.Validators[3]
	motion := &governance.Motion{Change: haltChange, ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli()}
	proposal := faulty.SubmitAction(&governance.Action{Propose: motion}).Proposal
	cluster.RunFor(time.Second)
	cluster.Validators[0].ApproveProposal(proposal)
	cluster.RunRound(cluster.Workstations...)
	if cluster.GetSnapshot().IsHalted {
		t.Fatal("2 approvals have halted the ledger, expected a quorum of 3")
	}
	cluster.Validators[1].ApproveProposal(proposal)
	halted := waitForHalt(cluster)
	notice := protocol.Notice{UnixMillis: cluster.GetTime().UnixMilli()}
	faulty.BroadcastPayload(halted.Domain.Round, protocol.PayloadIdleNotice, notice)
	faulty.BroadcastPayload(halted.Domain.Round, protocol.PayloadGovernance,
		governance.Submission{Action: governance.Action{Propose: motion}})
	cluster.Validators[0].SubmitAction(&governance.Action{EndHalt: true})
	client := cluster.Workstations[0]
	client.Prepare(client.Home)
	client.StartCheckIn(client.Home)
	cluster.RunFor(time.Minute)
	requireHaltedAt(t, cluster, halted)
	faulty.Stop()
	endHalt(cluster, 1)
}

func TestHaltWaitsForAnInvestigationAndDefersLaterChanges(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 5, 2, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.ApproveChange(haltChange)
	cluster.ApproveChange(haltChange)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	result := cluster.RequirePublished(cluster.Workstations...)
	if outcome := cluster.WaitForInvestigation(result.Round); outcome == auditlog.OutcomeFailed {
		t.Errorf("the investigation of round %d has outcome %q", result.Round, outcome)
	}
	halted := waitForHalt(cluster)
	if open := halted.Governance.Open; halted.Investigation != nil || halted.StartsEpoch() || len(open) != 1 {
		t.Fatalf("the halted snapshot has investigation %v, epoch %d and %d open proposals, expected only the removal",
			halted.Investigation, halted.Domain.Epoch, len(open))
	}
	cluster.RunFor(time.Minute)
	requireHaltedAt(t, cluster, halted)
	endHalt(cluster, 0, 1, 2, 3)
	if next := cluster.GetSnapshot(); !next.StartsEpoch() {
		t.Errorf("round %d after the halt has epoch %d, expected the removal", next.Domain.Round, next.Domain.Epoch)
	}
}

func TestHaltKeepsTheTasksAndPausesOfStudies(t *testing.T) {
	t.Parallel()
	for _, trainingTime := range []string{"0s", "1s"} {
		t.Run(trainingTime, func(t *testing.T) { checkTasksAfterHalt(t, trainingTime) })
	}
}

func checkTasksAfterHalt(t *testing.T, trainingTime string) {
	cluster := newPausedCluster(t)
	first := startStudy(cluster, "first", 5, "training_time", trainingTime)
	second := startStudy(cluster, "second", 7, "training_time", trainingTime)
	cluster.RunRound(first...)
	cluster.RunRound(second...)
	before := cluster.GetSnapshot()
	cluster.ApproveChange(haltChange)
	halted := waitForHalt(cluster)
	cluster.RunFor(5 * time.Minute) // Contending studies would take turns.
	requireHaltedAt(t, cluster, halted)
	endHalt(cluster, 0, 1, 2)
	after := cluster.GetSnapshot()
	for id := range membership.StudyID(3) {
		expected, _ := before.GetStudy(id)
		actual, _ := after.GetStudy(id)
		expectedDigest := expected.Task.Digest
		if id != 0 && trainingTime == "0s" {
			// Only the number changes, because the halt has ended the study's round and its trainers' runs.
			task, err := wire.Decode[protocol.Opening](before.EncodeTask(id))
			cluster.RequireNoError(err)
			task.Task = actual.Schedule.PreviousRound + 1
			expectedDigest = wire.HashBytes(wire.Encode(task))
		}
		if actual.Task.Digest != expectedDigest || actual.ReleaseCount != expected.ReleaseCount ||
			actual.Schedule.Backoff != expected.Schedule.Backoff || actual.Membership.IsPaused != (id == 0) {
			t.Errorf("study %d has %+v after the halt, expected the task and counts of %+v",
				id, actual.StudyState, expected.StudyState)
		}
	}
	cluster.RunFor(time.Second)
	for range 2 {
		cluster.RunRound([][]*nodetest.Workstation{first, second}[cluster.GetSnapshot().OpenStudy-1]...)
	}
}

func TestHaltIsReadyOnlyWithACheckpointAndASyncedSnapshot(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.RunFor(time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindCheckpointSignature
	}
	// Neither a later block nor, after only one round, the pruning of earlier ones syncs the snapshot.
	cluster.ApproveChange(haltChange)
	cluster.RunFor(10 * time.Second)
	if halt := cluster.Validators[0].Node.GetStatus().UpgradeHalt; halt == nil || halt.IsReady {
		t.Fatalf("the halt is %v without a checkpoint, expected one that is not ready", halt)
	}
	cluster.Intercept = nil
	requireHaltedAt(t, cluster, waitForHalt(cluster))
}

func TestLightGatewayReportsAHaltAndItsEnd(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	standby := cluster.Validators[0].AddStandby()
	cluster.ApproveChange(haltChange)
	waitForHalt(cluster)
	cluster.WaitUntil("the standby's halt", func() bool { return standby.Core.GetStatus().UpgradeHalt != nil })
	endHalt(cluster, 0, 1, 2)
	cluster.WaitUntil("the end of the standby's halt", func() bool {
		status := standby.Core.GetStatus()
		return status.UpgradeHalt == nil && status.IsReady
	})
}

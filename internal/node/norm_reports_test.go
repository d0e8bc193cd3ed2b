package node_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// runRoundWithNorms requires a round at expectedLimit, in which the workstations report norms. Any others report none.
// The model has one tensor, so its adaptive limit is twice its level.
func runRoundWithNorms(t *testing.T, cluster *nodetest.Cluster, expectedLimit float64, norms ...float64) {
	t.Helper()
	for index, workstation := range cluster.Workstations {
		workstation.NormLevels = nil
		if index < len(norms) {
			workstation.NormLevels = model.NormLevels{model.ComputeNormLevel(norms[index])}
		}
	}
	result := cluster.RunRound(cluster.Workstations...)
	used := cluster.Genesis.Membership.Manifest.GetMaxNormLimit(cluster.Workstations[0].Participation.GetEncoding())
	if result.NormLimit.GetValue() != expectedLimit || used != expectedLimit {
		t.Fatalf("round %d states the limit %s and used %g, expected %g",
			result.Round, result.NormLimit, used, expectedLimit)
	}
}

func TestNormLimitFollowsReportsAndRestartsWithTheModel(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	runRoundWithNorms(t, cluster, 0, 20, 30, 20, 30)
	runRoundWithNorms(t, cluster, 64, 1000, 1000, 1000, 1000)
	runRoundWithNorms(t, cluster, 128, 0.1, 0.1, 0.1, 1e9)
	runRoundWithNorms(t, cluster, 64, 0.1, 0.1, 0.1, 0.1)
	_, file := model.NewFlatModel(nodetest.ParameterCount)
	cluster.ReplaceModel(file)
	runRoundWithNorms(t, cluster, 0)
	runRoundWithNorms(t, cluster, 0)
}

func TestFixedNormLimitIgnoresReports(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) { settings.NormLimit = 2.5 })
	runRoundWithNorms(t, cluster, 2.5, 30, 30, 30, 30)
	runRoundWithNorms(t, cluster, 2.5)
}

func TestHospitalReportsItsMedian(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 3)
	runRoundWithNorms(t, cluster, 0, 1e-9, 4, 1e9, 4, 1e9, 1e-9, 1e9, 1e-9, 4, 1e-9, 1e9, 4)
	runRoundWithNorms(t, cluster, 8)
}

func TestRemoteClientsDoNotMoveTheNormLimit(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 4)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	for index, faulty := range cluster.Workstations[:4] {
		faulty.NormLevels = model.NormLevels{model.MaxNormLevel}
		faulty.StartUpload(cluster.Validators[index])
	}
	cluster.Upload(cluster.Workstations[4:]...)
	cluster.RequirePublished(cluster.Workstations...)
	runRoundWithNorms(t, cluster, 0)
}

func TestReportsCountOnlyInTheirRound(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	runRoundWithNorms(t, cluster, 0, 1, 1, 1, 1)
	runRoundWithNorms(t, cluster, 2, 1e9, 1e9, 1e9, 1e9)
	runRoundWithNorms(t, cluster, 4)
	runRoundWithNorms(t, cluster, 4)
}

// setNorms makes each workstation report its norm, and sign its update as clipped if that exceeds limit.
func setNorms(cluster *nodetest.Cluster, limit float64, norms ...float64) {
	for index, norm := range norms {
		cluster.Workstations[index].NormLevels = model.NormLevels{model.ComputeNormLevel(norm)}
		cluster.Workstations[index].IsClipped = norm > limit
	}
}

// runClippedRound takes all workstations through a round, and requires its outcome and its number of clipped updates.
func runClippedRound(t *testing.T, cluster *nodetest.Cluster, isRepeated bool, clippedCount int) {
	t.Helper()
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	result := cluster.WaitForResult(cluster.Workstations[0])
	cluster.RunFor(10 * nodetest.Latency)
	if result.IsRepeated != isRepeated || (result.Outcome == auditlog.OutcomeAborted) != isRepeated ||
		result.IsModelApplied == isRepeated || result.ClippedCount != clippedCount ||
		result.ContributionCount != len(cluster.Workstations) {
		t.Fatalf("result is %+v, expected isRepeated=%t, %d clipped updates and all credits", result, isRepeated,
			clippedCount)
	}
	isReleased := slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return slices.ContainsFunc(envelope.ListPayloads(protocol.PayloadRecovery),
			func(payload protocol.Payload) bool { return payload.Round == result.Round })
	})
	if isReleased == isRepeated {
		t.Fatalf("round %d: isReleased=%t, expected %t", result.Round, isReleased, !isRepeated)
	}
}

func TestRoundWithTooSmallLimitsIsRepeatedWithoutARelease(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	setNorms(cluster, 2, 1000, 1000, 1000, 1)
	runClippedRound(t, cluster, true, 3)
	setNorms(cluster, 2048, 1000, 1000, 1000, 1)
	runRoundWithNorms(t, cluster, 2048, 1000, 1000, 1000, 1)
	// One repetition reaches the reports.
	setNorms(cluster, 2048, 1e5, 1e5, 1e5, 1e5)
	runClippedRound(t, cluster, true, 4)
	setNorms(cluster, 1<<18, 1e5, 1e5, 1e5, 1e5)
	runRoundWithNorms(t, cluster, 1<<18)
}

func TestFaultyHospitalBesideAnOutlierIsOnlyCounted(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	setNorms(cluster, 2, 1e9, 1000, 1, 1)
	runClippedRound(t, cluster, false, 2)
	// The same holds while a further hospital does not report.
	setNorms(cluster, 2048, 1e9, 1e6, 1, 1)
	cluster.Workstations[3].NormLevels = nil
	runClippedRound(t, cluster, false, 2)
}

func TestOutliersWithinEachHospitalCauseNoRepetition(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 3)
	setNorms(cluster, 2, slices.Repeat([]float64{1000, 1, 1}, 4)...)
	runClippedRound(t, cluster, false, 4)
}

func TestFixedNormLimitClipsWithoutARepetition(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) { settings.NormLimit = 2 })
	setNorms(cluster, 2, 1000, 1000, 1000, 1000)
	runClippedRound(t, cluster, false, 4)
}

func TestGatewayCannotHideThatAnUpdateIsClipped(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	setNorms(cluster, 2, 1000, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	// The batch omits the flag of its first member.
	if count := len(cluster.DeliverToAll(cluster.MakeBatch(0, nil, cluster.Workstations[:2]...))); count != 0 {
		t.Errorf("the batch has %d acknowledgements, expected 0", count)
	}
	if count := len(cluster.DeliverToAll(cluster.MakeBatch(1, nil, cluster.Workstations[2:4]...))); count == 0 {
		t.Error("a batch without a clipped member has no acknowledgement")
	}
}

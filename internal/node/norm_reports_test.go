package node_test

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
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

func TestHospitalRepeatsItsLevelForABoundedNumberOfRounds(t *testing.T) {
	const repeatCount = 16
	cluster := nodetest.NewCluster(t, 4, 1)
	runRoundWithNorms(t, cluster, 0, 1, 1, 1, 1)
	runRoundWithNorms(t, cluster, 2, 1e9, 1e9, 1e9, 1e9)
	for index := range repeatCount + 2 {
		runRoundWithNorms(t, cluster, float64(int(4)<<min(index, repeatCount)))
	}
}

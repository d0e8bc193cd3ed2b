package node_test

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// runRoundWithNorms requires a round at expectedLimit, in which the workstations report norms. Any others report none.
func runRoundWithNorms(t *testing.T, cluster *nodetest.Cluster, expectedLimit float64, norms ...float64) {
	t.Helper()
	for index, workstation := range cluster.Workstations {
		workstation.NormLevel = 0
		if index < len(norms) {
			workstation.NormLevel = model.ComputeNormLevel(norms[index])
		}
	}
	result := cluster.RunRound(cluster.Workstations...)
	used := cluster.Workstations[0].Participation.GetEncoding().NormLimit
	if result.NormLimit.GetValue() != expectedLimit || used != expectedLimit {
		t.Fatalf("round %d states the limit %s and used %g, expected %g",
			result.Round, result.NormLimit, used, expectedLimit)
	}
}

func TestNormLimitFollowsReportsAndRestartsWithTheModel(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	runRoundWithNorms(t, cluster, model.InitialNormLimit, 20, 30, 20, 30)
	runRoundWithNorms(t, cluster, 32, 1000, 1000, 1000, 1000)
	runRoundWithNorms(t, cluster, 64, 0.1, 0.1, 0.1, 1e9)
	runRoundWithNorms(t, cluster, 0.125, 0.1, 0.1, 0.1, 0.1)
	_, file := model.NewFlatModel(nodetest.ParameterCount)
	cluster.ReplaceModel(file)
	runRoundWithNorms(t, cluster, model.InitialNormLimit)
	runRoundWithNorms(t, cluster, model.InitialNormLimit)
}

func TestFixedNormLimitIgnoresReports(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) { settings.NormLimit = 2.5 })
	runRoundWithNorms(t, cluster, 2.5, 30, 30, 30, 30)
	runRoundWithNorms(t, cluster, 2.5)
}

func TestHospitalReportsItsMedian(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 3)
	runRoundWithNorms(t, cluster, 1, 1e-9, 4, 1e9, 4, 1e9, 1e-9, 1e9, 1e-9, 4, 1e-9, 1e9, 4)
	runRoundWithNorms(t, cluster, 4)
}

func TestGuestsDoNotMoveTheNormLimit(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 4)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	for index, faulty := range cluster.Workstations[:4] {
		faulty.NormLevel = model.MaxNormLevel
		faulty.StartUpload(cluster.Validators[index])
	}
	cluster.Upload(cluster.Workstations[4:]...)
	cluster.RequirePublished(cluster.Workstations...)
	runRoundWithNorms(t, cluster, model.InitialNormLimit)
}

func TestHospitalRepeatsItsLevelForABoundedNumberOfRounds(t *testing.T) {
	const repeatCount = 16
	cluster := nodetest.NewCluster(t, 4, 1)
	runRoundWithNorms(t, cluster, 1, 1, 1, 1, 1)
	runRoundWithNorms(t, cluster, 1, 1e9, 1e9, 1e9, 1e9)
	for index := range repeatCount + 2 {
		runRoundWithNorms(t, cluster, float64(int(2)<<min(index, repeatCount)))
	}
}

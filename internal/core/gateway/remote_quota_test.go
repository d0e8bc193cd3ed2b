package gateway_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestRemoteClientsCannotSpendTheCertificatesOfTheOwnHospital(t *testing.T) {
	const workstationCount = mempool.QuotaPayloadCount / 4
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MaxBatchSize = 1
		settings.RemoteBatchLimit = 1024
		settings.MinSurvivorFraction = 0.01
	})
	own := cluster.Workstations[0]
	remotes := cluster.Workstations[workstationCount:][:workstationCount]
	others := slices.Concat(cluster.Workstations[:3], cluster.Workstations[2*workstationCount:][:3])
	cluster.CheckIn(slices.Concat(remotes, others)...)
	cluster.Mask(slices.Concat(remotes, others)...)
	for _, remote := range remotes {
		remote.StartUpload(own.Home)
	}
	// The last two remote slots are kept for the deadline.
	cluster.WaitUntil("the remote batches", func() bool {
		return len(listBatchSizes(cluster)) >= mempool.MaxBatchCount-2
	})
	cluster.Upload(own)
	cluster.RequireSuccess(remotes...)
}

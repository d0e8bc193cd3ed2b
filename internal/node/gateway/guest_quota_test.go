package gateway_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestGuestsCannotSpendTheCertificatesOfTheOwnHospital(t *testing.T) {
	const workstationCount = mempool.QuotaPayloadCount / 4
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MaxBatchSize = 1
		settings.GuestBatchBudget = 1024
		settings.MinSurvivorFraction = 0.01
	})
	own := cluster.Workstations[0]
	guests := cluster.Workstations[workstationCount:][:workstationCount]
	others := slices.Concat(cluster.Workstations[:3], cluster.Workstations[2*workstationCount:][:3])
	cluster.CheckIn(slices.Concat(guests, others)...)
	cluster.Mask(slices.Concat(guests, others)...)
	for _, guest := range guests {
		guest.StartUpload(own.Home)
	}
	cluster.WaitForResponses(guests...)
	cluster.Upload(own)
}

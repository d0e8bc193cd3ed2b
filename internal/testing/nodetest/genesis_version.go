package nodetest

import (
	"time"

	"tavora.example/fedledger/internal/testing/memorystore"
)

// RestartWithGenesisVersion starts all validators on a new ledger whose genesis file has version. It does not wait for
// the upgrade.
func (cluster *Cluster) RestartWithGenesisVersion(version int) {
	cluster.Genesis.Version = version
	cluster.Committee = cluster.Genesis.GetCommittee()
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
	for _, validator := range cluster.Validators {
		validator.Disk = memorystore.New()
		validator.Start()
	}
}

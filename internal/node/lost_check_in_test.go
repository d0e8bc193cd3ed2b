package node_test

import (
	"errors"
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// checkLostCheckInIsRefused releases the mask key of a dropout in round 2, which all validators then lose. The first
// restoredCount are left as 'validator restore' leaves them, and the others start with an empty store.
func checkLostCheckInIsRefused(t *testing.T, restoredCount int) error {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	var backups []*memorystore.Store
	for _, validator := range cluster.Validators {
		backups = append(backups, validator.Disk.Clone())
	}
	dropout := cluster.Workstations[3]
	survivors := cluster.Workstations[:3]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(survivors...)
	cluster.Upload(survivors...)
	cluster.RequirePublished(survivors...)
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
	for index, validator := range cluster.Validators {
		validator.Disk = memorystore.New()
		if index < restoredCount {
			validator.Disk = backups[index]
			ledger.SetRestored(validator.Disk, true)
		}
		validator.AdjustConfig = func(config *node.Config) {
			config.IsFirstStartForbidden = true
			if index < restoredCount {
				config.ShareKeys = nil
			}
		}
		validator.Start()
	}
	cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
		status := validator.Node.GetStatus()
		return status.IsReady && status.Round == 2
	})
	dropout.StartCheckIn(dropout.Home)
	cluster.RunFor(time.Minute)
	if dropout.Response != nil && dropout.Response.Refusal == nil {
		return errors.New("a check-in whose mask key was released is admitted again")
	}
	return nil
}

func TestRestoredQuorumRefusesALostCheckIn(t *testing.T) {
	t.Parallel()
	if err := checkLostCheckInIsRefused(t, 4); err != nil {
		t.Error(err)
	}
}

func TestEmptiedQuorumRefusesALostCheckIn(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "an emptied validator keeps its share key", func() error {
		return checkLostCheckInIsRefused(t, 1)
	})
}

package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// validatorDirectory holds what a validator keeps outside its data directory.
type validatorDirectory struct {
	nodetest.MemoryReleaseStore
	index, createdCount int
	keys                []*escrow.PrivateShareKey
}

func (directory *validatorDirectory) CreateKey() (*escrow.PrivateShareKey, error) {
	directory.createdCount++
	key := escrow.DeriveShareKey([32]byte{byte(directory.index), byte(directory.createdCount)})
	directory.keys = append(directory.keys, key)
	return key, nil
}

func (directory *validatorDirectory) DeleteKey(publicKey escrow.PublicShareKey) error {
	directory.keys = slices.DeleteFunc(directory.keys, func(key *escrow.PrivateShareKey) bool {
		return key.HasPublicKey(publicKey)
	})
	return nil
}

// attachDirectories restarts each validator with a validatorDirectory and without the permission for a first start.
func attachDirectories(cluster *nodetest.Cluster) (directories []*validatorDirectory) {
	for _, validator := range cluster.Validators {
		directory := &validatorDirectory{index: validator.Index, keys: []*escrow.PrivateShareKey{validator.ShareKey}}
		directories = append(directories, directory)
		validator.AdjustConfig = func(config *core.Config) {
			config.IsFirstStartForbidden = true
			config.ShareKeys = slices.Clone(directory.keys)
			config.ShareKeyStore = directory
			config.ReleaseStore = directory
		}
		validator.Stop()
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
	return directories
}

func waitForOpenRound(cluster *nodetest.Cluster, minRound uint64) {
	cluster.WaitForAll("an open round", func(validator *nodetest.Validator) bool {
		status := validator.Node.GetStatus()
		return status.IsReady && status.Round >= minRound
	})
}

func cloneDisks(cluster *nodetest.Cluster) (disks []*memorystore.Store) {
	for _, validator := range cluster.Validators {
		disks = append(disks, validator.Disk.Clone())
	}
	return disks
}

func stopValidators(cluster *nodetest.Cluster) {
	for _, validator := range cluster.Validators {
		validator.Stop()
	}
	cluster.RunFor(time.Second)
}

// dataLoss describes how all validators lose round 2.
type dataLoss struct {
	// The first restoredCount validators are left as 'validator restore' leaves them. The others start with an empty
	// store or, if isCopied, with an unmarked copy.
	restoredCount int
	isCopied      bool
	// saveError is that of each validator's ReleaseStore in round 2. If it is not nil, they hold no record.
	saveError error
}

// checkLostCheckInIsRefused releases the mask key of a dropout in round 2, which all validators then lose.
func checkLostCheckInIsRefused(t *testing.T, loss dataLoss) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	cluster.RunRound(cluster.Workstations...)
	cluster.RunFor(time.Second)
	backups := cloneDisks(cluster)
	for _, directory := range directories {
		directory.SaveError = loss.saveError
		if loss.saveError != nil {
			_ = directory.DeleteRelease() // It never fails.
		}
	}
	dropout := cluster.Workstations[3]
	survivors := cluster.Workstations[:3]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(survivors...)
	cluster.Upload(survivors...)
	cluster.RequirePublished(survivors...)
	stopValidators(cluster)
	for index, validator := range cluster.Validators {
		validator.Disk = memorystore.New()
		if index < loss.restoredCount || loss.isCopied {
			validator.Disk = backups[index]
		}
		if index < loss.restoredCount {
			ledger.SetRestored(validator.Disk, true)
			directories[index].keys = nil
		}
		// The first process ends before it has the ledger.
		validator.Start()
		validator.Stop()
		validator.Start()
	}
	waitForOpenRound(cluster, 2)
	dropout.StartCheckIn(dropout.Home)
	cluster.RunFor(time.Minute)
	if dropout.Response != nil && dropout.Response.Refusal == nil {
		t.Fatal("a check-in whose mask key was released is admitted again")
	}
	cluster.RunRound(cluster.Workstations...)
}

func TestRestoredQuorumRefusesALostCheckIn(t *testing.T) {
	checkLostCheckInIsRefused(t, dataLoss{restoredCount: 4})
}

func TestEmptiedQuorumRefusesALostCheckIn(t *testing.T) {
	checkLostCheckInIsRefused(t, dataLoss{restoredCount: 1})
}

func TestCopiedQuorumRefusesALostCheckIn(t *testing.T) {
	checkLostCheckInIsRefused(t, dataLoss{isCopied: true})
}

func TestEmptiedQuorumWithoutReleaseRecordsRefusesALostCheckIn(t *testing.T) {
	checkLostCheckInIsRefused(t, dataLoss{restoredCount: 1, saveError: errors.New("no space left on device")})
}

func TestCopiedQuorumWithoutReleaseRecordsRefusesALostCheckIn(t *testing.T) {
	checkLostCheckInIsRefused(t, dataLoss{isCopied: true, saveError: errors.New("no space left on device")})
}

// repeatUploads publishes round 1 with a dropout, and returns all validators to copies from before its uploads. Only
// the first recordCount keep their current release record.
func repeatUploads(t *testing.T, recordCount int) *nodetest.Cluster {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	copies := cloneDisks(cluster)
	earlierRecord := directories[0].MemoryReleaseStore
	cluster.Upload(cluster.Workstations[:3]...)
	cluster.RequirePublished(cluster.Workstations[:3]...)
	stopValidators(cluster)
	cluster.Delivered = nil
	for index, validator := range cluster.Validators {
		validator.Disk = copies[index]
		if index >= recordCount {
			directories[index].MemoryReleaseStore = earlierRecord
		}
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
	return cluster
}

func TestCopiedQuorumReleasesNoShareUnderASecondClosure(t *testing.T) {
	cluster := repeatUploads(t, 4)
	result := cluster.WaitForResult(cluster.Workstations[0])
	if result.Outcome != auditlog.OutcomeAborted || !strings.Contains(result.AbortReason, "loss of data") {
		t.Errorf("the lost round has outcome %q and reason %q, expected an abort for a loss of data",
			result.Outcome, result.AbortReason)
	}
	for index := range cluster.Validators {
		if hasReleasedShares(cluster, index) {
			t.Errorf("validator %d releases shares of the lost round", index)
		}
	}
}

func TestValidatorReleasesNoShareUnderASecondClosure(t *testing.T) {
	cluster := repeatUploads(t, 1)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	if hasReleasedShares(cluster, 0) || !hasReleasedShares(cluster, 1) {
		t.Error("expected a release of shares only from the validators with an outdated record")
	}
	hasSentRecovery := slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		payloads := envelope.ListPayloads(protocol.PayloadRecovery)
		return slices.ContainsFunc(payloads, func(payload protocol.Payload) bool { return payload.Author == 0 })
	})
	if !hasSentRecovery {
		t.Error("validator 0 has sent no recovery message, expected one without shares")
	}
}

func TestWipesInSuccessiveRoundsCostNoShareKey(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	for index, validator := range cluster.Validators {
		validator.Stop()
		validator.Disk = memorystore.New()
		validator.Start()
		waitForOpenRound(cluster, uint64(index+1))
		cluster.RunRound(cluster.Workstations...)
		cluster.RunFor(time.Second)
		round := validator.Node.GetStatus().Round
		if createdCount := directories[index].createdCount; createdCount != 0 || round != uint64(index+2) {
			t.Fatalf("validator %d has created %d share keys and is in round %d, expected 0 and %d",
				index, createdCount, round, index+2)
		}
	}
}

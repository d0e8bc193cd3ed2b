package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestDepartedValidatorDeletesTheSharesOfAnInvestigatedRound(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.Upload(cluster.Workstations...)
	cluster.WaitForResult(cluster.Workstations[0])
	cluster.RunFor(5 * time.Second)
	if names := cluster.Validators[4].Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
		t.Errorf("the departed validator keeps the shares in %v", names)
	}
}

// requireNoSecrets fails unless validator holds neither a share nor a share key.
func requireNoSecrets(t *testing.T, validator *nodetest.Validator, directory *validatorDirectory) {
	t.Helper()
	if names := validator.Disk.ListBlobs(custody.BlobDirectory); len(names) > 0 || len(directory.keys) > 0 {
		t.Errorf("the departed validator keeps %d share keys and the shares in %v", len(directory.keys), names)
	}
}

func TestOnlyADepartedValidatorDeletesItsShareKey(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 1)
	directories := attachDirectories(cluster)
	cluster.RunRound(cluster.Workstations...)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.RunFor(5 * time.Second)
	requireNoSecrets(t, cluster.Validators[4], directories[4])
	for index, directory := range directories[:4] {
		if len(directory.keys) != 1 || directory.createdCount != 0 {
			t.Errorf("validator %d has %d share keys, of which %d are new, expected 1 and 0",
				index, len(directory.keys), directory.createdCount)
		}
	}
}

// removeStoppedValidator removes validator 4 of 5, which has stopped with the shares of round 1.
func removeStoppedValidator(t *testing.T) (*nodetest.Cluster, *validatorDirectory) {
	cluster := nodetest.NewCluster(t, 5, 1)
	directories := attachDirectories(cluster)
	survivors := cluster.Workstations[:4]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(survivors...)
	cluster.Validators[4].Stop()
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	cluster.Upload(survivors...)
	cluster.RequirePublished(survivors...)
	cluster.RunFor(time.Minute)
	if len(cluster.Validators[4].Disk.ListBlobs(custody.BlobDirectory)) == 0 {
		t.Fatal("the stopped validator holds no shares")
	}
	isolateValidator(cluster, cluster.Validators[4])
	return cluster, directories[4]
}

func isolateValidator(cluster *nodetest.Cluster, validator *nodetest.Validator) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == validator.Index || envelope.To == validator.Index
	}
}

// rejectDials has each of peers refuse the key of dialer once a second.
func rejectDials(
	cluster *nodetest.Cluster, dialer *nodetest.Validator, peers []*nodetest.Validator, duration time.Duration,
) {
	for range duration / time.Second {
		for _, peer := range peers {
			dialer.Node.HandlePeerRejection(peer.Key.GetPublicKey())
		}
		cluster.RunFor(time.Second)
	}
}

func TestValidatorDeletesItsSecretsWhenATrustedEpochLacksIt(t *testing.T) {
	cluster, directory := removeStoppedValidator(t)
	removed := cluster.Validators[4]
	removed.TrustStore = cluster.Validators[0].TrustStore
	removed.Start()
	requireNoSecrets(t, removed, directory)
}

// checkRejectionThreshold requires that removed deletes its secrets once all peers keep rejecting it, and no earlier.
func checkRejectionThreshold(
	t *testing.T, cluster *nodetest.Cluster, removed *nodetest.Validator, directory *validatorDirectory,
	peers []*nodetest.Validator,
) {
	last := len(peers) - 1
	rejectDials(cluster, removed, peers, 2*time.Second)
	rejectDials(cluster, removed, peers[:last], time.Minute)
	// An answered dial ends a peer's rejection.
	removed.Node.HandlePeerVersion(peers[last].Key.GetPublicKey(), wire.Version)
	rejectDials(cluster, removed, peers, 2*time.Second)
	if len(directory.keys) != 1 || len(removed.Disk.ListBlobs(custody.BlobDirectory)) == 0 {
		t.Fatalf("the validator has deleted secrets before %d peers have kept rejecting it", len(peers))
	}
	rejectDials(cluster, removed, peers, time.Minute)
	requireNoSecrets(t, removed, directory)
}

func TestFounderDeletesItsSecretsWhenAnHonestPeerKeepsRejectingItsKey(t *testing.T) {
	cluster, directory := removeStoppedValidator(t)
	cluster.Validators[4].Start()
	checkRejectionThreshold(t, cluster, cluster.Validators[4], directory, cluster.Validators[:2])
}

func TestRejectionsAtDifferentTimesDeleteNoSecret(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	expected := slices.Clone(directories[3].keys)
	rejectDials(cluster, cluster.Validators[3], cluster.Validators[:1], 25*time.Second)
	rejectDials(cluster, cluster.Validators[3], cluster.Validators[1:2], time.Minute)
	if !slices.Equal(directories[3].keys, expected) {
		t.Error("the share keys have changed, although only one peer has refused the validator at any time")
	}
}

// Validator 0 has not signed the latest checkpoint, so it may not have executed the admission, and does not count.
func TestAddedValidatorDeletesItsSecretsWhenAnHonestSignerKeepsRejectingItsKey(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	added := cluster.AddHospital()
	directories := attachDirectories(cluster)
	cluster.Validators[0].Stop()
	cluster.CheckIn(cluster.Workstations[1:]...)
	cluster.Mask(cluster.Workstations[1:]...)
	cluster.RunFor(time.Second)
	isolateValidator(cluster, added)
	added.Stop()
	added.Start()
	checkRejectionThreshold(t, cluster, added, directories[4], cluster.Validators[:3])
}

// Without a checkpoint of the new epoch, fewer peers may be faulty, or may not have executed the admission.
func TestValidatorDeletesItsSecretsWhenAQuorumKeepsRejectingItsKey(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	added := cluster.AddHospital()
	directories := attachDirectories(cluster)
	cluster.CheckIn(cluster.Workstations...)
	isolateValidator(cluster, added)
	checkRejectionThreshold(t, cluster, added, directories[4], cluster.Validators[:4])
}

func TestValidatorWithOneRemainingPeerDeletesItsSecrets(t *testing.T) {
	cluster, directory := removeStoppedValidator(t)
	cluster.Validators[4].Start()
	rejectDials(cluster, cluster.Validators[4], cluster.Validators[:1], time.Minute)
	removed := cluster.Validators[4]
	key, access := removed.Key.GetPublicKey(), cluster.Validators[0].Access
	proof := access.EncodeDepartureProof(key)
	// The entry of the new epoch is valid only with its signatures.
	removed.Node.HandleDepartureProof(bytes.Replace(proof, []byte("hospital-3"), []byte("hospital-9"), 1))
	removed.Node.HandleDepartureProof([]byte("[]"))
	cluster.RunFor(time.Second)
	if len(directory.keys) != 1 {
		t.Fatal("the validator has deleted its share key without a valid proof")
	}
	removed.Node.HandleDepartureProof(proof)
	cluster.RunFor(time.Second)
	requireNoSecrets(t, removed, directory)
	isStranger := !access.IsFormerValidator(cluster.Workstations[0].Key.GetPublicKey())
	if !access.IsFormerValidator(key) ||
		access.IsFormerValidator(cluster.Validators[1].Key.GetPublicKey()) || !isStranger {
		t.Error("expected only the removed key to be that of a former validator")
	}
}

// A faulty peer can send the proof to any validator that has missed the end of the epoch.
func TestProofOfAnotherValidatorsDepartureDeletesNothing(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 1)
	directories := attachDirectories(cluster)
	lagging, removedKey := cluster.Validators[4], cluster.Validators[3].Key.GetPublicKey()
	isolateValidator(cluster, lagging)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-3"})
	cluster.WaitUntil("the proof", func() bool { return cluster.Validators[0].Access.IsFormerValidator(removedKey) })
	lagging.Node.HandleDepartureProof(cluster.Validators[0].Access.EncodeDepartureProof(removedKey))
	cluster.RunFor(time.Second)
	if keys := directories[4].keys; len(keys) != 1 || keys[0] != lagging.ShareKey {
		t.Errorf("the lagging validator has %d share keys, expected its first one", len(keys))
	}
}

func TestRunningValidatorThatMissesItsRemovalDeletesItsSecrets(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 1)
	directories := attachDirectories(cluster)
	removed := cluster.Validators[4]
	cluster.CheckIn(cluster.Workstations...)
	isolateValidator(cluster, removed)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	rejectDials(cluster, removed, cluster.Validators[:4], time.Minute)
	requireNoSecrets(t, removed, directories[4])
	if directories[4].createdCount > 0 {
		t.Errorf("the departed validator has created %d share keys, expected 0", directories[4].createdCount)
	}
}

type countingShareKeyStore struct{ createdCount, deletedCount int }

func (store *countingShareKeyStore) CreateKey() (*escrow.PrivateShareKey, error) {
	store.createdCount++
	return escrow.DeriveShareKey([32]byte{byte(store.createdCount)}), nil
}

func (store *countingShareKeyStore) DeleteKey(escrow.PublicShareKey) error {
	store.deletedCount++
	return nil
}

func TestIdleLedgerReplacesOnlyAUsedShareKey(t *testing.T) {
	const lifetime = time.Minute
	for roundCount := range 2 {
		cluster := nodetest.NewCluster(t, 4, 1)
		keyStore := &countingShareKeyStore{}
		validator := cluster.Validators[3]
		validator.AdjustConfig = func(config *core.Config) {
			config.ShareKeyStore = keyStore
			config.ShareKeyLifetime = lifetime
		}
		validator.Stop()
		validator.Start()
		cluster.RunFor(5 * time.Second)
		for range roundCount {
			cluster.RunRound(cluster.Workstations...)
		}
		cluster.RunFor(lifetime / 2)
		earlyCount := keyStore.createdCount
		cluster.RunFor(4 * lifetime)
		if expected := (countingShareKeyStore{roundCount, roundCount}); earlyCount != 0 || *keyStore != expected {
			t.Errorf("after %d rounds, %d keys are created early and the counts are %+v, expected 0 and %+v",
				roundCount, earlyCount, *keyStore, expected)
		}
	}
}

func TestExpiredShareKeyDoesNotEndTheRoundRightAfterARestart(t *testing.T) {
	const lifetime = 24 * time.Hour
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	keyStore := &countingShareKeyStore{}
	cluster.Validators[3].AdjustConfig = func(config *core.Config) {
		config.ShareKeyStore = keyStore
		config.ShareKeyLifetime = lifetime
	}
	stopValidators(cluster)
	cluster.RunFor(2 * lifetime)
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	cluster.RunFor(14 * time.Minute)
	if round := cluster.Validators[0].Node.GetStatus().Round; round != 2 {
		t.Fatalf("round is %d before any workstation has returned, expected 2", round)
	}
	cluster.RunFor(2 * time.Minute)
	if expected := (countingShareKeyStore{1, 1}); *keyStore != expected {
		t.Errorf("the counts of share keys are %+v, expected %+v", *keyStore, expected)
	}
}

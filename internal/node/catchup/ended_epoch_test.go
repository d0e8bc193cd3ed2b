package catchup_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The consortium has 4 hospitals in epoch 1 (q = 3) and 10 in epoch 7 (f = 3). Validators 0 to 2 become faulty only
// in epoch 7, so the fault limit holds in every epoch.
const (
	founderCount       = 4
	finalHospitalCount = 10
	finalEpoch         = 7
	faultyFounderCount = 3
	attackDuration     = 15 * time.Second
)

func growCluster(cluster *nodetest.Cluster) {
	for len(cluster.Validators) < finalHospitalCount {
		cluster.AddHospital()
	}
}

func forgeAsFounders(cluster *nodetest.Cluster, trueEntries [][]byte) *forgery.Log {
	var keys []*identity.PrivateKey
	for _, founder := range cluster.Validators[:faultyFounderCount] {
		keys = append(keys, founder.Key)
	}
	return forgery.NewLog(cluster.Genesis, cluster.Genesis.GetCommittee(), keys, trueEntries)
}

// serveForgery replaces the faulty founders with senders that claim a later round and answer from log, faster than
// any honest validator. It returns the number of snapshots that they have sent so far.
func serveForgery(cluster *nodetest.Cluster, log *forgery.Log) (snapshotCount *int) {
	snapshotCount = new(int)
	var sendStatus func()
	sendStatus = func() {
		status := wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: finalEpoch + 1, Round: 1000})
		for from := range faultyFounderCount {
			cluster.Validators[from].Stop()
			for _, target := range cluster.Validators[faultyFounderCount:] {
				cluster.Inject(from, target.Index, status)
			}
		}
		cluster.RunAfter(time.Second/2, sendStatus)
	}
	sendStatus()
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		// A snapshot is accepted from any peer, so the forgers also answer the requests to honest validators.
		isSnapshotRequest := envelope.Message.Kind == wire.KindSnapshotRequest
		if isSnapshotRequest {
			*snapshotCount++
		} else if envelope.To >= faultyFounderCount {
			return
		}
		if answer, isRequest := log.AnswerRequest(envelope.Message); isRequest {
			cluster.Inject(envelope.To%faultyFounderCount, envelope.From, answer)
		}
	}
	return snapshotCount
}

func requireTrueLog(t *testing.T, validators []*nodetest.Validator, expected [][]byte) {
	t.Helper()
	for _, validator := range validators {
		status := validator.Node.GetStatus()
		if actual := readLog(validator); !status.IsReady || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("validator %d has ready=%t, conflict=%q and %d entries, expected the true %d entries",
				validator.Index, status.IsReady, status.Conflict, len(actual), len(expected))
		}
	}
}

func TestEndedEpochCannotReplaceTheLog(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.RunRound(cluster.Workstations...)
	backup := cluster.Validators[3].Disk.Clone()
	firstEpochEntries := readLog(cluster.Validators[3])
	growCluster(cluster)
	honest := cluster.Validators[faultyFounderCount:]
	expected := readLog(honest[0])
	for _, log := range []*forgery.Log{
		forgeAsFounders(cluster, nil),
		forgeAsFounders(cluster, firstEpochEntries),
		forgeAsFounders(cluster, expected),
		forgeAsFounders(cluster, expected).Branch(finalEpoch + 1),
	} {
		snapshotCount := serveForgery(cluster, log)
		cluster.RunFor(attackDuration)
		requireTrueLog(t, honest, expected)
		if *snapshotCount < len(honest) {
			t.Fatalf("%d snapshots were forged, expected at least %d", *snapshotCount, len(honest))
		}
	}

	// Each of these validators has lost its state, and at first hears only the forgers.
	target := honest[0]
	for name, loseState := range map[string]func(){
		"rolled back": func() { target.Disk = backup.Clone() },
		"wiped":       func() { target.Disk = memorystore.New() },
		"without a trust file, as in version 1, then wiped": func() {
			target.TrustStore = nodetest.MemoryTrustStore{}
			target.Start()
			target.Disk = memorystore.New()
		},
		"new, with an exported genesis file": func() {
			for _, proof := range target.TrustStore.Epochs {
				cluster.Genesis.Epochs = append(cluster.Genesis.Epochs, membership.EpochProof(proof))
			}
			target.TrustStore = nodetest.MemoryTrustStore{}
			target.Disk = memorystore.New()
		},
	} {
		loseState()
		target.Start()
		cluster.Genesis.Epochs = nil
		serveForgery(cluster, forgeAsFounders(cluster, firstEpochEntries).Branch(finalEpoch+1))
		answerRequest := cluster.Intercept
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			answerRequest(envelope)
			envelope.IsDropped = envelope.To == target.Index
			if envelope.From == target.Index && envelope.Message.Kind.IsLedger() {
				t.Fatalf("%s: the validator takes part in the consensus of epoch 1", name)
			}
		}
		cluster.RunFor(attackDuration)
		if status := target.Node.GetStatus(); status.Epoch != 1 || status.IsReady || status.Conflict != "" {
			t.Fatalf("%s: status is %+v, expected that the validator waits in epoch 1", name, status)
		}
		cluster.Intercept = answerRequest
		cluster.WaitUntil(name+": the true log", func() bool {
			return slices.EqualFunc(readLog(target), expected, bytes.Equal)
		})
	}
}

// newOfflineCluster stops validator 3 in epoch 2, whose 5 validators include an honest one besides it, and grows on.
// The forged log is signed by the faulty founders and with the key of validator 3, as if that had leaked.
func newOfflineCluster(t *testing.T) (*nodetest.Cluster, *nodetest.Validator, *forgery.Log) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.AddHospital()
	offline := cluster.Validators[3]
	offline.Stop()
	growCluster(cluster)
	verifier, err := auditlog.NewVerifier(cluster.Committee).Extend(offline.TrustStore.Epochs)
	cluster.RequireNoError(err)
	var keys []*identity.PrivateKey
	for _, founder := range cluster.Validators[:founderCount] {
		keys = append(keys, founder.Key)
	}
	return cluster, offline, forgery.NewLog(cluster.Genesis, verifier.GetCommittee(), keys, readLog(offline))
}

func TestValidatorOfflineAcrossChangesFollowsItsOneHonestPeer(t *testing.T) {
	cluster, offline, log := newOfflineCluster(t)
	expected := readLog(cluster.Validators[4])
	serveForgery(cluster, log)
	offline.Start()
	cluster.RunFor(attackDuration)
	requireTrueLog(t, cluster.Validators[4:], expected)
	if !slices.EqualFunc(readLog(offline), expected, bytes.Equal) {
		t.Fatalf("status is %+v, expected the true log of %d entries", offline.Node.GetStatus(), len(expected))
	}
}

func TestValidatorOfflineAcrossChangesHaltsOnTwoEpochChains(t *testing.T) {
	cluster, offline, log := newOfflineCluster(t)
	expected := readLog(offline)
	serveForgery(cluster, log.Branch(finalEpoch+1))
	offline.Start()
	cluster.RunFor(attackDuration)
	requireHalted(t, offline, expected)
	if epochCount := len(offline.TrustStore.Epochs); epochCount != 1 {
		t.Fatalf("the validator trusts %d changes, expected only the one that it executed", epochCount)
	}
}

func TestEndedEpochCannotShowAWorkstationARound(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	cluster.RunRound(cluster.Workstations...)
	cluster.AddHospital()
	victim := cluster.Workstations[3]
	newTrust := func() *submission.Trust {
		return submission.NewTrust(cluster.Committee, cluster.Genesis.Membership.Hospitals)
	}
	withheld := victim.Home.Call(victim.Key, protocol.Request{Operation: protocol.GetOpening})
	withheld.Epochs = nil
	if _, err := newTrust().VerifyOpening(withheld, 1); err == nil {
		t.Error("the first opening of epoch 2 is accepted without the proof that ends epoch 1")
	}

	victim.Prepare(victim.Home)
	state, _ := victim.Trust.MarshalState(0)
	restarted := newTrust()
	cluster.RequireNoError(restarted.RestoreState(state))
	for _, lastEpoch := range []uint64{1, 2, 3} {
		opening := forgeAsFounders(cluster, nil).Branch(lastEpoch).ForgeOpening(victim.GetRound() + 1)
		for name, trust := range map[string]*submission.Trust{"running": victim.Trust, "restarted": restarted} {
			if _, err := trust.VerifyOpening(opening, 1); err == nil {
				t.Errorf("a %s workstation accepts a forged opening of epoch %d", name, lastEpoch)
			}
		}
		// As a control, the forgery convinces a workstation that knows only the founders.
		_, err := newTrust().VerifyOpening(opening, 1)
		cluster.RequireNoError(err)
	}

	// A roster of the victim alone would leave its update without pairwise masks.
	roster := forgeAsFounders(cluster, nil).ProveNewEntry(auditlog.Roster{
		Header:        auditlog.Header{Type: auditlog.TypeRoster, Round: victim.GetRound()},
		OpeningDigest: victim.Opening.Digest,
	})
	if err := victim.Mask(&protocol.Response{Proof: roster}); !errors.Is(err, auditlog.ErrEndedEpoch) {
		t.Errorf("a forged roster gives %v, expected %v", err, auditlog.ErrEndedEpoch)
	}
}

func TestEpochProofIsStoredInCanonicalForm(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, founderCount, 1)
	expected := cluster.AddHospital().TrustStore.Epochs[0]
	padding := strings.Repeat("A", 1<<20)
	for name, text := range map[string]string{
		"extra line":        strings.Replace(expected.Text, "\n", "\nextra "+padding+"\n", 1),
		"foreign signature": fmt.Sprintf("%s— witness %s\n", expected.Text, padding),
	} {
		trust := submission.NewTrust(cluster.Committee, cluster.Genesis.Membership.Hospitals)
		cluster.RequireNoError(trust.FollowEpochs([]auditlog.Proof{{Entry: expected.Entry, Text: text}}))
		if actual := trust.ListEpochProofs()[0]; actual != expected {
			t.Errorf("%s: the stored proof has %d bytes, expected %d", name, len(actual.Text), len(expected.Text))
		}
	}
}

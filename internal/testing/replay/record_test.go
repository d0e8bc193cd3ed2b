package replay

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

var isRecording = flag.Bool("record", false, "replace the files in testdata")

// unusualName has characters that JSON escapes, and U+2EBF0, which is a letter in Go 1.27 and unassigned in Go 1.26.
const unusualName = "\U0002ebf0 Hôpital <&> \"\\ \ufffd"

// recorder copies the finalized blocks of a cluster's first validator.
type recorder struct {
	*replica
	test    *testing.T
	cluster *nodetest.Cluster
}

// copyBlocks must run in each round, because validators prune old blocks.
func (recorder *recorder) copyBlocks() {
	recorder.cluster.RunFor(time.Second)
	disk := recorder.cluster.Validators[0].Disk
	for {
		height := recorder.state.Height + 1
		epoch := recorder.state.Domain.Epoch
		data, isFound := disk.Get(store.NewKey("ledger.finalized", height, epoch))
		if !isFound {
			return
		}
		var payloads []*protocol.Payload
		record := *nodetest.Decode[wire.Tuple](data)
		for _, reference := range nodetest.Decode[safety.Block](record[0]).References {
			data, _ := disk.Get(append(store.NewKey("ledger.payload", height, epoch), reference.Digest[:]...))
			payloads = append(payloads, nodetest.Decode[protocol.Payload](data))
		}
		recorder.ledger.Blocks = append(recorder.ledger.Blocks, payloads)
		recorder.executeBlock(recorder.test, payloads)
	}
}

// recordRound publishes and investigates a round with one dropout, during which a quorum approves changes.
func (recorder *recorder) recordRound(workstations []*nodetest.Workstation, changes ...governance.Change) {
	cluster := recorder.cluster
	credited := workstations[1:]
	cluster.CheckIn(workstations...)
	cluster.Mask(credited...)
	cluster.Upload(credited...)
	for _, change := range changes {
		cluster.ApproveChange(change)
	}
	result := cluster.RequirePublished(credited...)
	request := protocol.Request{Operation: protocol.GetArtifact, Digest: &result.AggregateDigest, Study: result.Study}
	response := credited[0].Home.Call(credited[0].Key, request)
	recorder.ledger.Aggregates[result.Round] = field.AsVector[int32](response.Body)
	recorder.copyBlocks()
}

// recordStudy runs a study of three hospitals. The investigation of its first round falls into a round of study 0.
func (recorder *recorder) recordStudy() {
	cluster := recorder.cluster
	id := cluster.CreateStudy(nodetest.StudyOptions{
		Name: "lung", Hospitals: []int{0, 1, 2}, ParameterCount: nodetest.ParameterCount,
	})
	recorder.copyBlocks()
	var joined []*nodetest.Workstation
	for hospital := range 3 {
		joined = append(joined, cluster.JoinStudy(id, hospital)...)
		recorder.copyBlocks()
	}
	recorder.recordRound(joined)
	cluster.Validators[0].SubmitAction(&governance.Action{
		Lead: &governance.Change{Kind: governance.PauseTraining, Study: id},
	})
	recorder.copyBlocks()
	recorder.recordRound(cluster.Workstations, governance.Change{Kind: governance.EndStudy, Study: id})
}

func derivePublicKey(label string) identity.PublicKey {
	return identity.NewKeyFromSeed(wire.HashBytes([]byte(label))).GetPublicKey()
}

func TestRecordLedger(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2, nodetest.InvestigateEveryRound)
	_, initialModel := model.NewFlatModel(nodetest.ParameterCount)
	ledger := &storedLedger{Charter: cluster.Genesis.Charter, InitialModel: initialModel}
	ledger.Aggregates = map[uint64][]int32{}
	recorder := &recorder{replica: newReplica(ledger), test: t, cluster: cluster}

	// Of two equal changes in one round, the second is rejected with a reason that holds the name.
	addition := governance.Change{Kind: governance.AddAuditor, Name: unusualName, Key: derivePublicKey("auditor")}
	removal := governance.Change{Kind: governance.RemoveAuditor, Name: unusualName}
	recorder.recordRound(cluster.Workstations, addition, addition)
	recorder.recordRound(cluster.Workstations, removal, removal)
	recorder.recordRound(cluster.Workstations,
		governance.Change{Kind: governance.SetAddress, Name: "hospital-3", Address: "[2001:DB8::ffff:1.2.3.4]:07400"},
		governance.Change{Kind: governance.SetSettings, Settings: map[string]string{
			"grace_period": "0.1234567890123m1µs", "min_survivor_fraction": "3e-1", "retained_rounds": "2",
		}},
	)

	cluster.CheckIn(cluster.Workstations[0])
	cluster.WaitForResult(cluster.Workstations[0])
	recorder.copyBlocks()

	recorder.recordStudy()

	cluster.Validators[0].SubmitAction(&governance.Action{Revoke: []string{"workstation-0"}})
	cluster.Validators[0].SubmitAction(&governance.Action{Enroll: []governance.Enrollment{
		{Name: unusualName, Key: derivePublicKey("workstation"), MaxSampleCount: 1},
	}})
	recorder.copyBlocks()
	cluster.AddHospital()
	recorder.copyBlocks()

	log := strings.Join(recorder.entries, "\n") + "\n"
	if expected := cluster.Validators[0].Node.GetStatus().LogSize; int64(len(recorder.entries)) != expected {
		t.Fatalf("the recorded log has %d entries, expected the cluster's %d", len(recorder.entries), expected)
	}
	for _, expected := range []string{
		`"model_applied":true`, `"abort_reason"`, `"outcome":"rejected"`, `"type":"epoch"`, `"investigation_end"`,
		`"type":"consent"`, `"type":"lead_change"`, `"type":"task"`, `"ended":true`,
		`"workstation":"` + "\U0002ebf0",
	} {
		if !strings.Contains(log, expected) {
			t.Fatalf("the recorded log lacks %s:\n%s", expected, log)
		}
	}
	if *isRecording {
		cluster.RequireNoError(os.WriteFile(ledgerPath, wire.Encode(ledger), 0o644))
		cluster.RequireNoError(os.WriteFile(logPath, []byte(log), 0o644))
	}
}

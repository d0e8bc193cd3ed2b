package workstation

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/forgery"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

func (cluster *cluster) requireStrictSignatures(proven ProvenEntry) {
	cluster.t.Helper()
	checkpoint := auditlog.Proof{Text: proven.Proof}.GetCheckpoint()
	if _, err := auditlog.OpenCheckpointStrict(cluster.Genesis.GetCommittee(), checkpoint); err != nil {
		cluster.t.Error(err)
	}
}

func TestReceiptHasNoSignatureWithTorsion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		hospital := ledgertest.FormatHospital(0)
		cluster.setBehavior(editResponse(func(response *protocol.Response) {
			if response.Proof != nil {
				response.Proof = new(forgery.AddTorsionToProof(*response.Proof, ledgertest.DeriveKey(hospital)))
			}
		}), hospital)
		cluster.requireStrictSignatures(requireValue(update.Submit(t.Context())).ProvenEntry)
	})
}

func TestEpochProofOfReceiptHasNoSignatureWithTorsion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		cluster.EndEpoch()
		hospital := ledgertest.FormatHospital(0)
		cluster.setBehavior(editResponse(func(response *protocol.Response) {
			if len(response.Epochs) > 0 {
				altered := forgery.AddTorsionToProof(response.Epochs[0], ledgertest.DeriveKey(hospital))
				response.Epochs = []auditlog.Proof{altered}
			}
		}), hospital)
		delayResponse := editResponse(func(*protocol.Response) { time.Sleep(10 * time.Millisecond) })
		cluster.setBehavior(delayResponse, cluster.listOrder()[1:]...)
		update := requireValue(cluster.joinRound(2, cluster.newClient(0, Config{}))[0].MaskEncoded(fillOnes))
		cluster.requireStrictSignatures(requireValue(update.Submit(t.Context())).Epochs[0])
	})
}

func TestClientRefusesGenesisFileWithTorsion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		cluster.EndEpoch()
		client := cluster.newClient(0, Config{})
		cluster.joinRound(2, client)
		valid, file := client.trust.ListEpochProofs()[0], *cluster.Genesis
		altered := forgery.AddTorsionToProof(valid, ledgertest.DeriveKey(ledgertest.FormatHospital(0)))
		for proof, isValid := range map[auditlog.Proof]bool{valid: true, altered: false} {
			file.Epochs = []membership.EpochProof{membership.EpochProof(proof)}
			_, err := ParseGenesis(requireValue(file.Format()))
			if (err == nil) != isValid {
				t.Errorf("isValid=%t: the error is %v", isValid, err)
			}
		}
	})
}

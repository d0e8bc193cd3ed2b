package node_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestArraysOfNullsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	nulls, epoch := make([]any, 1<<18), cluster.Committee.Epoch
	group := map[string]any{"Group": map[string]any{"CheckIns": nulls}}
	payload := protocol.Payload{Epoch: epoch, Round: 1, Author: faultyIndex, Kind: protocol.PayloadCheckIns}
	payload.Body = wire.Encode(group)
	payload.Signature = cluster.Validators[faultyIndex].Key.Sign(payload.ComputeDigest(cluster.Committee.Ledger))
	for _, message := range []wire.Message{
		wire.NewMessage(wire.KindCheckInDelivery, group),
		wire.NewMessage(wire.KindEntries, map[string]any{"Entries": nulls}),
		consensus.NewMessage(ledger.KindPayloads, epoch, []protocol.Payload{payload}),
		consensus.NewMessage(ledger.KindPayloads, epoch, nulls),
		consensus.NewMessage(ledger.KindBlocks, epoch, []any{slices.Repeat([]any{[]any{nil, nulls}}, 8), nil}),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		cluster.Validators[0].Node.HandleMessage(cluster.Committee.Keys[faultyIndex], message)
		cluster.RunFor(2 * time.Second) // Validation runs, and a ban of the sender ends.
		runtime.ReadMemStats(&after)
		if actual := after.TotalAlloc - before.TotalAlloc; actual > 2<<20 {
			t.Errorf("kind %d with %d bytes allocates %d MiB, expected at most 2",
				message.Kind, len(message.Header), actual>>20)
		}
	}
}

func TestAnswerWithAnArtifactHoldsOnlyOnePiece(t *testing.T) {
	const pieceBytes = 2 << 20
	incompressible := make([]byte, pieceBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible) // It never fails.
	minBytes := len(artifact.EncodePiece(incompressible, true))
	if limit := node.MessageTypes[wire.KindArtifact].MaxBodyBytes; limit < minBytes || limit > 2*pieceBytes {
		t.Errorf("MaxBodyBytes is %d, expected %d to %d", limit, minBytes, 2*pieceBytes)
	}
}

func repeatValue[T any](value T, count int) []T { return slices.Repeat([]T{value}, count) }

func TestLargestHonestMessagesAreWithinTheLimits(t *testing.T) {
	const validatorCount, memberCount = membership.MaxValidators, membership.MaxBatchSize
	const groupSize = protocol.MaxGroupSize
	scheme := escrow.Scheme{Threshold: identity.GetThreshold(validatorCount), MaskLayerCount: 2}
	commitments := make([]byte, scheme.GetCommitmentsLength())
	proof := merkle.BuildTree(make([]wire.Digest, validatorCount)).ProveLeaf(0)
	group := protocol.CheckInGroup{CheckIns: repeatValue(protocol.CheckIn{Commitments: commitments}, groupSize)}
	group.BudgetReports = repeatValue(&protocol.BudgetReport{SpentRho: 1 << 62, ReleasedRho: 1 << 62}, groupSize)
	fingerprint := make([]byte, 4*dispersal.NewLayout(1, validatorCount).GetFingerprintLength())
	manifest := protocol.BatchManifest{
		Commitment:        protocol.BatchCommitment{Members: make([]protocol.BatchMember, memberCount)},
		Countersignatures: repeatValue(protocol.Countersignature{Fingerprint: fingerprint}, memberCount),
		Provenances: repeatValue(protocol.Provenance{DataVersion: strings.Repeat("v", protocol.MaxDataVersionBytes)},
			memberCount),
	}
	evidence := &layerproof.BatchEvidence{
		Members:     repeatValue(layerproof.Evidence{Proof: make([]byte, normproof.ProofLength)}, memberCount),
		RowSketches: make([]byte, 4*normproof.SketchLength*scheme.Threshold),
	}
	manifest.Layers = evidence.Summarize()
	delivery := protocol.ShardDelivery{Manifest: manifest, Proof: proof, Evidence: evidence}
	var proposal consensus.Proposal
	proposal.Block.References = repeatValue(safety.Reference{BodyBytes: math.MaxUint32}, safety.MaxBlockPayloadCount)
	certificate := safety.QuorumCertificate{Attestations: make([]identity.Attestation, validatorCount)}
	proposal.Justification = safety.Certificates{
		Highest: certificate, Commit: &certificate,
		Timeout: &safety.TimeoutCertificate{
			Attestations: certificate.Attestations, LockViews: make([]uint64, validatorCount),
		},
	}
	for _, message := range []wire.Message{
		wire.NewMessage(wire.KindCheckInDelivery, protocol.CheckInDelivery{
			Group: group, Ciphertexts: repeatValue(make([]byte, escrow.CiphertextLength), groupSize),
			Proofs: repeatValue(proof, groupSize), Hints: repeatValue(escrow.Hints(commitments), groupSize),
		}),
		wire.NewMessage(wire.KindShardDelivery, delivery),
		consensus.NewMessage(consensus.KindProposal, 1, proposal),
		consensus.NewMessage(consensus.KindTimeout, 1, consensus.Timeout{
			Certificates: proposal.Justification, Votes: make([]safety.Vote, 2),
		}),
		consensus.NewMessage(ledger.KindPayloadRequest, 1, repeatValue(ledger.Locator{Height: 1 << 40}, 4096)),
		consensus.NewMessage(ledger.KindPayloads, 1, make([]protocol.Payload, safety.MaxBlockPayloadCount)),
		consensus.NewMessage(ledger.KindPayloads, 1, []protocol.Payload{
			{Body: make([]byte, protocol.MaxPayloadBodyBytes)},
		}),
	} {
		if _, err := node.MessageTypes.DecodeMessage(&message); err != nil {
			t.Error(err)
		}
	}
	const maxRosterSize = membership.MaxWorkstations / membership.NamesPerQuota
	acknowledgements := make([]protocol.Acknowledgement, validatorCount)
	for kind, body := range map[protocol.PayloadKind]any{
		protocol.PayloadCheckIns:    protocol.CheckInCertificate{Group: group, Acknowledgements: acknowledgements},
		protocol.PayloadLayerShares: protocol.Recovery{Shares: make([]byte, 64*maxRosterSize)},
		protocol.PayloadBatch:       protocol.BatchCertificate{Manifest: manifest, Acknowledgements: acknowledgements},
	} {
		if _, err := kind.GetBodyLimits().Check(wire.Encode(body)); err != nil {
			t.Errorf("payload kind %d: %v", kind, err)
		}
	}
	for _, request := range []protocol.Request{
		{
			Operation: protocol.Countersign, Digest: &wire.Digest{}, Countersignature: &manifest.Countersignatures[0],
			Evidence: &evidence.Members[0],
		},
		{
			Operation: protocol.SubmitCheckIn, CheckIn: &group.CheckIns[0],
			Ciphertexts: repeatValue(make([]byte, escrow.CiphertextLength), validatorCount),
		},
	} {
		_, err := wire.DecodeWithin[protocol.Request](wire.Encode(request), protocol.MemberRequestLimits)
		if err != nil {
			t.Error(err)
		}
	}
}

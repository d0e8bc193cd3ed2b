package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// proveZeroSketch replaces the evidence of request with a valid proof that has nothing to do with the update.
func proveZeroSketch(member *nodetest.Workstation, request *protocol.Request) {
	evidence := request.Evidence
	evidence.MaskedSketch = normproof.Sketch{}
	openings := make([]normproof.Opening, 2)
	for layer := range openings {
		evidence.Statement.Commitments[layer] = openings[layer].ComputeCommitment()
	}
	evidence.Proof = normproof.CreateProof(&normproof.Statement{
		Context: wire.Domain{}.Hash("layer-proof", *request.Digest, evidence.Statement.MemberDigest),
		Budget:  12 * member.Participation.GetBudget(), Masks: evidence.Statement.Commitments[:],
	}, openings)
}

func TestFalseEvidenceCostsOnlyItsAuthorTheCredit(t *testing.T) {
	for name, alter := range map[string]func(*nodetest.Workstation, *protocol.Request){
		"invalid proof": func(_ *nodetest.Workstation, request *protocol.Request) {
			request.Evidence.Proof[40]++
		},
		"no evidence":          func(_ *nodetest.Workstation, request *protocol.Request) { request.Evidence = nil },
		"unsigned commitments": proveZeroSketch,
		"other masked sketch": func(member *nodetest.Workstation, request *protocol.Request) {
			proveZeroSketch(member, request)
			domain := member.Opening.Domain
			binding := protocol.ComputeBatchBinding(domain, *request.Digest, request.Countersignature.Fingerprint)
			binding = request.Evidence.Statement.ExtendBinding(domain, *request.Digest, binding)
			request.Countersignature.Signature = member.Key.Sign(
				protocol.ComputeContributionDigest(domain, nodetest.SampleCount, member.Update.GetDigest(), binding))
		},
	} {
		cluster := nodetest.NewCluster(t, 4, 2, nodetest.InvestigateEveryRound)
		faulty := cluster.Workstations[0]
		cluster.CheckIn(cluster.Workstations...)
		faulty.MaskGarbage(0)
		cluster.Mask(cluster.Workstations[1:]...)
		faulty.SendUpdate(faulty.Home, func(session nodetest.Session, response *protocol.Response) {
			request, err := faulty.Update.Countersign(response.Commitment)
			cluster.RequireNoError(err)
			alter(faulty, &request)
			session.HandleRequest(&request, func(final *protocol.Response) { faulty.Response = final })
		})
		cluster.Upload(cluster.Workstations[1:]...)
		cluster.RequirePublished(cluster.Workstations[1:]...)
		if refusal := faulty.Response.Refusal; refusal == nil || refusal.Code != protocol.RefusalInvalid {
			t.Errorf("%s: refusal is %v, expected code %v", name, refusal, protocol.RefusalInvalid)
		}
	}
}

func TestCountersignatureTimeoutGrowsWithTheModel(t *testing.T) {
	const evidenceTime = 3300 * time.Millisecond
	for parameterCount, expected := range map[int]int{100: 2, 1_000_000: 1} {
		cluster := nodetest.NewClusterOfSize(t, 4, 2, parameterCount, nodetest.InvestigateEveryRound)
		slow, fast := cluster.Workstations[0], cluster.Workstations[1]
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(slow, fast)
		draftCount := 0
		startDelayedUpload(cluster, slow, func(int) time.Duration {
			draftCount++
			return evidenceTime
		})
		startSlowUpload(cluster, fast, 0)
		cluster.RequireSuccess(slow, fast)
		if draftCount != expected {
			t.Errorf("parameterCount=%d: draftCount=%d, expected %d", parameterCount, draftCount, expected)
		}
	}
}

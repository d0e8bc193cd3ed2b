package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestLedgerAcceptsOnlyAChildOfTheHead(t *testing.T) {
	const pending, accepted, rejected = round.VerdictPending, round.VerdictAccepted, round.VerdictRejected
	// parent is the position of an earlier batch plus one, or 0.
	type batch struct {
		gateway, hospital, workstation, parent int
		expected                               round.Verdict
	}
	for name, test := range map[string]struct {
		batches       []batch
		order         []int
		expectedHeads []int
	}{
		"child":           {[]batch{{0, 0, 0, 0, accepted}, {0, 0, 1, 1, accepted}}, []int{0, 1, 0, 1}, []int{1}},
		"two first":       {[]batch{{0, 0, 0, 0, accepted}, {0, 0, 1, 0, rejected}}, []int{0, 1}, []int{0}},
		"other gateway":   {[]batch{{0, 0, 0, 0, accepted}, {1, 0, 1, 1, rejected}}, []int{0, 1}, []int{0}},
		"other hospital":  {[]batch{{0, 0, 0, 0, accepted}, {0, 1, 1, 1, rejected}}, []int{1, 0}, []int{0}},
		"repeated member": {[]batch{{0, 0, 0, 0, accepted}, {0, 0, 0, 1, rejected}}, []int{1, 0}, []int{0}},
		"absent parent":   {[]batch{{0, 0, 0, 0, pending}, {0, 0, 1, 1, pending}}, []int{1}, nil},
		"siblings": {
			[]batch{{0, 0, 0, 0, accepted}, {0, 0, 1, 1, accepted}, {0, 0, 2, 1, rejected}}, []int{0, 1, 2}, []int{1},
		},
		"siblings before their parent": {
			[]batch{{0, 0, 0, 0, accepted}, {0, 0, 1, 1, rejected}, {0, 0, 2, 1, accepted}}, []int{2, 1, 0}, []int{2},
		},
		"reverse order": {
			[]batch{{0, 0, 0, 0, accepted}, {0, 0, 1, 1, accepted}, {0, 0, 2, 2, accepted}}, []int{2, 1, 0}, []int{2},
		},
		"rejected parent": {
			[]batch{{1, 0, 0, 0, accepted}, {0, 0, 0, 0, rejected}, {0, 0, 1, 2, rejected}}, []int{2, 0, 1}, []int{0},
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := newFixtureInPhase(protocol.PhaseSubmit)
			digests := []wire.Digest{{}}
			var payloads []*protocol.Payload
			for _, batch := range test.batches {
				manifest := protocol.BatchManifest{Countersignatures: make([]protocol.Countersignature, 1)}
				manifest.Commitment = protocol.BatchCommitment{
					Gateway:  identity.GatewayIndex(batch.gateway),
					Hospital: identity.HospitalIndex(batch.hospital),
					Parent:   digests[batch.parent],
					Members:  []protocol.BatchMember{{Workstation: uint32(batch.workstation)}},
				}
				digests = append(digests, manifest.ComputeDigest(state.Domain))
				certificate := protocol.BatchCertificate{Manifest: manifest}
				payloads = append(payloads, newPayload(0, protocol.PayloadBatch, certificate))
			}
			for _, position := range test.order {
				state.execute(payloads[position])
			}
			for position, batch := range test.batches {
				if actual := state.GetVerdict(digests[1+position]); actual != batch.expected {
					t.Errorf("batch %d has verdict %d, expected %d", position, actual, batch.expected)
				}
			}
			var heads []int
			for _, head := range state.Heads {
				heads = append(heads, slices.Index(digests, head.Digest)-1)
			}
			if !slices.Equal(heads, test.expectedHeads) || state.CountCredits() != len(state.Batches) {
				t.Errorf("heads are %v, with %d credits in %d batches; expected %v and one credit for each batch",
					heads, state.CountCredits(), len(state.Batches), test.expectedHeads)
			}
		})
	}
}

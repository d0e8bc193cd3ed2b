package migration_test

import (
	"fmt"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// No recorded chain reaches these four branches of the rules that package governance shares with version 2.
func TestSharedRulesOutsideTheRecordedChains(t *testing.T) {
	const version2GovernanceKind = 17
	chains := *readFixture[[]chain](2, "blocks.cbor.gz")
	chain := chains[slices.IndexFunc(chains, func(other chain) bool { return other.Charter.Version == 2 })]
	newEnrollment := func(name, keyName string) []governance.Enrollment {
		key := identity.NewKeyFromSeed(wire.HashBytes([]byte(keyName))).GetPublicKey()
		return []governance.Enrollment{{Name: name, Key: key, MaxSampleCount: 5}}
	}
	members := &chain.Charter.Membership
	members.Hospitals[0].Quota = 1
	holder := newEnrollment("holder", "contested")[0].GetWorkstation(members.Hospitals[1].Name)
	members.Workstations = []membership.Workstation{holder}

	block := &protocol.FinalizedBlock{Height: 1}
	actionCounts := map[int]int{}
	submitAction := func(author int, action governance.Action) {
		block.Payloads = append(block.Payloads, &protocol.Payload{
			Epoch: 1, Round: 1, Author: identity.ValidatorIndex(author), Kind: version2GovernanceKind,
			Body: wire.Encode(governance.Submission{Index: actionCounts[author], Action: action}),
		})
		actionCounts[author]++
	}
	// A contested key without a proof, a fourth name for a quota of 1 and an empty change of settings are refused.
	submitAction(0, governance.Action{Enroll: newEnrollment("claimant", "contested")})
	for index := range 4 {
		name := fmt.Sprint("workstation-", index)
		submitAction(0, governance.Action{Enroll: newEnrollment(name, name)})
		submitAction(0, governance.Action{Revoke: []string{name}})
	}
	submitAction(1, governance.Action{Propose: &governance.Motion{Change: governance.Change{Kind: "set_settings"}}})
	// A sample quota above the enrolled samples leaves the enrollments as they are.
	proposal := governance.Proposal{ID: 1, Proposer: holder.Hospital, Motion: governance.Motion{
		Change:            governance.Change{Kind: "set_sample_quota", Name: holder.Hospital, SampleQuota: 77},
		ExpiresUnixMillis: auditlog.MaxUnixMillis,
	}}
	submitAction(1, governance.Action{Propose: &proposal.Motion})
	for author := range members.Hospitals {
		submitAction(author, *proposal.NewApproval())
	}

	state := chain.openFirstRound()
	state.ExecuteBlock(block)
	upgrade := &protocol.Payload{Epoch: 1, Round: 1, Kind: protocol.PayloadUpgrade}
	_, next := state.ExecuteBlock(&protocol.FinalizedBlock{Height: 2, Payloads: []*protocol.Payload{upgrade}})
	if actual := next.Membership.Workstations; len(actual) != 4 || actual[0] != holder {
		t.Errorf("the workstations are %+v, expected %+v and three others", actual, holder)
	}
	if quota := next.Membership.Hospitals[1].SampleQuota; quota != 77 || next.Governance.ProposalCount != 1 {
		t.Errorf("%d proposals give the sample quota %d, expected 1 and 77", next.Governance.ProposalCount, quota)
	}
}

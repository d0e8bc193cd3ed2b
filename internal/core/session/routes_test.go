package session

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

var keys = map[string]identity.PublicKey{
	"operator": {1}, "standby": {2}, "peer": {3}, "member": {4}, "own": {5}, "remote": {6}, "auditor": {7},
	"log-only": {8}, "replaced": {9}, "stranger": {10},
}

// unreadySource refuses each request that has passed the access check, and panics if it is asked for an answer.
type unreadySource struct{ Source }

func (unreadySource) CheckReadiness(Readiness) *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable, "not ready")
}

type unreadyValidatorSource struct{ ValidatorSource }

func (unreadyValidatorSource) CheckReadiness(required Readiness) *protocol.Response {
	return unreadySource{}.CheckReadiness(required)
}

// newAccess returns the access of the validator or of the standby of the hospital of workstation "own".
func newAccess(isLight bool) *core.Access {
	members := &membership.Membership{
		Hospitals: []membership.Hospital{
			{Name: "north", Key: keys["operator"]}, {Name: "south", Key: keys["peer"]},
			{Name: "clinic", Key: keys["member"], IsMember: true},
		},
		Workstations: []membership.Workstation{
			{Hospital: "north", Key: keys["own"]}, {Hospital: "south", Key: keys["remote"]},
		},
		Auditors: []membership.Auditor{{Key: keys["auditor"]}, {Key: keys["log-only"], IsLogOnly: true}},
	}
	members.Hospitals[0].Standby.Key = keys["standby"]
	access := &core.Access{Self: keys["standby"], IsLight: isLight, Context: &round.Context{
		Membership: members, Directory: membership.NewDirectory(members),
		Committee: &identity.Committee{Keys: []identity.PublicKey{keys["operator"], keys["peer"]}},
	}}
	if !isLight {
		access.Self = keys["operator"]
		access.ReplacedKeys = []identity.PublicKey{keys["replaced"]}
		access.Peers = map[identity.PublicKey]string{
			keys["peer"]: "south:1", keys["standby"]: "", keys["member"]: "", keys["replaced"]: "",
		}
	}
	return access
}

// listAdmitted returns the sorted names of the keys whose request for operation is not refused as invalid.
func listAdmitted(isLight bool, operation protocol.Operation) string {
	var source Source = unreadyValidatorSource{}
	if isLight {
		source = unreadySource{}
	}
	manager := NewManager(nil, func() *core.Access { return newAccess(isLight) }, nil)
	var admitted []string
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		request := &Request{
			Request: &protocol.Request{Operation: operation}, Key: keys[name], Source: source,
			session: manager.OpenSession(keys[name]), route: routes[operation],
		}
		if refusal := request.findRefusal(); refusal == nil || refusal.Refusal.Code != protocol.RefusalInvalid {
			admitted = append(admitted, name)
		}
	}
	return strings.Join(admitted, " ")
}

func TestEachOperationAdmitsOnlyItsCallers(t *testing.T) {
	unlisted := maps.Clone(routes)
	for _, expected := range []struct {
		atValidator, atStandby string
		operations             []protocol.Operation
	}{
		{"auditor log-only member operator own peer remote standby", "auditor log-only operator own standby",
			[]protocol.Operation{
				protocol.GetOpening, protocol.GetRoster, protocol.GetResult, protocol.GetCheckpoint,
				protocol.GetEntries, protocol.ListModels, protocol.GetStatus, protocol.GetTask, protocol.ListStudies,
			}},
		{"auditor member operator own peer remote standby", "auditor operator own standby",
			[]protocol.Operation{protocol.GetArtifact}},
		{"own remote", "own", []protocol.Operation{
			protocol.SubmitCheckIn, protocol.BeginUpload, protocol.FinishUpload, protocol.Countersign,
			protocol.GetReceipt, protocol.ReportFailure, protocol.ListEnrollments,
		}},
		{"member standby", "", []protocol.Operation{
			protocol.GetProofs, protocol.GetProvenEntries, protocol.GetHead, protocol.CheckArtifact,
			protocol.ListStudyRecords,
		}},
		{"member operator", "", []protocol.Operation{protocol.GetGovernance, protocol.SubmitMemberAction}},
		{"operator", "", []protocol.Operation{
			protocol.ConfirmLoss, protocol.SubmitAction, protocol.BeginModelUpload, protocol.GetProposedModel,
		}},
		{"", "", []protocol.Operation{0, 255}},
	} {
		for _, operation := range expected.operations {
			delete(unlisted, operation)
			if actual := listAdmitted(false, operation); actual != expected.atValidator {
				t.Errorf("a validator admits %q to operation %d, expected %q", actual, operation, expected.atValidator)
			}
			if actual := listAdmitted(true, operation); actual != expected.atStandby {
				t.Errorf("a standby admits %q to operation %d, expected %q", actual, operation, expected.atStandby)
			}
		}
	}
	for operation := range unlisted {
		t.Errorf("operation %d has a route, but this test does not list its callers", operation)
	}
}

func TestEachOperationOfTheProtocolHasOneHandler(t *testing.T) {
	for number := range 256 {
		operation := protocol.Operation(number)
		_, err := wire.Decode[protocol.Request](wire.Encode(protocol.Request{Operation: operation}))
		route := routes[operation]
		if hasOneHandler := (route.handle == nil) != (route.handleAtValidator == nil); hasOneHandler != (err == nil) {
			t.Errorf("operation %d has exactly one handler: %t, but decodes with error %v", number, hasOneHandler, err)
		}
	}
}

func TestLightGatewayMayQueryOnlyReads(t *testing.T) {
	expected := []protocol.Operation{
		protocol.GetOpening, protocol.GetRoster, protocol.GetReceipt, protocol.GetResult, protocol.GetCheckpoint,
		protocol.GetProvenEntries, protocol.ListModels, protocol.GetProofs, protocol.GetHead, protocol.GetStatus,
		protocol.GetTask, protocol.ListStudies, protocol.CheckArtifact, protocol.ListStudyRecords,
	}
	for number := range 256 {
		operation := protocol.Operation(number)
		if actual := IsQuery(operation); actual != slices.Contains(expected, operation) {
			t.Errorf("IsQuery(%d) is %t, expected %t", operation, actual, !actual)
		}
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// newMemberCluster has 4 validators and 4 members, with one workstation each.
func newMemberCluster(t *testing.T) *nodetest.Cluster {
	return nodetest.NewClusterWithMembers(t, 4, 4, 1, nodetest.ParameterCount)
}

// The members' certificates appear in the last moment before the deadline, and the leader never gets them.
func TestLeaderCannotCensorAMember(t *testing.T) {
	cluster := newMemberCluster(t)
	cluster.CheckInWithMembers()
	cluster.Upload(cluster.Workstations[:4]...)
	leader := cluster.Validators[0].Node.GetStatus().Leader
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == leader && len(envelope.ListPayloads(protocol.PayloadBatch)) > 0
	}
	cluster.RunFor(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining - 30*nodetest.Latency)
	for _, workstation := range cluster.Workstations[4:] {
		cluster.UploadAsMember(workstation)
	}
	cluster.RunFor(5 * time.Second)
	cluster.Intercept = nil
	cluster.RequirePublished(cluster.Workstations...)
}

func TestMembersCountTowardNoQuorum(t *testing.T) {
	cluster := newMemberCluster(t)
	cluster.CheckInWithMembers()
	batch := cluster.MakeBatch(4, nil, cluster.Workstations[4])
	var acknowledgements []protocol.Acknowledgement
	for _, member := range cluster.Validators[5:] {
		acknowledgements = append(acknowledgements, member.Acknowledge(1, batch.Subject, nil))
		member.BroadcastPayload(1, protocol.PayloadDropoutNotice, protocol.Notice{UnixMillis: 1})
	}
	cluster.Certify(1, batch, acknowledgements...)
	cluster.RunFor(2 * time.Second)
	status := cluster.Validators[0].Node.GetStatus()
	if current := status.Rounds[len(status.Rounds)-1]; status.Phase != protocol.PhaseSubmit || current.BatchCount > 0 {
		t.Errorf("the phase is %v with %d batches, expected submit with none", status.Phase, current.BatchCount)
	}
}

func TestMemberSpendsOnlyItsOwnQuota(t *testing.T) {
	cluster := newMemberCluster(t)
	cluster.CheckInWithMembers()
	signAction := func(member, variant, nameBytes int) protocol.Payload {
		action := governance.Action{Revoke: []string{string(slices.Repeat([]byte{'x'}, nameBytes))}}
		body := wire.Encode(governance.Submission{Index: 100 + variant, Action: action})
		return cluster.Validators[member].SignPayload(1, protocol.PayloadGovernance, body)
	}
	var flood []protocol.Payload
	for variant := range 2 * governance.MaxActionsPerRound {
		flood = append(flood, signAction(4, variant, 1))
	}
	oversized := signAction(5, 0, 1<<20)
	forged := signAction(6, 0, 1)
	forged.Author = 7
	forged.Signature = cluster.Validators[6].Key.Sign(forged.ComputeDigest(cluster.Committee.Ledger))
	validators := cluster.Validators[:4]
	cluster.Validators[5].InjectPayloads(validators, oversized)
	cluster.Validators[6].InjectPayloads(validators, forged)
	for range 2 {
		cluster.Validators[4].InjectPayloads(validators, flood...)
		cluster.RunFor(time.Second)
	}
	if count := countProposed(cluster, append(flood, oversized, forged)...); count != governance.MaxActionsPerRound {
		t.Errorf("%d payloads are proposed, expected %d", count, governance.MaxActionsPerRound)
	}
	for _, workstation := range cluster.Workstations[4:] {
		cluster.UploadAsMember(workstation)
	}
	cluster.Upload(cluster.Workstations[:4]...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestWorkstationOfAMemberTakesNoRemoteSlot(t *testing.T) {
	cluster := newMemberCluster(t)
	remote := cluster.Workstations[4]
	remote.Prepare(cluster.Validators[0])
	remote.StartCheckIn(cluster.Validators[0])
	cluster.WaitForResponses(remote)
	if refusal := remote.Response.Refusal; refusal == nil || refusal.Code != protocol.RefusalUnavailable {
		t.Errorf("the refusal is %v, expected one that is not final", refusal)
	}
}

func TestOnlyTheMemberSubmitsItsAction(t *testing.T) {
	cluster := newMemberCluster(t)
	submission := governance.Submission{Action: governance.Action{Revoke: []string{"workstation-4"}}}
	payload := cluster.Validators[4].SignPayload(1, protocol.PayloadGovernance, wire.Encode(submission))
	request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &payload, Digest: &submission.Nonce}
	for _, key := range []*identity.PrivateKey{cluster.Workstations[4].Key, cluster.Validators[5].Key} {
		if response := cluster.Validators[1].Call(key, request); response.Refusal == nil {
			t.Fatalf("another key gets %+v, expected a refusal", response.Outcome)
		}
	}
	outcome := cluster.Validators[1].Call(cluster.Validators[4].Key, request).Outcome
	if outcome == nil || *outcome != (governance.Outcome{Round: 1, IsChangeWaiting: true}) {
		t.Errorf("the outcome is %+v, expected a change after round 1", outcome)
	}
}

func TestSuspendedMemberOrdersNoCertificate(t *testing.T) {
	cluster := newMemberCluster(t)
	name := cluster.Genesis.Membership.Hospitals[4].Name
	cluster.ApproveChange(governance.Change{Kind: governance.SuspendHospital, Name: name})
	cluster.RunFor(time.Minute) // The idle round ends, and the suspension takes effect.
	body := wire.Encode(cluster.MakeCheckInCertificate(cluster.Workstations[5]))
	for expected, member := range cluster.Validators[4:6] {
		payload := member.SignPayload(2, protocol.PayloadCheckIns, body)
		member.InjectPayloads(cluster.Validators[:4], payload)
		cluster.RunFor(time.Second)
		if count := countProposed(cluster, payload); count != expected {
			t.Errorf("%d payloads of gateway %d are proposed, expected %d", count, payload.Author, expected)
		}
	}
}

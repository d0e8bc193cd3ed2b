package governance

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func drawAction(t *rapid.T) Action {
	hospital := formatHospital(rapid.IntRange(0, 6).Draw(t, "hospital"))
	workstation := fmt.Sprint("workstation-", rapid.IntRange(0, 9).Draw(t, "workstation"))
	number := rapid.IntRange(0, 4).Draw(t, "number")
	keyName := rapid.SampledFrom([]string{hospital, workstation, fmt.Sprint("key-", number)}).Draw(t, "key")
	return rapid.SampledFrom([]Action{
		newEnrollAction(workstation, keyName), {Revoke: []string{workstation}},
		{ShareKey: new(deriveShareKey(keyName))}, {Withdraw: uint64(number + 1)},
		newProposeAction(newAddition(hospital)), newProposeAction(Change{Kind: RemoveHospital, Name: hospital}),
		newProposeAction(newReplacement(hospital, keyName)),
		newProposeAction(Change{Kind: SetQuota, Name: hospital, Quota: number}),
		newProposeAction(Change{Kind: SuspendHospital, Name: hospital}),
		newProposeAction(newSettingsChange("max_sample_count", fmt.Sprint(500*number))),
		newProposeAction(Change{Kind: AddAuditor, Name: fmt.Sprint(number), Key: deriveKey(keyName)}),
		newProposeAction(Change{Kind: RemoveAuditor, Name: fmt.Sprint(number)}),
		newProposeAction(NewModelChange(model.NewFlatModel(number + 1))),
		newProposeAction(Change{Kind: SetSampleQuota, Name: hospital, SampleQuota: uint64(700 * number)}),
	}).Draw(t, "action")
}

// listRecords returns what the log must tell an auditor about members, by role and name.
func listRecords(members *membership.Membership) map[string]string {
	records := map[string]string{}
	for _, hospital := range members.Hospitals {
		records["hospital "+hospital.Name] = fmt.Sprint(hospital.Address, hospital.Key, hospital.Quota,
			hospital.SampleQuota, hospital.IsSuspended)
	}
	for _, workstation := range members.Workstations {
		records["workstation "+workstation.Name] = fmt.Sprint(workstation.Hospital, workstation.Key,
			workstation.MaxSampleCount, workstation.IsRevoked)
	}
	for _, auditor := range members.Auditors {
		records["auditor "+auditor.Name] = auditor.Key.String()
	}
	return records
}

func replayRecords(records map[string]string, entries []any) {
	for _, entry := range entries {
		switch entry := entry.(type) {
		case auditlog.Hospital:
			records["hospital "+entry.Hospital] = fmt.Sprint(entry.Address, entry.Key, entry.Quota,
				entry.SampleQuota, entry.IsSuspended)
			if entry.IsRemoved {
				delete(records, "hospital "+entry.Hospital)
			}
		case auditlog.Workstation:
			records["workstation "+entry.Workstation] = fmt.Sprint(entry.Hospital, entry.Key, entry.MaxSampleCount,
				entry.IsRevoked)
		case auditlog.Auditor:
			if records["auditor "+entry.Auditor] = entry.Key.String(); entry.IsRemoved {
				delete(records, "auditor "+entry.Auditor)
			}
		}
	}
}

func checkTransition(t *rapid.T, previous *membership.Membership, transition *Transition) {
	next := transition.Membership
	if err := next.Validate(); err != nil {
		t.Fatal(err)
	}
	records := listRecords(previous)
	if replayRecords(records, transition.Entries); !maps.Equal(records, listRecords(next)) {
		t.Fatalf("the log gives %v, expected %v", records, listRecords(next))
	}
	previousKeys := membership.NewCommittee(wire.Digest{}, 0, previous.Hospitals).Keys
	nextKeys := membership.NewCommittee(wire.Digest{}, 0, next.Hospitals).Keys
	if transition.StartsEpoch == slices.Equal(previousKeys, nextKeys) {
		t.Fatalf("StartsEpoch is %t for the keys %v and then %v", transition.StartsEpoch, previousKeys, nextKeys)
	}
	for id, workstation := range previous.Workstations {
		if later := next.Workstations[id]; later.Name != workstation.Name || later.Hospital != workstation.Hospital {
			t.Fatalf("ID %d passes from %+v to %+v", id, workstation, later)
		}
	}
	for _, entry := range transition.Entries {
		if decision, isDecision := entry.(auditlog.Decision); isDecision &&
			decision.Outcome == auditlog.OutcomeApplied {
			approving := slices.DeleteFunc(slices.Clone(previous.Hospitals), func(hospital membership.Hospital) bool {
				return !slices.Contains(decision.Approvers, hospital.Name)
			})
			if len(approving) < identity.GetQuorum(len(previous.Hospitals)) {
				t.Fatalf("%+v lacks a quorum of %d hospitals", decision, len(previous.Hospitals))
			}
		}
	}
}

func TestAnySequenceKeepsTheMembershipValidAndLogged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ledger := newTestLedger(t, 5)
		t.Repeat(map[string]func(*rapid.T){
			"act": func(t *rapid.T) {
				hospitals := rapid.IntRange(0, len(ledger.members.Hospitals)-1)
				if ledger.executor.GetActionCount(0) >= MaxActionsPerRound/4 {
					t.Skip("the round has enough actions")
				}
				outcome := ledger.submit(hospitals.Draw(t, "author"), drawAction(t))
				abstainer := hospitals.Draw(t, "abstainer")
				for hospital := range len(ledger.members.Hospitals) {
					if outcome.Proposal != 0 && hospital != abstainer && rapid.IntRange(0, 9).Draw(t, "approves") < 9 {
						ledger.submit(hospital, ledger.newApproval(outcome.Proposal))
					}
				}
			},
			"finish": func(t *rapid.T) {
				previous := ledger.members
				checkTransition(t, previous, ledger.finishRound())
			},
		})
	})
}

func FuzzSubmission(f *testing.F) {
	for _, action := range []Action{
		newEnrollAction("a", "a"), {Approve: 1, ProposalDigest: wire.Digest{1}},
		newProposeAction(newAddition("new")), newProposeAction(newSettingsChange("grace_period", "1s")),
		newProposeAction(NewModelChange(model.NewFlatModel(3))),
	} {
		f.Add(wire.Encode(Submission{Action: action}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		submission, err := wire.Decode[Submission](data)
		if err != nil {
			return
		}
		ledger := newTestLedger(t, 4)
		ledger.submit(0, submission.Action)
		ledger.submit(1, ledger.newApproval(1))
		ledger.submit(2, ledger.newApproval(1))
		if err := ledger.finishRound().Membership.Validate(); err != nil {
			t.Fatal(err)
		}
		for _, entry := range ledger.entries {
			if size := len(auditlog.FormatEntry(entry)); size > auditlog.MaxEntryBytes {
				t.Fatalf("%T has %d bytes, expected at most %d", entry, size, auditlog.MaxEntryBytes)
			}
		}
	})
}

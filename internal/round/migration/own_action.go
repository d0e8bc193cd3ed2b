package migration

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func (round *Round) applyOwnAction(hospital int, requested *action) {
	previous := round.nextMembers
	next, err := round.editMembership(previous, func(members *membership.Membership) error {
		return round.editOwnRecords(members, &members.Hospitals[hospital], requested)
	})
	if err != nil {
		return
	}
	if !slices.Equal(next.Workstations, previous.Workstations) ||
		!slices.Equal(next.Hospitals, round.copyHospitals(previous)) {
		round.nextMembers = next
	}
}

// editOwnRecords edits members with what hospital, one of its elements, may change alone.
func (round *Round) editOwnRecords(
	members *membership.Membership, hospital *membership.Hospital, requested *action,
) error {
	if requested.ShareKey != nil {
		hospital.ShareKey = *requested.ShareKey
	}
	if requested.RevokeStandby {
		hospital.Standby = membership.Standby{}
	}
	proofs := map[identity.PublicKey]identity.Signature{}
	if enrolled := requested.EnrollStandby; enrolled != nil {
		hospital.Standby = enrolled.Standby
		hasAddress := func(other membership.Hospital) bool { return other.Address == enrolled.Standby.Address }
		proofs[enrolled.Standby.Key] = enrolled.PossessionProof
		isProven := verifyPossession(enrolled.Standby.Key, hospital.Name, enrolled.PossessionProof)
		if !isProven || slices.ContainsFunc(members.Hospitals, hasAddress) {
			return errRefused
		}
	}
	idsByName := map[string]int{}
	nameCount := 0
	for id, workstation := range members.Workstations {
		idsByName[workstation.Name] = id
		if workstation.Hospital == hospital.Name {
			nameCount++
		}
	}
	for _, name := range requested.Revoke {
		id, isFound := idsByName[name]
		if !isFound || members.Workstations[id].Hospital != hospital.Name {
			return errRefused
		}
		members.Workstations[id].IsRevoked = true
	}
	for _, enrolled := range requested.Enroll {
		proofs[enrolled.Key] = enrolled.PossessionProof
		workstation := membership.Workstation{
			Name: enrolled.Name, Hospital: hospital.Name, Key: enrolled.Key, MaxSampleCount: enrolled.MaxSampleCount,
		}
		switch id, isFound := idsByName[enrolled.Name]; {
		case isFound && members.Workstations[id].Hospital == hospital.Name:
			members.Workstations[id] = workstation
		case isFound || nameCount >= namesPerQuota*hospital.Quota:
			return errRefused
		default:
			members.Workstations = append(members.Workstations, workstation)
			nameCount++
		}
	}
	if round.isVersion1() {
		return nil
	}
	return reclaimKeys(members, hospital.Name, proofs)
}

// reclaimKeys revokes each workstation of another hospital that has a key in proofs, whose proof must then be valid.
func reclaimKeys(
	members *membership.Membership, hospital string, proofs map[identity.PublicKey]identity.Signature,
) error {
	for id, holder := range members.Workstations {
		proof, isClaimed := proofs[holder.Key]
		if !isClaimed || holder.Hospital == hospital || holder.IsRevoked {
			continue
		}
		if !verifyPossession(holder.Key, hospital, proof) {
			return errRefused
		}
		members.Workstations[id].IsRevoked = true
	}
	return nil
}

func verifyPossession(key identity.PublicKey, hospital string, proof identity.Signature) bool {
	return key.Verify(wire.Domain{}.Hash("key-possession", key, hospital), proof)
}

package governance

import (
	"cmp"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// StandbyEnrollment is what a hospital states about its standby gateway. It replaces any earlier one.
type StandbyEnrollment struct {
	Standby membership.Standby `json:"standby"`
	// PossessionProof is the result of ProvePossession. Without it, a hospital could block the enrollment of any key by
	// enrolling that key as its standby first.
	PossessionProof identity.Signature `json:"possession_proof"`
}

func (enrollment *StandbyEnrollment) applyTo(members *membership.Membership, hospital *membership.Hospital) error {
	standby := enrollment.Standby
	if !standby.Key.Verify(computePossessionDigest(standby.Key, hospital.Name), enrollment.PossessionProof) {
		return fmt.Errorf("the standby's possession_proof is not for hospital %q; "+
			"'fedledger gateway init --hospital %q' writes one", hospital.Name, hospital.Name)
	}
	for _, other := range membership.ListValidators(members.Hospitals) {
		if other.Address == standby.Address {
			return fmt.Errorf("address %q is that of the validator of hospital %q", standby.Address, other.Name)
		}
	}
	hospital.Standby = standby
	if hasLostWorkstation(members, hospital) {
		return fmt.Errorf("hospital %q has no enrolled workstation with key %v to run the standby",
			hospital.Name, standby.WorkstationKey)
	}
	claim := Enrollment{Key: standby.Key, PossessionProof: enrollment.PossessionProof}
	return ReclaimKeys(members, hospital.Name, []Enrollment{claim})
}

// hasLostWorkstation reports whether the standby of hospital runs on a workstation whose key is not active.
func hasLostWorkstation(members *membership.Membership, hospital *membership.Hospital) bool {
	key := hospital.Standby.WorkstationKey
	isHost := func(workstation membership.Workstation) bool {
		return workstation.Key == key && workstation.Hospital == hospital.Name && !workstation.IsRevoked
	}
	return key != identity.PublicKey{} && !slices.ContainsFunc(members.Workstations, isHost)
}

// revokeLostStandbys returns members, or a copy without the standbys whose workstation's key has ended. Whoever has
// taken that machine holds the standby's key too.
func revokeLostStandbys(members *membership.Membership) *membership.Membership {
	for index := range members.Hospitals {
		if hasLostWorkstation(members, &members.Hospitals[index]) {
			members = new(*members)
			members.Hospitals = slices.Clone(members.Hospitals)
			members.Hospitals[index].Standby = membership.Standby{}
		}
	}
	return members
}

// listChangedStandbys returns an entry for each hospital of current whose standby differs in next.
func listChangedStandbys(header auditlog.Header, current, next []membership.Hospital) (entries []any) {
	for _, hospital := range current {
		var standby membership.Standby
		if index := membership.FindHospital(next, hospital.Name); index >= 0 {
			standby = next[index].Standby
		}
		if standby == hospital.Standby {
			continue
		}
		logged := cmp.Or(standby, hospital.Standby)
		entries = append(entries, auditlog.Standby{
			Header: header, Hospital: hospital.Name, Key: logged.Key, Address: logged.Address,
			LocalAddress: logged.LocalAddress, WorkstationKey: logged.WorkstationKey, IsRevoked: !standby.IsEnrolled(),
		})
	}
	return entries
}

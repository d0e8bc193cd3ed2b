package governance

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// ProvePossession returns the statement of a workstation or a standby that its key belongs to hospital.
func ProvePossession(key *identity.PrivateKey, hospital string) identity.Signature {
	return key.Sign(computePossessionDigest(key.GetPublicKey(), hospital))
}

// computePossessionDigest uses the zero domain, because a founder's workstations sign before the ledger exists.
func computePossessionDigest(key identity.PublicKey, hospital string) wire.Digest {
	return wire.Domain{}.Hash("key-possession", key, hospital)
}

// ReclaimKeys revokes each workstation of another hospital that has the key of one of enrollments, which must then
// have a proof of possession. Enrolling a key first therefore gains a hospital nothing, and a key that nobody
// contests needs no proof.
func ReclaimKeys(members *membership.Membership, hospital string, enrollments []Enrollment) error {
	enrollmentsByKey := map[identity.PublicKey]Enrollment{}
	for _, enrollment := range enrollments {
		enrollmentsByKey[enrollment.Key] = enrollment
	}
	for id := range members.Workstations {
		holder := &members.Workstations[id]
		enrollment, isClaimed := enrollmentsByKey[holder.Key]
		if !isClaimed || holder.Hospital == hospital || holder.IsRevoked {
			continue
		}
		if !enrollment.Key.Verify(computePossessionDigest(enrollment.Key, hospital), enrollment.PossessionProof) {
			return fmt.Errorf("workstation %q has the same key as workstation %q of hospital %q, and no valid "+
				"possession_proof; 'fedledger workstation init --hospital %q' prints its line with one",
				enrollment.Name, holder.Name, holder.Hospital, hospital)
		}
		holder.IsRevoked = true
	}
	return nil
}

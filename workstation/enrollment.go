package workstation

import (
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// enrollmentVotes decides which statement of the workstation's enrollment to believe. No entry certifies it, and a
// false ID or MaxSampleCount would cost credit.
type enrollmentVotes struct {
	mutex sync.Mutex
	// confirmed starts as the enrollment in the genesis file, or else as nil.
	confirmed *protocol.Enrollment
	// digest is that of the hospital's enrollments in the latest certified opening.
	digest uint64
	// isStated reports that validators have confirmed the enrollment since digest last changed.
	isStated bool
	// statements holds each hospital's latest statement since one was last accepted.
	statements map[string]protocol.Enrollment
}

func newEnrollmentVotes(genesis *Genesis, key identity.PublicKey) *enrollmentVotes {
	votes := &enrollmentVotes{statements: map[string]protocol.Enrollment{}}
	if id, isFounder := genesis.directory.FindWorkstation(key); isFounder {
		founder := genesis.membership.Workstations[id]
		votes.confirmed = &protocol.Enrollment{
			ID: id, Name: founder.Name, Hospital: founder.Hospital, MaxSampleCount: founder.MaxSampleCount,
		}
	}
	return votes
}

// confirmEnrollment accepts a new enrollment from more hospitals than can be faulty, or from the own hospital. That
// must repeat a changed ID, which it is asked to only if no other gateway is usable, as behind a firewall.
func (client *Client) confirmEnrollment(
	source validator, opening *protocol.Opening, stated protocol.Enrollment,
) error {
	votes := client.enrollmentVotes
	votes.mutex.Lock()
	defer votes.mutex.Unlock()
	votes.updateDigest(opening.GetEnrollmentDigest(client.hospital))
	isRepeated := votes.statements[source.Hospital] == stated
	votes.statements[source.Hospital] = stated
	// The genesis file may be outdated, so a hospital must repeat its enrollment after the others have been asked.
	// The same holds for the confirmed enrollment once any hospital has stated another one, or the digest has changed.
	isUndisputed := votes.countVotes(stated) == len(votes.statements)
	isCurrent := isRepeated || isUndisputed && (votes.isStated || client.trust.GetLatestRound() == 1)
	switch {
	case votes.confirmed != nil && isCurrent && stated == *votes.confirmed:
	case votes.countVotes(stated) >= identity.GetThreshold(len(client.trust.GetValidators())):
	case source.Hospital != client.hospital:
		// This is no refusal, because one faulty validator could complete the refusals of honest ones.
		return fmt.Errorf("too few validators have yet stated ID %d and max_sample_count %d",
			stated.ID, stated.MaxSampleCount)
	case votes.confirmed != nil && stated.ID != votes.confirmed.ID && !isRepeated:
		reason := fmt.Sprintf("the workstation is enrolled with ID %d, expected %d", stated.ID, votes.confirmed.ID)
		return &protocol.Refusal{Code: protocol.RefusalInvalid, Reason: reason}
	}
	votes.confirmed = &stated
	votes.isStated = true
	clear(votes.statements)
	return nil
}

// updateDigest discards all statements that came with another digest of the hospital's enrollments.
func (votes *enrollmentVotes) updateDigest(digest uint64) {
	if digest != votes.digest {
		votes.digest = digest
		votes.isStated = false
		clear(votes.statements)
	}
}

// getConfirmedName must follow a successful confirmEnrollment.
func (votes *enrollmentVotes) getConfirmedName() string {
	votes.mutex.Lock()
	defer votes.mutex.Unlock()
	return votes.confirmed.Name
}

func (votes *enrollmentVotes) countVotes(enrollment protocol.Enrollment) (count int) {
	for _, stated := range votes.statements {
		if stated == enrollment {
			count++
		}
	}
	return count
}

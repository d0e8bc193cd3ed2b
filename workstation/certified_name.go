package workstation

// Credit belongs to a name, which a replaced key may have held. So the entries of a round prove the absence of a credit
// only to a client that knows its name from more than its gateway's word.

import (
	"context"
	"errors"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

var errUncertifiedName = errors.New("one gateway's refusal proves nothing until the workstation's next credit, " +
	"because its hospital's enrollments have changed, and no own gateway has listed them")

// getLatestOpening returns nil before the first round.
func (client *Client) getLatestOpening() *submission.Opening {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.latestOpening
}

// recordCertifiedName takes a contribution with the signature of the client's key.
func (client *Client) recordCertifiedName(credit *auditlog.Contribution) {
	if opening := client.getLatestOpening(); opening != nil && opening.Domain.Round == credit.Round {
		client.trust.SetCertifiedName(submission.CertifiedName{
			Name: credit.Workstation, EnrollmentDigest: opening.GetEnrollmentDigest(client.hospital),
		})
	}
}

// listCertifiedNames returns what the latest credit and the genesis file certify.
func (client *Client) listCertifiedNames() (names []submission.CertifiedName) {
	if name := client.trust.GetCertifiedName(); name.Name != "" {
		names = append(names, name)
	}
	founders := client.genesis.membership
	if id, isFounder := client.genesis.directory.FindWorkstation(client.key.GetPublicKey()); isFounder {
		own := []membership.Hospital{{Name: client.hospital}}
		names = append(names, submission.CertifiedName{
			Name:             founders.Workstations[id].Name,
			EnrollmentDigest: membership.ComputeEnrollmentDigests(own, founders.Workstations)[0],
		})
	}
	return names
}

// findCurrentName returns the name of the client's key in the latest verified round, which is not before round.
func (attempt *attempt) findCurrentName(ctx context.Context, round uint64) (string, error) {
	client := attempt.client
	names, credit := client.listCertifiedNames(), client.latestCredit.Load()
	if len(names) == 0 && credit == nil && !attempt.isAtOwnGateway() {
		return "", errUncertifiedName
	}
	opening := client.getLatestOpening()
	if opening == nil || opening.Domain.Round < round {
		request := protocol.Request{Operation: protocol.GetOpening, Round: round, IsAnyStudy: true}
		response, err := attempt.call(ctx, request)
		if err == nil {
			opening, err = client.trust.VerifyOpening(response, round)
		}
		if err != nil {
			return "", err
		}
	}
	if credit != nil && credit.Round >= opening.Domain.Round {
		return credit.Workstation, nil
	}
	for _, name := range names {
		if name.EnrollmentDigest == opening.GetEnrollmentDigest(client.hospital) {
			return name.Name, nil
		}
	}
	return attempt.fetchCertifiedName(ctx, opening)
}

// fetchCertifiedName finds the client's key among the hospital's enrollments, which must have the digest in opening.
func (attempt *attempt) fetchCertifiedName(ctx context.Context, opening *submission.Opening) (string, error) {
	client := attempt.client
	if !attempt.isAtOwnGateway() {
		return "", errUncertifiedName
	}
	response, err := attempt.call(ctx, protocol.Request{Operation: protocol.ListEnrollments})
	if err != nil {
		return "", errors.Join(errUncertifiedName, err)
	}
	enrollments, key := response.Workstations, client.key.GetPublicKey()
	digest := membership.ComputeEnrollmentDigests([]membership.Hospital{{Name: client.hospital}}, enrollments)[0]
	index := slices.IndexFunc(enrollments, func(enrollment membership.Workstation) bool {
		return enrollment.Key == key && enrollment.Hospital == client.hospital && !enrollment.IsRevoked
	})
	if index < 0 || digest != opening.GetEnrollmentDigest(client.hospital) {
		return "", errUncertifiedName
	}
	client.trust.SetCertifiedName(submission.CertifiedName{Name: enrollments[index].Name, EnrollmentDigest: digest})
	return enrollments[index].Name, nil
}

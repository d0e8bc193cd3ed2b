package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// Each remote workstation that hangs keeps the gateway from being drained for a grace period. The gateway accepts that
// only for a hospital that has lacked its validator (journal/bug-upload-flood-holds-honest-gateways.md).

// maxHungWorkstationCount is the number of hung workstations from which a hospital is sent to its own validator.
const maxHungWorkstationCount = 3

// remoteHospital describes a hospital whose workstations have uploaded at this gateway.
type remoteHospital struct {
	// hasLackedValidator is set once its validator was out of service beside one of those uploads.
	hasLackedValidator bool
	// hasHung is set once maxHungWorkstationCount of its uploads have received no byte for half a grace period, in the
	// due phase.
	hasHung bool
}

func (environment *environment) isValidatorInService(home identity.HospitalIndex) bool {
	key := environment.Round.Membership.Hospitals[home].Key
	return environment.Peers.IsReachable(key) && !environment.Peers.GetStatus(key).IsOutOfService
}

// dropHungHospitals refuses the incomplete remote updates of each hospital for which hasTooManyHungWorkstations holds.
func (list *submissionList) dropHungHospitals() {
	if list.Phase != protocol.PhaseSubmit {
		return
	}
	remote := slices.DeleteFunc(slices.Clone(list.admitted), func(submission *Submission) bool {
		return !list.isRemote(submission.hospital)
	})
	// Only the present counts, since a slow link recovers. Before the deadline, a hung upload holds nothing.
	hung := map[identity.HospitalIndex]map[uint32]bool{}
	for _, submission := range remote {
		home := list.remoteHospitals[submission.home]
		home.hasLackedValidator = home.hasLackedValidator || !list.isValidatorInService(submission.home)
		if submission.state == submissionUploading &&
			submission.upload.getIdleTime(list.Host.Now()) > list.getGracePeriod()/2 && list.isDue() {
			if hung[submission.home] == nil {
				hung[submission.home] = map[uint32]bool{}
			}
			hung[submission.home][submission.workstation] = true
			home.hasHung = home.hasHung || len(hung[submission.home]) >= maxHungWorkstationCount
		}
		list.remoteHospitals[submission.home] = home
	}
	for _, submission := range remote {
		isComplete := submission.isSelected() && list.failureCounts[submission.workstation] == 0
		if !isComplete && list.hasTooManyHungWorkstations(submission.home) {
			list.dropSubmission(submission, refuseAsHung())
		}
	}
}

// hasTooManyHungWorkstations is false from the failure of the hospital's validator on.
func (list *submissionList) hasTooManyHungWorkstations(index identity.HospitalIndex) bool {
	home := list.remoteHospitals[index]
	return home.hasHung && !home.hasLackedValidator && list.isValidatorInService(index)
}

func refuseAsHung() *protocol.Response {
	return refuseAsUnavailable("%d workstations of this hospital have timed out here, and its validator is in service",
		maxHungWorkstationCount)
}

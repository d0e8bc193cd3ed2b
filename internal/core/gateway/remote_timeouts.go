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
	hungWorkstations   map[uint32]bool
}

func (environment *environment) isValidatorInService(home identity.HospitalIndex) bool {
	key := environment.Round.Membership.Hospitals[home].Key
	return environment.Peers.IsReachable(key) && !environment.Peers.GetStatus(key).IsOutOfService
}

// dropHungHospitals refuses the remote updates of each hospital for which hasTooManyHungWorkstations holds.
func (list *submissionList) dropHungHospitals() {
	if list.Phase != protocol.PhaseSubmit {
		return
	}
	for _, submission := range slices.Clone(list.admitted) {
		if !list.isRemote(submission.hospital) {
			continue
		}
		home := list.remoteHospitals[submission.home]
		if home == nil {
			home = &remoteHospital{hungWorkstations: map[uint32]bool{}}
			list.remoteHospitals[submission.home] = home
		}
		home.hasLackedValidator = home.hasLackedValidator || !list.isValidatorInService(submission.home)
		if submission.idleTime > list.TimeoutFactor.Scale(responseTimeout) ||
			list.failureCounts[submission.workstation] > 0 {
			home.hungWorkstations[submission.workstation] = true
		}
		// An update that is countersigned causes no further wait.
		isSigned := submission.state == submissionSealed && submission.askedAt.IsZero()
		if !isSigned && list.hasTooManyHungWorkstations(submission.home) {
			list.dropSubmission(submission, refuseAsHung())
		}
	}
}

// hasTooManyHungWorkstations is false from the failure of the hospital's validator on.
func (list *submissionList) hasTooManyHungWorkstations(index identity.HospitalIndex) bool {
	home := list.remoteHospitals[index]
	return home != nil && len(home.hungWorkstations) >= maxHungWorkstationCount && !home.hasLackedValidator &&
		list.isValidatorInService(index)
}

func refuseAsHung() *protocol.Response {
	return refuseAsUnavailable("%d workstations of this hospital have timed out here, and its validator is in service",
		maxHungWorkstationCount)
}

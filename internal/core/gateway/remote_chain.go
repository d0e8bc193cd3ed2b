package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
)

// The workstations of all remote hospitals share one chain, which has a slot quota like that of the own hospital.
// So no pattern of arrivals exhausts it before the deadline. This file keeps faulty hospitals from invalidating the
// others' batches without limit (journal/remote-chain.md).

// suspicion is the costliest failure that the workstations of a remote hospital have caused in a phase.
type suspicion uint8

const (
	suspicionNone suspicion = iota
	// suspicionDraft cost the chain time, and suspicionDelivery also one of its limited deliveries.
	suspicionDraft
	suspicionDelivery
)

// remoteFailures describes the remote batches that have ended without being accepted.
type remoteFailures struct {
	suspicions map[identity.HospitalIndex]suspicion
	// consecutiveCount counts those since the last accepted batch, and deliveredCount all that validators have charged.
	consecutiveCount, deliveredCount int
}

func newRemoteFailures() remoteFailures {
	return remoteFailures{suspicions: map[identity.HospitalIndex]suspicion{}}
}

// recordRemoteFailure is called for each bundle that is about to end.
func (list *bundleList) recordRemoteFailure(sealed *bundle) {
	ended, isBatch := sealed.content.(*batch)
	if !isBatch || !list.isRemote(sealed.hospital) || list.Progress.GetVerdict(ended.digest) == round.VerdictAccepted {
		return
	}
	failures := &list.remote
	failures.consecutiveCount++
	if sealed.isDelivered() {
		failures.deliveredCount++
	}
	for _, submission := range sealed.submissions {
		switch isCreditedElsewhere := list.isFinalized(submission); {
		case isCreditedElsewhere && sealed.isDelivered():
			failures.suspicions[submission.home] = suspicionDelivery
		case isCreditedElsewhere || submission.state != submissionSealed:
			failures.suspicions[submission.home] = max(suspicionDraft, failures.suspicions[submission.home])
		}
	}
}

// isExcluded reports whether the hospital of submission has had a remote batch rejected, and the deliveries that are
// left are needed for one rejection by each other faulty hospital.
func (slots *slotCounter) isExcluded(submission *Submission) bool {
	failures := &slots.bundles.remote
	if failures.suspicions[submission.home] != suspicionDelivery {
		return false
	}
	spareCount := slots.getAccount(submission.hospital).CountSpareDeliveries(slots.Round) - failures.deliveredCount
	return spareCount < slots.Round.Committee.GetThreshold()
}

// selectRemoteSubmissions returns those of ready, which is not empty, that the next remote batch may take.
func (sealer *sealer) selectRemoteSubmissions(ready []*Submission) []*Submission {
	failures := &sealer.bundles.remote
	isSuspect := func(submission *Submission) bool { return failures.suspicions[submission.home] != suspicionNone }
	// An honest hospital can be a suspect too, so its submissions are left out only while another slot remains for
	// them.
	if failures.consecutiveCount >= maxFailureCount && sealer.slots.countFreeSlots(identity.RemoteHospitals) > 1 {
		if others := slices.DeleteFunc(slices.Clone(ready), isSuspect); len(others) > 0 {
			ready = others
		}
	}
	return ready
}

// mayFailOver reports whether the gateway takes the workstations of hospital as remote ones.
func (environment *environment) mayFailOver(hospital identity.HospitalIndex) bool {
	return environment.isRemote(hospital) && environment.Round.Committee.HasValidator(hospital)
}

// countMissing is Progress.CountMissing for the own hospital or for identity.RemoteHospitals.
func (environment *environment) countMissing(hospital identity.HospitalIndex) (missingCount int) {
	if !environment.isRemote(hospital) {
		return environment.Progress.CountMissing(hospital)
	}
	for other := range identity.HospitalIndex(len(environment.Round.Committee.Keys)) {
		if environment.mayFailOver(other) {
			missingCount += environment.Progress.CountMissing(other)
		}
	}
	return missingCount
}

// countMissingOfOtherHomes counts the missing workstations of the remote hospitals that have no submission at the
// gateway.
func (list *submissionList) countMissingOfOtherHomes() int {
	missingCount := list.countMissing(identity.RemoteHospitals)
	isCounted := map[identity.HospitalIndex]bool{list.Hospital: true}
	for _, submission := range list.admitted {
		if !isCounted[submission.home] {
			isCounted[submission.home] = true
			missingCount -= list.Progress.CountMissing(submission.home)
		}
	}
	return missingCount
}

package investigation

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// Each skipped round must cost some hospital a strike or a first penalty, for good. Otherwise one hospital could
// commit to false edges in the skipped rounds of all its accomplices, and lift all their strikes with one suspension.

// isNewPenalty reports whether a conviction of hospital counts against it in investigation.
func (tracker *Tracker) isNewPenalty(investigation *Investigation, hospital *Case) bool {
	if hospital.Status != StatusCleared || investigation.IsPending() {
		return true
	}
	name := hospital.Hospital
	index := membership.FindHospital(tracker.members.Hospitals, name)
	return index >= 0 && !tracker.members.Hospitals[index].IsSuspended &&
		!slices.Contains(tracker.convicted, name) && tracker.CountStrikes(name) == 0
}

// clearHospital closes a case whose answers are complete and add up.
func (tracker *Tracker) clearHospital(investigation *Investigation, hospital *Case) {
	isOnlyStrike := hospital.HasStrike() && !slices.ContainsFunc(investigation.Cases, func(other Case) bool {
		return other.HasStrike() && other.Hospital != hospital.Hospital
	})
	entry := auditlog.Clearance{
		Header: investigation.newHeader(auditlog.TypeClearance), Hospital: hospital.Hospital,
		KeepsStrike: isOnlyStrike && investigation.Trigger == auditlog.TriggerSkipped && !investigation.HasPenalty,
	}
	*hospital = Case{Hospital: hospital.Hospital, Status: StatusCleared, EntryIndex: tracker.appendEntry(entry)}
	if entry.KeepsStrike {
		hospital.Status = StatusLate
	}
}

package investigation

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

// Each skipped round must cost some hospital a strike or a first penalty, for good. Otherwise one hospital could
// commit to false edges in the skipped rounds of all its accomplices, and lift all their strikes with one suspension.

// isNewPenalty reports whether a conviction of hospital counts against it in investigation.
func (session *Session) isNewPenalty(investigation *Investigation, hospital *Case) bool {
	if hospital.Status != StatusCleared || investigation.IsPending() {
		return true
	}
	name := hospital.Hospital
	index := membership.FindHospital(session.members.Hospitals, name)
	return index >= 0 && !session.members.Hospitals[index].IsSuspended &&
		!slices.Contains(session.convicted, name) && session.CountStrikes(name) == 0
}

// clearHospital closes a case whose answers are complete and add up.
func (session *Session) clearHospital(investigation *Investigation, hospital *Case) {
	isOnlyStrike := hospital.HasStrike() && !slices.ContainsFunc(investigation.Cases, func(other Case) bool {
		return other.HasStrike() && other.Hospital != hospital.Hospital
	})
	entry := auditlog.Clearance{
		Header: investigation.newHeader(auditlog.TypeClearance), Hospital: hospital.Hospital,
		KeepsStrike: isOnlyStrike && investigation.Trigger == auditlog.TriggerSkipped && !investigation.HasPenalty,
	}
	*hospital = Case{Hospital: hospital.Hospital, Status: StatusCleared, EntryIndex: session.appendEntry(entry)}
	if entry.KeepsStrike {
		hospital.Status = StatusLate
	}
}

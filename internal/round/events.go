package round

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Event is one step of a round that concerns one hospital. Execution gives every honest validator the same sequence,
// so a light gateway accepts each event that f+1 validators state at the same index.
type Event struct {
	// Enrollment is set in the first event of a round.
	Enrollment *Enrollment `cbor:",omitempty"`
	// Tasks accompanies it once the ledger has tasks, with one for each joined study that has not ended. Study is then
	// that of the round if the hospital has joined it.
	Tasks []TaskReference    `cbor:",omitempty"`
	Study membership.StudyID `cbor:",omitempty"`
	// Phase is set if the round enters it.
	Phase protocol.Phase `cbor:",omitempty"`
	// Decision is set for a verdict that concerns the hospital's workstations, through any gateway. It names no
	// workstation of another hospital.
	Decision *Decision `cbor:",omitempty"`
}

// TaskReference names the latest task entry of Study.
type TaskReference struct {
	_          struct{} `cbor:",toarray"`
	Study      membership.StudyID
	EntryIndex int64
	// Number, Due and IsHalted are those of the Task.
	Number   uint64
	Due      DueTime
	IsHalted bool
}

// ListTasks returns a reference for each study that has a task entry and has not ended.
func (snapshot *Snapshot) ListTasks() (tasks []TaskReference) {
	for _, view := range snapshot.ListStudies() {
		if task := &view.Task; task.EntryIndex != 0 && !view.Membership.IsEnded {
			tasks = append(tasks, TaskReference{
				Study: view.Membership.GetID(), EntryIndex: task.EntryIndex,
				Number: task.Number, Due: task.Due, IsHalted: task.IsHalted,
			})
		}
	}
	return tasks
}

// Enrollment is what a hospital's gateway needs of a round besides the opening.
type Enrollment struct {
	_ struct{} `cbor:",toarray"`
	// IDs is increasing, and parallel to Workstations.
	IDs              []uint32
	Workstations     []membership.Workstation
	Auditors         []membership.Auditor
	MaxArtifactBytes int
}

// Decision is a verdict with its effects.
type Decision struct {
	_          struct{} `cbor:",toarray"`
	Subject    wire.Digest
	Verdict    Verdict
	Gateway    identity.GatewayIndex
	Admissions []Admission
	// The workstations in Credited have consecutive log entries from FirstCreditIndex on.
	Credited         []uint32
	FirstCreditIndex int64
}

// Admission describes an admitted check-in.
type Admission struct {
	_                        struct{} `cbor:",toarray"`
	Workstation, SampleCount uint32
	Digest                   wire.Digest
}

// EventReport is the header of wire.KindEvents. It holds the recipient's events of Round from index Start on.
type EventReport struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Start  uint64
	Events []Event
}

// eventLog holds the events of each hospital that has a light gateway.
type eventLog map[identity.HospitalIndex][]Event

func newEventLog(context *Context) eventLog {
	log := eventLog{}
	members := context.Membership
	enrollments := map[string]*Enrollment{}
	tasks := context.Snapshot.ListTasks()
	for index := range identity.HospitalIndex(len(members.Hospitals)) {
		if hospital := &members.Hospitals[index]; hospital.IsMember || hospital.Standby.IsEnrolled() {
			enrollment := &Enrollment{Auditors: members.Auditors, MaxArtifactBytes: context.MaxArtifactBytes}
			enrollments[hospital.Name] = enrollment
			first := Event{Enrollment: enrollment}
			for _, task := range tasks {
				if members.GetStudy(task.Study).IsJoinedBy(hospital) {
					first.Tasks = append(first.Tasks, task)
				}
			}
			if context.Study.IsJoinedBy(hospital) {
				first.Study = context.Study.GetID()
			}
			log[index] = []Event{first}
		}
	}
	for id, workstation := range members.Workstations {
		if enrollment := enrollments[workstation.Hospital]; enrollment != nil && !workstation.IsRevoked {
			enrollment.IDs = append(enrollment.IDs, uint32(id))
			enrollment.Workstations = append(enrollment.Workstations, workstation)
		}
	}
	return log
}

func (log eventLog) addPhase(phase protocol.Phase) {
	for hospital, events := range log {
		log[hospital] = append(events, Event{Phase: phase})
	}
}

func (log eventLog) addDecision(hospital identity.HospitalIndex, decision *Decision) {
	if events := log[hospital]; events != nil {
		log[hospital] = append(events, Event{Decision: decision})
	}
}

// ListEvents returns the events of hospital, or nil if it has no light gateway. The caller must not modify them.
func (state *State) ListEvents(hospital identity.HospitalIndex) []Event {
	return state.events[hospital]
}

// acceptGroup records the verdict on group, of which admitted are the newly admitted check-ins.
func (state *State) acceptGroup(group *protocol.CheckInGroup, admitted []*protocol.CheckIn) {
	verdict := Decision{Subject: group.ComputeDigest(state.Domain), Verdict: VerdictAccepted, Gateway: group.Gateway}
	// Any validator can order copies of a certificate, so one without an effect must not add an event.
	if len(admitted) == 0 && state.verdicts[verdict.Subject] != VerdictAccepted {
		state.events.addDecision(group.Hospital, new(verdict))
	}
	state.verdicts[verdict.Subject] = VerdictAccepted
	decisions := map[identity.HospitalIndex]*Decision{}
	for _, checkIn := range admitted {
		hospital := state.getHospital(checkIn.Workstation)
		if state.events[hospital] == nil {
			continue
		}
		if decisions[hospital] == nil {
			decisions[hospital] = new(verdict)
			state.events.addDecision(hospital, decisions[hospital])
		}
		decisions[hospital].Admissions = append(decisions[hospital].Admissions, Admission{
			Workstation: checkIn.Workstation, SampleCount: checkIn.SampleCount,
			Digest: checkIn.ComputeDigest(state.Domain),
		})
	}
}

// setBatchVerdict precedes the log entries of an accepted batch. Each run of members of one hospital is one decision.
func (state *State) setBatchVerdict(batch *Batch, verdict Verdict) {
	state.verdicts[batch.Digest] = verdict
	commitment := batch.GetCommitment()
	header := Decision{Subject: batch.Digest, Verdict: verdict, Gateway: commitment.Gateway}
	if verdict != VerdictAccepted {
		state.events.addDecision(commitment.Hospital, &header)
		return
	}
	var decision *Decision
	for index, member := range commitment.Members {
		hospital := state.getHospital(member.Workstation)
		if index == 0 || hospital != state.getHospital(commitment.Members[index-1].Workstation) {
			decision = new(header)
			decision.FirstCreditIndex = state.Frontier.Size + int64(index)
			state.events.addDecision(hospital, decision)
		}
		decision.Credited = append(decision.Credited, member.Workstation)
	}
}

// GetCheckInDigest returns the digest of the check-in of workstation, which must be admitted.
func (state *State) GetCheckInDigest(workstation uint32) wire.Digest {
	return state.CheckIns[workstation].ComputeDigest(state.Domain)
}

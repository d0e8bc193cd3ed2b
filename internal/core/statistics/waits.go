package statistics

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// minWaitDuration omits the waits of a healthy round, in which some hospital is always one block behind the others.
const minWaitDuration = 250 * time.Millisecond

// phaseProgress follows each hospital through one phase. Its slices are indexed by hospital.
type phaseProgress struct {
	phase protocol.Phase
	// missingCounts holds the check-ins, updates or result votes that the ledger lacks.
	missingCounts []int
	// activeAt is when that count last fell.
	activeAt []time.Time
	// heldAt is when this validator's notice last waited for a gateway of the hospital.
	heldAt []time.Time
	// served holds the other hospital for whose workstation a holding validator has last claimed to wait.
	served map[int]servedHospital
}

type servedHospital struct {
	name      string
	claimedAt time.Time
}

// blockWait describes the payloads that wait for the next block. since is zero if none does.
type blockWait struct {
	since time.Time
	// ledgerStatus is from that time.
	ledgerStatus ledger.Status
}

func newPhaseProgress(state *round.State) *phaseProgress {
	hospitalCount := len(state.Membership.Hospitals)
	progress := &phaseProgress{
		phase: state.Phase, missingCounts: make([]int, hospitalCount),
		activeAt: make([]time.Time, hospitalCount), heldAt: make([]time.Time, hospitalCount),
		served: map[int]servedHospital{},
	}
	progress.updateCounts(state, time.Time{})
	return progress
}

func (progress *phaseProgress) updateCounts(state *round.State, now time.Time) {
	for index, previousCount := range progress.missingCounts {
		progress.missingCounts[index] = progress.countMissing(state, identity.HospitalIndex(index))
		if progress.missingCounts[index] < previousCount {
			progress.activeAt[index] = now
		}
	}
}

func (progress *phaseProgress) countMissing(state *round.State, hospital identity.HospitalIndex) int {
	switch previousCount := progress.missingCounts[hospital]; {
	case progress.phase == protocol.PhaseCheckIn && state.Roster != nil:
		// The block that seals the roster may hold the last check-ins.
		return min(previousCount, state.Directory.GetEligibleCounts()[hospital]-state.CountExpected(hospital))
	case state.Phase != progress.phase:
		return previousCount
	case state.Phase != protocol.PhaseRecovery:
		return state.CountMissing(hospital)
	case state.Committee.HasValidator(hospital) && !state.HasResultVote(hospital.GetValidator()):
		return 1
	}
	return 0
}

// watchPendingPayloads starts the wait for a block. No leader is to blame for the time without a quorum.
func (recorder *Recorder) watchPendingPayloads() {
	if recorder.outages.ongoing != nil {
		recorder.blockWait = blockWait{}
	} else if recorder.blockWait.since.IsZero() {
		if status := recorder.config.GetLedgerStatus(); status.PendingCount > 0 {
			recorder.blockWait = blockWait{recorder.config.Host.Now(), status}
		}
	}
}

// recordWaits adds the waits that the last block has ended.
func (recorder *Recorder) recordWaits(ledgerStatus ledger.Status, now time.Time) {
	state := recorder.state
	ended := recorder.blockWait
	recorder.blockWait = blockWait{}
	recorder.updateOutage(true)
	viewCount := time.Duration(max(1, ledgerStatus.ViewChangeCount-ended.ledgerStatus.ViewChangeCount))
	switch {
	case ended.since.IsZero():
	case recorder.outages.measureWait(ended.since, now)/viewCount > maxViewDuration:
		recorder.outages.beginOutage(ended.since)
		recorder.extendOutage(now)
		recorder.outages.ongoing = nil
	case ledgerStatus.Leader != ended.ledgerStatus.Leader:
		recorder.addWait(protocol.StepLeader, ended.ledgerStatus.Leader, ended.since, now)
	}
	recorder.phase.updateCounts(state, now)
	if state.Phase != recorder.phase.phase || state.Result != nil {
		recorder.addPhaseWaits(now)
		recorder.addHold()
		recorder.phase = newPhaseProgress(state)
	}
}

// addPhaseWaits divides the end of the phase in two: from the median hospital's last activity to that of the slowest,
// and from there to the deadline, which only missing workstations make the others wait for.
func (recorder *Recorder) addPhaseWaits(now time.Time) {
	progress := recorder.phase
	record := recorder.getCurrentRecord()
	times := slices.DeleteFunc(slices.Clone(progress.activeAt), time.Time.IsZero)
	if len(times) == 0 {
		return
	}
	slices.SortFunc(times, time.Time.Compare)
	medianAt := times[(len(times)-1)/2]
	lastAt := times[len(times)-1]
	slowest := slices.IndexFunc(progress.activeAt, lastAt.Equal)
	var missingStep protocol.Step
	var dueAt time.Time
	switch {
	case progress.phase == protocol.PhaseCheckIn:
		recorder.addWait(protocol.StepCheckIn, slowest, medianAt, lastAt)
		missingStep = protocol.StepAbsence
		dueAt = record.CheckInDueAt
	case progress.phase == protocol.PhaseRecovery:
		recorder.addWait(protocol.StepResultVote, slowest, medianAt, lastAt)
	case recorder.state.Study.Settings.RoundPeriod == 0:
		recorder.addWait(protocol.StepUpload, slowest, medianAt, lastAt)
		missingStep = protocol.StepDropout
		dueAt = record.SubmitDueAt
	default:
		// With a round_period, uploads stay open until the deadline however fast everybody is.
		recorder.addWait(protocol.StepUpload, slowest, getLater(medianAt, cmp.Or(record.SubmitDueAt, now)), lastAt)
	}
	if maxMissingCount := slices.Max(progress.missingCounts); maxMissingCount > 0 && !dueAt.IsZero() {
		recorder.addWait(missingStep, slices.Index(progress.missingCounts, maxMissingCount), lastAt, dueAt)
	}
}

// addHold names the hospital that held the phase longest after its deadline, and those that did half as long.
func (recorder *Recorder) addHold() {
	record, heldAt := recorder.getCurrentRecord(), recorder.phase.heldAt
	wait, dueAt := protocol.Wait{Step: protocol.StepUploadHold}, record.SubmitDueAt
	if recorder.phase.phase == protocol.PhaseCheckIn {
		wait.Step, dueAt = protocol.StepCheckInHold, record.CheckInDueAt
	}
	lastAt := slices.MaxFunc(heldAt, time.Time.Compare)
	if lastAt.IsZero() {
		return
	}
	wait.Duration = recorder.outages.measureWait(dueAt, lastAt)
	for index, endedAt := range heldAt {
		switch name := recorder.state.Membership.Hospitals[index].Name; {
		case endedAt.Equal(lastAt) && wait.Hospital == "":
			wait.Hospital = name
			if served := recorder.phase.served[index]; served.name != "" &&
				2*recorder.outages.measureWait(dueAt, served.claimedAt) >= wait.Duration {
				wait.ServedHospital = served.name
			}
		case !endedAt.IsZero() && 2*recorder.outages.measureWait(dueAt, endedAt) >= wait.Duration &&
			len(wait.OtherHospitals) < protocol.MaxOtherHospitalCount:
			wait.OtherHospitals = append(wait.OtherHospitals, name)
		}
	}
	recorder.setWait(wait)
}

// addWait attributes the time from start to end to a hospital, as far as this validator had a quorum.
func (recorder *Recorder) addWait(step protocol.Step, hospitalIndex int, start, end time.Time) {
	recorder.setWait(protocol.Wait{
		Step: step, Hospital: recorder.state.Membership.Hospitals[hospitalIndex].Name,
		Duration: recorder.outages.measureWait(start, end),
	})
}

// setWait keeps the longest wait of each step.
func (recorder *Recorder) setWait(wait protocol.Wait) {
	record := recorder.getCurrentRecord()
	isSameStep := func(other protocol.Wait) bool { return other.Step == wait.Step }
	index := slices.IndexFunc(record.Waits, isSameStep)
	if wait.Duration < minWaitDuration || index >= 0 && wait.Duration < record.Waits[index].Duration {
		return
	}
	record.Waits = append(slices.DeleteFunc(record.Waits, isSameStep), wait)
	slices.SortStableFunc(record.Waits, func(left, right protocol.Wait) int {
		return cmp.Compare(right.Duration, left.Duration)
	})
}

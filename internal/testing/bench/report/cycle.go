package report

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const modelEvent = "model"

// addCycle sets model_download_s and cycle_s, unless a healthy hospital with a receipt lacks the next model.
func (run *mergedRun) addCycle(round *Round, times *roundTimes) {
	// One workstation of each hospital downloads, and the others have 0.
	verifiedTimes := map[int]float64{}
	for _, workstation := range run.workstations {
		line := run.history[credit{round.Round, workstation.Index}]
		if line.Outcome == record.OutcomeFinalized && !slices.Contains(round.FaultyValidators, workstation.Hospital) {
			verifiedTimes[workstation.Hospital] = max(verifiedTimes[workstation.Hospital], line.ModelVerifiedAt)
		}
	}
	var offsets []float64
	for _, hospital := range slices.Sorted(maps.Keys(verifiedTimes)) {
		if verifiedTimes[hospital] == 0 {
			round.HospitalsWithoutModel = append(round.HospitalsWithoutModel, hospital)
			continue
		}
		offset := verifiedTimes[hospital] - record.GetUnixSeconds(times.openedAt)
		round.Hospitals[hospital][modelEvent] = offset
		offsets = append(offsets, offset)
	}
	round.Timeline = appendMilestone(round.Timeline, modelEvent, offsets)
	if len(round.HospitalsWithoutModel) == 0 {
		closeOffset := getSecondsBetween(times.openedAt, times.healthy.getLatest(record.ServedAt))
		round.ModelDownloadSeconds = max(0, getPercentile(offsets, 100)-closeOffset)
		round.CycleSeconds = round.RoundSeconds + round.ModelDownloadSeconds
	}
}

// addTail sets tail_s. Workstations download the next model only in the last round, but members' gateways in each.
func (run *mergedRun) addTail(round *Round, times *roundTimes) {
	closedAt, downloadSeconds := times.healthy.getLatest(record.ServedAt), round.ModelDownloadSeconds
	for _, member := range run.members {
		servedAt := getLastObservation(member, round.Round).ServedAt
		if servedAt.IsZero() && round.Study == "" {
			servedAt = boundServedTime(member, round.Round)
		}
		if !member.HasFaultBetween(times.openedAt, servedAt) {
			downloadSeconds = max(downloadSeconds, getSecondsBetween(closedAt, servedAt))
		}
	}
	round.TailSeconds = round.CloseSeconds + downloadSeconds
}

// checkModels requires the next model at each healthy hospital, unless a verdict or a later fault explains its lack.
func (check *checker) checkModels(round Round) {
	for _, hospital := range round.HospitalsWithoutModel {
		hasLaterFault := slices.ContainsFunc(slices.Concat(check.validators, check.members),
			func(process *record.Validator) bool {
				return process.Index == hospital &&
					process.HasFaultBetween(getLastObservation(process, round.Round).OpenedAt, time.Now())
			})
		hasVerdict := slices.ContainsFunc(check.workstations, func(workstation scenario.Workstation) bool {
			return workstation.Hospital == hospital && check.isExcluded(round.Round+1, workstation)
		})
		if !hasLaterFault && !hasVerdict {
			check.addProblem("round %d: no workstation of healthy hospital %d verified the next model",
				round.Round, hospital)
		}
	}
}

package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/testing/bench/record"
)

const slowestHospitalCount = 3

// phaseEvents end the phases of a hospital, in order. A phase starts at the hospital's latest earlier event.
var phaseEvents = []string{
	checkedInEvent, record.RosterAt.Name, maskedEvent, receiptEvent, record.SubmitDueAt.Name, record.ClosedAt.Name,
	record.RecoveredAt.Name, record.UnmaskedAt.Name, record.EndedAt.Name, record.ServedAt.Name, modelEvent,
}

// Phase shows when the hospitals reached Event, in seconds from the round's opening, and what they did until then.
type Phase struct {
	Event         string  `json:"event"`
	HospitalCount int     `json:"hospital_count"`
	P50           float64 `json:"p50_s"`
	P90           float64 `json:"p90_s"`
	Last          float64 `json:"last_s"`
	// Utilization is the mean over the hospitals, each until its event or P90.
	Utilization Utilization `json:"utilization"`
	// Slowest has the last hospitals, the last one first, each with its whole phase.
	Slowest []HospitalPhase `json:"slowest"`
}

// HospitalPhase is one hospital's part in a Phase.
type HospitalPhase struct {
	Hospital    int         `json:"hospital"`
	Start       float64     `json:"start_s"`
	End         float64     `json:"end_s"`
	Utilization Utilization `json:"utilization"`
}

func (run *mergedRun) buildPhases(round *Round, openedAt float64) (phases []Phase) {
	parts := map[int]*record.Part{}
	for _, part := range run.parts {
		for _, hospital := range part.Hospitals {
			parts[hospital] = part
		}
	}
	measure := func(span HospitalPhase, limit float64) Utilization {
		if parts[span.Hospital] == nil {
			return Utilization{} // Its machine did not finish.
		}
		return measureUtilization(run.scenario, parts[span.Hospital], span.Hospital,
			openedAt+span.Start, openedAt+min(span.End, limit))
	}
	for index, event := range phaseEvents {
		spans := round.listSpans(event, phaseEvents[:index])
		if event == record.ClosedAt.Name || event == record.EndedAt.Name {
			// A member has no event between its receipt and these, so its phase would include the idle time.
			spans = slices.DeleteFunc(spans, func(span HospitalPhase) bool {
				return run.scenario.IsLightGateway(span.Hospital)
			})
		}
		if len(spans) == 0 {
			continue
		}
		getEnd := func(percent int) float64 { return spans[len(spans)-1-getRank(len(spans), percent)].End }
		phase := Phase{Event: event, HospitalCount: len(spans), P50: getEnd(50), P90: getEnd(90), Last: getEnd(100)}
		for _, span := range spans {
			phase.Utilization.add(measure(span, phase.P90), 1/float64(len(spans)))
			if len(phase.Slowest) < slowestHospitalCount {
				span.Utilization = measure(span, span.End)
				phase.Slowest = append(phase.Slowest, span)
			}
		}
		phases = append(phases, phase)
	}
	return phases
}

// listSpans returns the phase of each hospital that reached event, the latest first. Only the events of its
// workstations count for a hospital whose validator has a fault.
func (round *Round) listSpans(event string, earlierEvents []string) (spans []HospitalPhase) {
	for hospital, times := range round.Hospitals {
		isCounted := func(event string) bool {
			return slices.Contains([]string{checkedInEvent, maskedEvent, receiptEvent}, event) ||
				!slices.Contains(round.FaultyValidators, hospital)
		}
		end, isReached := times[event]
		if !isReached || !isCounted(event) {
			continue
		}
		span := HospitalPhase{Hospital: hospital, End: end}
		for _, earlier := range earlierEvents {
			if isCounted(earlier) {
				span.Start = max(span.Start, min(times[earlier], end))
			}
		}
		spans = append(spans, span)
	}
	slices.SortStableFunc(spans, func(first, second HospitalPhase) int { return cmp.Compare(second.End, first.End) })
	return spans
}

func printPhases(output io.Writer, phases []Phase) {
	_, _ = fmt.Fprintf(output, "  %-10s %8s %8s %8s %8s  %%: %7s %6s %5s %4s %7s %4s %4s  %s\n",
		"event (s)", "p50", "p90", "last", "mean", "compute", "runner", "steal", "send", "receive", "disk", "wait",
		"slowest hospitals")
	for _, phase := range phases {
		used := phase.Utilization
		toPercent := func(seconds float64) float64 { return 100 * seconds / cmp.Or(used.Total, 1) }
		var slowest []int
		for _, span := range phase.Slowest {
			slowest = append(slowest, span.Hospital)
		}
		_, _ = fmt.Fprintf(output,
			"  %-10s %8.2f %8.2f %8.2f %8.2f     %7.0f %6.0f %5.0f %4.0f %7.0f %4.0f %4.0f  %v\n",
			phase.Event, phase.P50, phase.P90, phase.Last, used.Total, toPercent(used.Compute), toPercent(used.Runner),
			toPercent(used.Steal), toPercent(used.Send), toPercent(used.Receive), toPercent(used.Disk),
			toPercent(used.Wait), slowest)
	}
}

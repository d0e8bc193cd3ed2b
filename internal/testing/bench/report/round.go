package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Report is the content of report.json.
type Report struct {
	Scenario string           `json:"scenario"`
	Commit   string           `json:"commit"`
	Machine  record.Machine   `json:"machine"`
	Machines []record.Machine `json:"machines"`
	Rounds   []Round          `json:"rounds"`
	// ValueBits is the number of bits in each value of an update.
	ValueBits int `json:"value_bits"`
	// Faults lists when each validator had each fault, and what the Byzantine ones did.
	Faults        []ValidatorFaults `json:"validator_faults"`
	StandbyFaults []ValidatorFaults `json:"standby_faults,omitempty"`
	// FirstRound and Studies need a scenario with studies. The rounds before FirstRound set those up.
	FirstRound int     `json:"first_round,omitempty"`
	Studies    []Study `json:"studies,omitempty"`
}

// ValidatorFaults is the fault history of one validator.
type ValidatorFaults struct {
	Validator int                                                 `json:"validator"`
	Periods   []record.Fault                                      `json:"periods"`
	Actions   map[scenario.ValidatorFaultKind]record.ActionCounts `json:"actions,omitempty"`
}

// Round holds the figures of one round. The package comment defines them.
type Round struct {
	Round            int    `json:"round"`
	Study            string `json:"study,omitempty"`
	Outcome          string `json:"outcome"`
	CreditedCount    int    `json:"credited_count"`
	DropoutCount     int    `json:"dropout_count"`
	FaultyValidators []int  `json:"faulty_validators"`
	FaultyStandbys   []int  `json:"faulty_standbys,omitempty"`
	// UnfinishedValidators have no fault and never served the result. The times leave them out, and the run fails.
	UnfinishedValidators []int `json:"unfinished_validators,omitempty"`
	// UnresponsiveSeconds has the longest outage of each external validator that counts as healthy.
	UnresponsiveSeconds map[int]float64 `json:"unresponsive_s,omitempty"`

	CheckInSeconds     float64         `json:"check_in_s"`
	IngestSeconds      float64         `json:"ingest_s"`
	CloseSeconds       float64         `json:"close_s"`
	RoundSeconds       float64         `json:"round_s"`
	NetRoundSeconds    float64         `json:"net_round_s"`
	TailSeconds        float64         `json:"tail_s"`
	MedianRoundSeconds float64         `json:"median_round_s"`
	ReceiptP50Seconds  float64         `json:"receipt_p50_s"`
	ReceiptP99Seconds  float64         `json:"receipt_p99_s"`
	Timeline           []Milestone     `json:"timeline"`
	Phases             []Phase         `json:"phases"`
	Hospitals          []HospitalTimes `json:"hospitals"`
	Waits              []protocol.Wait `json:"waits,omitempty"`
	// StealSeconds has the order of Report.Machines.
	StealSeconds []float64 `json:"steal_s"`

	ModelDownloadSeconds float64 `json:"model_download_s"`
	CycleSeconds         float64 `json:"cycle_s,omitempty"`
	// HospitalsWithoutModel are healthy and credited, but did not verify the next model.
	HospitalsWithoutModel []int `json:"hospitals_without_model,omitempty"`

	StandbyModelSeconds float64 `json:"standby_model_s,omitempty"`
	MaxMemberCPUSeconds float64 `json:"max_member_cpu_s,omitempty"`
	MaxMemberRSSBytes   int64   `json:"max_member_rss_bytes,omitempty"`
	MaxStandbyRSSBytes  int64   `json:"max_standby_rss_bytes,omitempty"`

	MaskLayerCount        int     `json:"mask_layer_count"`
	OverlapsInvestigation bool    `json:"overlaps_investigation"`
	InvestigationSeconds  float64 `json:"investigation_s,omitempty"`

	MaxEgressBytes              int64   `json:"max_egress_bytes"`
	MaxValidatorCPUSeconds      float64 `json:"max_validator_cpu_s"`
	RunnerCPUSeconds            float64 `json:"runner_cpu_s"`
	TotalCPUSeconds             float64 `json:"total_cpu_s"`
	MaxValidatorRSSBytes        int64   `json:"max_validator_rss_bytes"`
	MaxRunnerRSSBytes           int64   `json:"max_runner_rss_bytes"`
	PeakMemoryBytes             int64   `json:"peak_memory_bytes"`
	MaxValidatorDescriptorCount int     `json:"max_validator_descriptor_count"`
	MaxRunnerDescriptorCount    int     `json:"max_runner_descriptor_count"`
	MaxValidatorDiskBytes       int64   `json:"max_validator_disk_bytes"`

	BatchCount           int    `json:"batch_count"`
	OrderedBytes         int64  `json:"ordered_bytes"`
	RecoveryMessageCount int    `json:"recovery_message_count"`
	ViewChangeCount      uint64 `json:"view_change_count"`
}

// HistoryLine is one line of history.jsonl.
type HistoryLine struct {
	record.Event
	ReadyAt float64 `json:"ready_at,omitempty"`
}

// buildRound computes the figures of a round and sets ReadyAt in its history.
func (run *mergedRun) buildRound(number int) (Round, error) {
	times, err := run.computeRoundTimes(number)
	if err != nil {
		return Round{}, err
	}
	result := run.log.results[number]
	round := Round{
		Round:                number,
		Outcome:              result.Outcome,
		CreditedCount:        result.ContributionCount,
		DropoutCount:         result.DropoutCount,
		FaultyValidators:     times.faultyValidators,
		UnfinishedValidators: times.unfinishedValidators,
		Timeline:             times.buildTimeline(),
		Waits:                times.listLongestWaits(),
		CheckInSeconds:       times.computeCheckInSeconds(),
	}
	if study := run.scenario.FindStudy(result.Study); study != nil {
		round.Study = study.Name
	}
	var latencies, receiptOffsets []float64
	var lastReadyAt float64
	lastReceipts := map[int]float64{}
	for _, workstation := range run.workstations {
		line := run.history[credit{number, workstation.Index}]
		if line.Outcome != record.OutcomeFinalized {
			continue
		}
		line.ReadyAt = record.GetUnixSeconds(times.rosterAt.Add(run.scenario.GetArrivalDelay(number,
			workstation.Index)))
		if run.scenario.GetWorkstationFault(number, workstation) == scenario.NoFault {
			latencies = append(latencies, line.VerifiedAt-line.ReadyAt)
			receiptOffsets = append(receiptOffsets, line.VerifiedAt-record.GetUnixSeconds(times.openedAt))
			lastReadyAt = max(lastReadyAt, line.ReadyAt)
			lastReceipts[workstation.Hospital] = max(lastReceipts[workstation.Hospital], line.VerifiedAt)
		}
	}
	round.Timeline = appendMilestone(round.Timeline, receiptEvent, receiptOffsets)
	round.Hospitals = run.buildHospitalTimes(number, times, lastReceipts)
	round.ReceiptP50Seconds, round.ReceiptP99Seconds = getPercentile(latencies, 50), getPercentile(latencies, 99)
	round.setDurations(times, lastReadyAt, slices.Collect(maps.Values(lastReceipts)))
	for _, statistics := range times.all {
		round.BatchCount = max(round.BatchCount, statistics.BatchCount)
		round.OrderedBytes = max(round.OrderedBytes, statistics.OrderedBytes)
		round.RecoveryMessageCount = max(round.RecoveryMessageCount, statistics.RecoveryMessageCount)
	}
	for _, statistics := range times.healthy {
		round.ViewChangeCount = max(round.ViewChangeCount, statistics.ViewChangeCount)
	}
	run.addUsage(&round, times)
	run.addInvestigation(&round, times)
	run.addMembers(&round, times)
	run.addStandbys(&round, times)
	if number == run.scenario.RoundCount && round.Outcome == auditlog.OutcomePublished && round.Study == "" {
		run.addCycle(&round, times)
	}
	run.addTail(&round, times)
	run.addOutages(&round, times)
	round.Phases = run.buildPhases(&round, record.GetUnixSeconds(times.openedAt))
	return round, nil
}

// setDurations takes the Unix times of the latest update, and of each hospital's latest receipt.
func (round *Round) setDurations(times *roundTimes, lastReadyAt float64, lastReceipts []float64) {
	lastVerifiedAt := getPercentile(lastReceipts, 100)
	round.IngestSeconds = lastVerifiedAt - lastReadyAt
	round.CloseSeconds = times.computeCloseSeconds(round.DropoutCount, lastVerifiedAt, 100)
	round.RoundSeconds = round.CheckInSeconds + round.IngestSeconds + round.CloseSeconds
	closeStartedAt := record.GetUnixSeconds(times.healthy.getLatest(record.ServedAt)) - round.CloseSeconds
	overlapSeconds := min(lastVerifiedAt, closeStartedAt+round.CloseSeconds) - max(lastReadyAt, closeStartedAt)
	round.NetRoundSeconds = round.RoundSeconds - max(0, overlapSeconds)
	round.MedianRoundSeconds = round.CheckInSeconds + max(0, getPercentile(lastReceipts, 50)-lastReadyAt) +
		times.computeCloseSeconds(round.DropoutCount, lastVerifiedAt, 50)
}

func (run *mergedRun) addUsage(round *Round, times *roundTimes) {
	for _, validator := range run.validators {
		if usage := validator.Usage[round.Round]; usage != nil {
			round.TotalCPUSeconds += usage.CPUSeconds
			round.MaxValidatorCPUSeconds = max(round.MaxValidatorCPUSeconds, usage.CPUSeconds)
			round.MaxValidatorRSSBytes = max(round.MaxValidatorRSSBytes, usage.MaxRSSBytes)
			round.MaxValidatorDescriptorCount = max(round.MaxValidatorDescriptorCount, usage.DescriptorCount)
			round.MaxValidatorDiskBytes = max(round.MaxValidatorDiskBytes, usage.DiskBytes)
			round.MaxEgressBytes = max(round.MaxEgressBytes, usage.EgressBytes)
		}
	}
	for _, part := range run.parts {
		used := measureUtilization(run.scenario, part, 0,
			record.GetUnixSeconds(times.openedAt), record.GetUnixSeconds(times.endedAt))
		round.StealSeconds = append(round.StealSeconds, used.Steal*float64(part.Machine.CoreCount))
		round.PeakMemoryBytes = max(round.PeakMemoryBytes, part.PeakMemoryBytes[round.Round])
		if usage := part.Runner[round.Round]; usage != nil {
			round.TotalCPUSeconds += usage.CPUSeconds
			round.RunnerCPUSeconds += usage.CPUSeconds
			round.MaxRunnerRSSBytes = max(round.MaxRunnerRSSBytes, usage.MaxRSSBytes)
			round.MaxRunnerDescriptorCount = max(round.MaxRunnerDescriptorCount, usage.DescriptorCount)
		}
	}
}

// PrintSummary writes the figures of each round and the actions of Byzantine validators as text.
func (report *Report) PrintSummary(output io.Writer) {
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(output, format+"\n", arguments...) }
	toMegabytes := func(bytes int64) float64 { return float64(bytes) / 1e6 }
	for _, round := range report.Rounds[max(0, report.FirstRound-1):] {
		if round.Study != "" {
			_, _ = fmt.Fprint(output, round.Study, ", ")
		}
		printLine("round %d %s: round_s=%.2f (check_in %.2f + ingest %.2f + close %.2f) receipt_s p50=%.2f p99=%.2f",
			round.Round, round.Outcome, round.RoundSeconds, round.CheckInSeconds, round.IngestSeconds,
			round.CloseSeconds,
			round.ReceiptP50Seconds, round.ReceiptP99Seconds)
		printLine("  credited=%d dropouts=%d batches=%d recovery_messages=%d view_changes=%d faulty=%v",
			round.CreditedCount,
			round.DropoutCount, round.BatchCount, round.RecoveryMessageCount, round.ViewChangeCount,
			round.FaultyValidators)
		maxStealSeconds := slices.Max(round.StealSeconds)
		printLine("  net_round_s=%.2f tail_s=%.2f median_round_s=%.2f max_steal_s=%.2f (machine %d)",
			round.NetRoundSeconds, round.TailSeconds, round.MedianRoundSeconds, maxStealSeconds,
			slices.Index(round.StealSeconds, maxStealSeconds))
		if len(round.UnresponsiveSeconds) > 0 {
			printLine("  unresponsive_s=%v", round.UnresponsiveSeconds)
		}
		if round.CycleSeconds > 0 {
			printLine("  model_download_s=%.2f cycle_s=%.2f", round.ModelDownloadSeconds, round.CycleSeconds)
		}
		if round.StandbyModelSeconds > 0 {
			printLine("  standby_model_s=%.2f faulty_standbys=%v; MB: max_standby=%.0f",
				round.StandbyModelSeconds, round.FaultyStandbys, toMegabytes(round.MaxStandbyRSSBytes))
		}
		if round.MaxMemberRSSBytes > 0 {
			printLine("  max_member_cpu_s=%.2f; MB: max_member=%.0f",
				round.MaxMemberCPUSeconds, toMegabytes(round.MaxMemberRSSBytes))
		}
		if round.MaskLayerCount > 1 {
			printLine("  mask_layer_count=%d overlaps_investigation=%t investigation_s=%.2f",
				round.MaskLayerCount, round.OverlapsInvestigation, round.InvestigationSeconds)
		}
		printLine("  cpu_s: total=%.1f runner=%.1f max_validator=%.2f; MB: peak_total=%.0f runner=%.0f "+
			"max_validator=%.0f max_disk=%.0f max_egress=%.1f ordered=%.1f",
			round.TotalCPUSeconds, round.RunnerCPUSeconds, round.MaxValidatorCPUSeconds,
			toMegabytes(round.PeakMemoryBytes),
			toMegabytes(round.MaxRunnerRSSBytes), toMegabytes(round.MaxValidatorRSSBytes),
			toMegabytes(round.MaxValidatorDiskBytes),
			toMegabytes(round.MaxEgressBytes), toMegabytes(round.OrderedBytes))
		printPhases(output, round.Phases)
	}
	for _, faults := range report.Faults {
		for kind, counts := range faults.Actions {
			printLine("validator %d %s: %v", faults.Validator, kind, counts)
		}
	}
	report.printStudies(output)
}

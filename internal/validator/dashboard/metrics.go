package dashboard

import (
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// processStartTime is read once. The standard collector derives it from the boot time, which moves with each step of
// the clock, and alert rules take each change for a restart.
var processStartTime = time.Now()

func gatherProcessMetrics() ([]*dto.MetricFamily, error) {
	families, err := getProcessRegistry().Gather()
	for _, family := range families {
		if family.GetName() == "process_start_time_seconds" {
			family.Metric[0].Gauge.Value = new(float64(processStartTime.UnixMilli()) / 1000)
		}
	}
	return families, err
}

// getProcessRegistry returns the standard go_ and process_ metrics.
var getProcessRegistry = sync.OnceValue(func() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
})

// GetProgramVersion returns the module version that the Go toolchain recorded in this binary.
func GetProgramVersion() string {
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		return build.Main.Version
	}
	return "(unknown)"
}

// serveMetrics computes every value from one inspection, so the values agree and the validator updates no counter.
func (handler *handler) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector{handler.newObservation(inspection, "")})
		return promhttp.HandlerFor(prometheus.Gatherers{prometheus.GathererFunc(gatherProcessMetrics), registry},
			promhttp.HandlerOpts{DisableCompression: true})
	})
}

type collector struct{ *observation }

// Describe implements prometheus.Collector. It describes nothing, because the series depend on the committee.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collector collector) Collect(metrics chan<- prometheus.Metric) {
	sink := metricSink(metrics)
	sink.addLedgerMetrics(collector.Status)
	sink.addResourceMetrics(collector.Status)
	sink.addTaskMetrics(collector.Status.FailingTasks)
	sink.addRoundMetrics(collector.observation)
	sink.addLastRoundMetrics(trimIdleRounds(collector.Status.Rounds, collector.Results))
	sink.addSeriesMetrics(collector.observation)
	sink.addNormMetrics(collector.Inspection, collector.Results)
	if !collector.Status.IsLightGateway {
		sink.addFindingMetrics(collector.recentRounds)
	}
	sink.addOwnHospitalMetrics(collector.own)
	for _, study := range collector.studies {
		if study.ID == 0 {
			sink.addFoundingStudyMetrics(study, collector.hasSeveralStudies())
		} else {
			sink.addStudyMetrics(study)
		}
	}
	sink.addLabeledGauge("build_info", "1, with the program's version.", "version", GetProgramVersion(), 1)
	sink.addGauge("missing_log_entries", "Entries that the validator lacks and fetches from its peers.",
		float64(collector.Log.CountMissing()))
	if collector.totalDiskBytes > 0 {
		sink.addGauge("disk_available_bytes", "Free space of the data directory's file system.",
			float64(collector.availableDiskBytes))
		sink.addGauge("disk_size_bytes", "Size of the data directory's file system.", float64(collector.totalDiskBytes))
		sink.addGauge("disk_reserve_bytes", "The free space below which it is low.",
			float64(ComputeDiskReserve(collector.totalDiskBytes, collector.Status.IsLightGateway)))
	}
}

type metricSink chan<- prometheus.Metric

func (sink metricSink) addMetric(
	valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels,
) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc("fedledger_"+name, help, nil, labels), valueType, value)
}

func (sink metricSink) addGauge(name, help string, value float64) {
	sink.addMetric(prometheus.GaugeValue, name, help, value, nil)
}

func (sink metricSink) addLabeledGauge(name, help, labelName, labelValue string, value float64) {
	sink.addMetric(prometheus.GaugeValue, name, help, value, prometheus.Labels{labelName: labelValue})
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (sink metricSink) addLedgerMetrics(status *protocol.Status) {
	sink.addGauge("ready", "1 if the validator has caught up and a quorum is connected.",
		convertBool(CheckReadiness(status) == nil))
	sink.addGauge("history_conflict", "1 if the validator has halted because the ledger has two certified histories.",
		convertBool(status.Conflict != ""))
	sink.addGauge("committee_validators", "Validators of the current epoch.", float64(len(status.Peers)))
	sink.addGauge("quorum_validators", "Validators that finality needs.", float64(status.Quorum))
	sink.addGauge("connected_validators", "Validators with a recent heartbeat, this one included.",
		float64(countConnected(status)))
	for _, peer := range status.Peers {
		sink.addLabeledGauge("peer_connected", "1 if the hospital's validator has a recent heartbeat.",
			"hospital", peer.Hospital, convertBool(peer.IsConnected))
		sink.addLabeledGauge("peer_round", "The round in the last heartbeat of the hospital's validator.",
			"hospital", peer.Hospital, float64(peer.Round))
		if peer.ProtocolVersion != 0 {
			sink.addLabeledGauge("peer_protocol_version", "The protocol version of the hospital's validator.",
				"hospital", peer.Hospital, float64(peer.ProtocolVersion))
		}
	}
	sink.addGauge("standby", "1 if this process is a standby gateway.", convertBool(status.IsStandby))
	sink.addGauge("protocol_version", "The protocol version of this validator.", wire.Version)
	sink.addGauge("epoch", "Number of the current validator set.", float64(status.Epoch))
	sink.addGauge("view", "Current consensus view.", float64(status.View))
	sink.addGauge("height", "Height of the last executed block.", float64(status.Height))
	sink.addGauge("log_entries", "Finalized entries of the audit log.", float64(status.LogSize))
	sink.addGauge("certified_log_entries", "Entries under the latest checkpoint.", float64(status.CheckpointSize))
	sink.addMetric(prometheus.CounterValue, "egress_bytes_total", "Bytes sent to other validators.",
		float64(status.EgressBytes), nil)
}

func (sink metricSink) addRoundMetrics(observed *observation) {
	status := observed.Status
	round := status.Rounds[len(status.Rounds)-1]
	sink.addGauge("round", "Number of the round in progress.", float64(status.Round))
	sink.addGauge("paused", "1 if the consortium has paused training.",
		convertBool(observed.IsPaused()))
	for phase := protocol.PhaseCheckIn; phase <= protocol.PhaseRecovery; phase++ {
		sink.addLabeledGauge("round_phase", "1 for the phase of the round in progress.", "phase", phase.String(),
			convertBool(phase == status.Phase))
	}
	sink.addGauge("round_age_seconds", "Time since this process saw the round open.",
		status.Time.Sub(round.OpenedAt).Seconds())
	sink.addGauge("round_schedule_seconds", "Time until the round is due, both timeouts and the longest bounds.",
		observed.computeRoundSchedule().Seconds())
	for state, count := range map[string]int{
		"eligible": round.EligibleCount, "checked_in": round.RosterCount, "credited": round.CreditedCount,
	} {
		sink.addLabeledGauge("round_workstations", "Workstations in the round in progress.", "state", state,
			float64(count))
	}
}

// addSeriesMetrics counts the latest consecutive rounds with a condition. Idle rounds do not count.
func (sink metricSink) addSeriesMetrics(observed *observation) {
	rounds := observed.listTrainingRounds()
	sink.addGauge("consecutive_low_participation_rounds", "Latest consecutive rounds with under 80% credited.",
		float64(countLatest(rounds, hasLowParticipation)))
	sink.addGauge("consecutive_standby_rounds", "Latest consecutive rounds in which the hospital's standby served.",
		float64(countLatest(rounds, func(ended statistics.Participation) bool {
			return ended.StandbyCreditCounts[observed.Status.Hospital] > 0
		})))
}

// trimIdleRounds shortens rounds until findLastRound returns no round that results call idle or repeated.
func trimIdleRounds(rounds []protocol.RoundStatistics, results []roundResult) []protocol.RoundStatistics {
	for _, result := range slices.Backward(results) {
		if last := findLastRound(rounds); last != nil && last.Round == result.Round && result.isInconclusive() {
			rounds = rounds[:len(rounds)-1]
		}
	}
	return rounds
}

// addLastRoundMetrics adds nothing before this process has executed the end of a round.
func (sink metricSink) addLastRoundMetrics(rounds []protocol.RoundStatistics) {
	last := findLastRound(rounds)
	if last == nil {
		return
	}
	sink.addGauge("last_round_published", "1 if the last round was published, 0 if it aborted or failed.",
		convertBool(last.Outcome == auditlog.OutcomePublished))
	sink.addGauge("last_round_failed", "1 if the last round could not finish, otherwise 0.",
		convertBool(last.Outcome == auditlog.OutcomeFailed))
	sink.addGauge("last_round_eligible_workstations", "Workstations that could take part in the last round.",
		float64(last.EligibleCount))
	sink.addGauge("last_round_credited_workstations", "Workstations credited in the last round.",
		float64(last.CreditedCount))
	sink.addGauge("last_round_dropouts", "Workstations that checked in for the last round and were not credited.",
		float64(last.RosterCount-last.CreditedCount))
	sink.addGauge("last_round_view_changes", "Views of the last round that ended by timeout.",
		float64(last.ViewChangeCount))
	sink.addGauge("last_round_sync_seconds", "Mean duration of the ledger's disk syncs in the last round.",
		last.SyncTime.Seconds())
	sink.addGauge("last_round_cpu_steal_ratio", "Share of the demanded CPU time that the hypervisor withheld in it.",
		last.StealRatio)
	waitsByStep := map[protocol.Step]protocol.Wait{}
	for _, wait := range last.Waits {
		waitsByStep[wait.Step] = wait
	}
	for _, step := range protocol.Steps {
		wait := waitsByStep[step]
		sink.addMetric(prometheus.GaugeValue, "last_round_wait_seconds", "Time for which it waited for one hospital.",
			wait.Duration.Seconds(), prometheus.Labels{"step": string(step), "hospital": wait.Hospital})
	}
	if timings := listTimings(rounds); len(timings) > 0 && timings[len(timings)-1].Round == last.Round {
		timing := timings[len(timings)-1]
		for phase, seconds := range map[protocol.Phase]float64{
			protocol.PhaseCheckIn:  timing.CheckInSeconds,
			protocol.PhaseSubmit:   timing.SubmitSeconds,
			protocol.PhaseRecovery: timing.RecoverySeconds,
		} {
			sink.addLabeledGauge("last_round_phase_seconds", "Wall time of each phase of the last round.",
				"phase", phase.String(), seconds)
		}
	}
}

// addFoundingStudyMetrics adds those of study 0, which have no label.
func (sink metricSink) addFoundingStudyMetrics(study *studyObservation, hasSeveralStudies bool) {
	unpublishedCount := study.UnpublishedCount
	// While other studies run, fedledger_paused does not silence the alerts about this one.
	if hasSeveralStudies && study.State != governance.StudyActive {
		unpublishedCount = 0
	} else {
		sink.addEvaluationMetrics(study.Evaluation, study.results)
	}
	sink.addGauge("consecutive_unpublished_rounds", "Latest consecutive rounds that aborted or failed.",
		float64(unpublishedCount))
	sink.addGauge("own_privacy_obstacle", "1 if the privacy policy keeps this hospital's workstations out of rounds.",
		convertBool(study.obstacle != ""))
	sink.addGauge("privacy_spent_epsilon", "Epsilon of all releases with noise; +Inf under another policy.",
		study.computeEpsilon())
	sink.addGauge("privacy_remaining_rounds", "Further releases that fit the privacy budget, less aborted uploads.",
		study.countAffordableRounds())
}

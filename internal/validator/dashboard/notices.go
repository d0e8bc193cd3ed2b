package dashboard

import (
	"cmp"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/store"
)

// The severities are class names of the page.
const (
	severityCritical = "critical"
	severityWarning  = "warning"
	severityInfo     = "info"
)

// conditions lists all that keeps the badge from a green "Ready". Of two notices with one severity, the earlier one
// is the badge. Each alert of deploy/prometheus/alerts.yml that a running process can see has its counterpart here.
var conditions = []struct {
	addNotices func(*noticeList, *observation)
	// needsReadiness is set if the condition rests on the rounds, which are outdated unless the process is ready.
	needsReadiness bool
}{
	{(*noticeList).addReadiness, false},
	{(*noticeList).addVerdicts, true},
	{forEachStudy((*noticeList).addPrivacy), true},
	{(*noticeList).addCurrentRound, true},
	{forEachStudy((*noticeList).addEndedRounds), true},
	{forEachStudy((*noticeList).addModelQuality), true},
	{(*noticeList).addQuorum, true},
	{(*noticeList).addVersionMismatch, false},
	{(*noticeList).addOwnHospital, true},
	{(*noticeList).addStoppedStudies, true},
	{(*noticeList).addStudyParticipation, true},
	{(*noticeList).addResources, false},
	{(*noticeList).addStandby, true},
	{(*noticeList).addParticipation, true},
	{(*noticeList).addDiskSpace, false},
	{(*noticeList).addFailingTasks, false},
	{(*noticeList).addMissingData, true},
}

// observation is what the page, its notices and the metrics are computed from.
type observation struct {
	*core.Inspection
	recentRounds
	own     ownHospital
	studies []*studyObservation
	// availableDiskBytes and totalDiskBytes are 0 if the data directory cannot be measured.
	availableDiskBytes, totalDiskBytes uint64
}

// newObservation also reads the rounds of the study with selectedName, which may be empty.
func (handler *handler) newObservation(inspection *core.Inspection, selectedName string) *observation {
	observed := &observation{
		Inspection: inspection, recentRounds: handler.history.summarizeRounds(inspection),
	}
	observed.studies = handler.history.listStudies(inspection, observed.Results, selectedName)
	observed.own = summarizeOwnHospital(inspection, observed.studies)
	if availableBytes, totalBytes, err := store.MeasureSpace(handler.DataDirectory); err == nil {
		observed.availableDiskBytes = availableBytes
		observed.totalDiskBytes = totalBytes
	}
	return observed
}

// notice is a condition that the operator must know of. The label of the most severe one replaces "Ready".
type notice struct {
	Severity string `json:"severity"`
	Label    string `json:"label"`
	Text     string `json:"text"`
}

type noticeList []notice

func (notices *noticeList) addNotice(severity, label, format string, arguments ...any) {
	*notices = append(*notices, notice{severity, label, fmt.Sprintf(format, arguments...)})
}

// listNotices returns the most severe first.
func listNotices(observed *observation) noticeList {
	notices := noticeList{}
	isReady := CheckReadiness(observed.Status) == nil
	for _, condition := range conditions {
		if isReady || !condition.needsReadiness {
			condition.addNotices(&notices, observed)
		}
	}
	severities := []string{severityCritical, severityWarning, severityInfo}
	slices.SortStableFunc(notices, func(left, right notice) int {
		return cmp.Compare(slices.Index(severities, left.Severity), slices.Index(severities, right.Severity))
	})
	return notices
}

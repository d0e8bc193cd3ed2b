package dashboard

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// state is the body of /api/state.
type state struct {
	Consortium     string           `json:"consortium"`
	Status         *protocol.Status `json:"status"`
	Version        string           `json:"version"`
	Notices        noticeList       `json:"notices"`
	IsPaused       bool             `json:"paused"`
	Deadline       time.Time        `json:"deadline,omitzero"`
	Timings        []roundTiming    `json:"timings"`
	NormLimit      float64          `json:"norm_limit"`
	MaskLayerCount int              `json:"mask_layer_count"`
	recentRounds
	// Studies is empty unless the process knows several. Evaluation is that of SelectedStudy.
	Studies       []*studyObservation `json:"studies,omitempty"`
	SelectedStudy membership.StudyID  `json:"selected_study,omitempty"`
	Evaluation    evaluationState     `json:"evaluation"`
	// StudyResults holds the latest results of SelectedStudy. HasEarlierResults reports that its rounds began earlier.
	StudyResults      []roundResult `json:"study_results"`
	HasEarlierResults bool          `json:"earlier_results"`
	// Replacements holds those of the models of all studies.
	Replacements       []studyReplacement `json:"replacements"`
	Own                ownHospital        `json:"own"`
	SuspendedHospitals []string           `json:"suspended_hospitals"`
	AnsweredQueries    []string           `json:"queries,omitempty"`
	// Missing describes the round in the query, or by default the latest that was not idle.
	Missing          missingWorkstations   `json:"missing"`
	RepeatedDropouts []repeatedDropout     `json:"repeated_dropouts"`
	Resources        []Resource            `json:"resources"`
	Members          []protocol.PeerHealth `json:"members"`
	// TolerableFailureCount is the number of validators that may still fail.
	TolerableFailureCount int `json:"tolerable_failure_count"`
}

type studyReplacement struct {
	protocol.ModelReplacement
	Study membership.StudyID `json:"study,omitempty"`
}

// roundTiming holds the wall time of each phase of an ended round, waits for deadlines included.
type roundTiming struct {
	Round           uint64  `json:"round"`
	CheckInSeconds  float64 `json:"check_in_s"`
	SubmitSeconds   float64 `json:"submit_s"`
	RecoverySeconds float64 `json:"recovery_s"`
}

func (handler *handler) serveState(writer http.ResponseWriter, request *http.Request) {
	handler.serveInspection(writer, request, func(inspection *core.Inspection) http.Handler {
		status := inspection.Status
		observed := handler.newObservation(inspection, request.URL.Query().Get("study"))
		body := state{
			Consortium: handler.ConsortiumName, Status: status, IsPaused: inspection.IsPaused(),
			Deadline: inspection.Deadline, Timings: listTimings(status.Rounds), NormLimit: inspection.NormLimit,
			MaskLayerCount: inspection.Membership.Settings.GetMaskLayerCount(),
			Version:        GetProgramVersion(), Own: observed.own, SuspendedHospitals: []string{},
		}
		for _, hospital := range inspection.Membership.Hospitals {
			if hospital.IsSuspended {
				body.SuspendedHospitals = append(body.SuspendedHospitals, hospital.Name)
			}
		}
		selected := selectStudy(request.URL.Query().Get("study"), observed.studies)
		body.SelectedStudy = selected.ID
		body.Evaluation = selected.Evaluation
		body.StudyResults = append([]roundResult{}, selected.results...)
		body.HasEarlierResults = selected.unreadRound > 0
		body.Replacements = listReplacements(observed.studies)
		if len(observed.studies) > 1 {
			body.Studies = observed.studies
		}
		body.AnsweredQueries = listAnsweredQueryNames(inspection)
		body.recentRounds = observed.recentRounds
		body.Notices = listNotices(observed)
		body.Missing = listMissing(inspection, selectRound(request.URL.Query().Get("round"), body.Results))
		body.RepeatedDropouts = listRepeatedDropouts(inspection)
		body.Resources = AssessResources(status)
		body.Members = append([]protocol.PeerHealth{}, inspection.Members...)
		body.TolerableFailureCount = countTolerableFailures(status)
		return newJSONResponse(body)
	})
}

func listReplacements(studies []*studyObservation) []studyReplacement {
	replacements := []studyReplacement{}
	for _, study := range studies {
		for _, replacement := range study.replacements {
			replacements = append(replacements, studyReplacement{replacement, study.ID})
		}
	}
	return replacements
}

// selectStudy returns the study with name, or else the first that the hospital trains with metrics, or else the first.
func selectStudy(name string, studies []*studyObservation) *studyObservation {
	index := slices.IndexFunc(studies, func(study *studyObservation) bool { return study.Name == name })
	if index < 0 {
		index = slices.IndexFunc(studies, func(study *studyObservation) bool {
			return study.isWatched() && study.State == governance.StudyActive && len(study.Evaluation.MetricNames) > 0
		})
	}
	return studies[max(0, index)]
}

// selectRound returns the round in query if results has it, and otherwise the latest that was not idle, or 0.
func selectRound(query string, results []roundResult) (selected uint64) {
	for _, result := range slices.Backward(results) {
		if strconv.FormatUint(result.Round, 10) == query {
			return result.Round
		}
		if selected == 0 && !result.IsIdle {
			selected = result.Round
		}
	}
	return selected
}

func countConnected(status *protocol.Status) (count int) {
	for _, peer := range status.Peers {
		if peer.IsConnected {
			count++
		}
	}
	return count
}

// Results of CheckReadiness that last, after a quorum has lost its data, until the operators act.
var (
	ErrEpochEnded        = errors.New("the validators have changed")
	ErrAwaitingHospitals = errors.New("the validator does not vote")
	ErrBlockMissing      = errors.New("no peer has supplied the certified blocks")
)

// ErrDeparted is the result of CheckReadiness for a former validator.
var ErrDeparted = errors.New("a quorum has removed this validator or replaced its key")

// errKeyRejected is the result of CheckReadiness for a process that is not, or no longer, part of the consortium.
var errKeyRejected = errors.New("the validators do not admit this process's key: it is removed, replaced or not yet " +
	"added")

// CheckReadiness returns why the validator with status cannot get a contribution finalized now, or nil.
func CheckReadiness(status *protocol.Status) error {
	switch count := countConnected(status); {
	case status.Conflict != "":
		return fmt.Errorf("the ledger has two certified histories, so the validator has halted: %s", status.Conflict)
	case status.HasDeparted:
		return ErrDeparted
	case status.Hospital == "":
		return fmt.Errorf("the validator's key is not in the committee of epoch %d", status.Epoch)
	case status.IsKeyRejected && !status.IsReady:
		return errKeyRejected
	case count < status.Quorum:
		return fmt.Errorf("%d of %d validators are connected, expected at least %d",
			count, len(status.Peers), status.Quorum)
	case status.HasLostLedger:
		return errors.New("the data directory holds no ledger, and no peer has supplied it yet")
	case !status.IsReady && status.ConfirmedEpoch > status.Epoch:
		return fmt.Errorf("%w: the data is of epoch %d, and no peer has supplied that of epoch %d yet",
			ErrEpochEnded, status.Epoch, status.ConfirmedEpoch)
	case len(status.AwaitedHospitals) > 0:
		return fmt.Errorf("%w: it has %d log entries, and %q may hold later ones",
			ErrAwaitingHospitals, status.LogSize, status.AwaitedHospitals)
	case status.IsBlockMissing:
		return fmt.Errorf("%w after height %d", ErrBlockMissing, status.Height)
	case status.IsIsolated:
		return fmt.Errorf("fewer than %d validators hear this one or accept its deliveries, or its link or disk is "+
			"too slow", status.Quorum)
	case !status.IsReady:
		return errors.New("the validator is catching up")
	}
	return nil
}

// listTimings returns the ended rounds that this process followed from their opening. The local times of a round
// that it replayed, or joined midway, are not durations of that round.
func listTimings(rounds []protocol.RoundStatistics) []roundTiming {
	timings, followedRound := []roundTiming{}, uint64(0)
	for _, round := range rounds {
		// Only a validator that has caught up records these events.
		if round.CheckInDueAt.IsZero() && round.SubmitDueAt.IsZero() && round.RecoveredAt.IsZero() {
			continue
		}
		if round.Round == followedRound+1 && !round.EndedAt.IsZero() {
			rosterAt := round.RosterAt
			if rosterAt.IsZero() {
				rosterAt = round.ClosedAt
			}
			timings = append(timings, roundTiming{
				Round:           round.Round,
				CheckInSeconds:  rosterAt.Sub(round.OpenedAt).Seconds(),
				SubmitSeconds:   round.ClosedAt.Sub(rosterAt).Seconds(),
				RecoverySeconds: round.EndedAt.Sub(round.ClosedAt).Seconds(),
			})
		}
		followedRound = round.Round
	}
	return timings
}

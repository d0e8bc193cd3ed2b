package light

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// retainedRoundCount is the number of rounds in a status.
const retainedRoundCount = 32

// history holds what only operators and benchmarks read.
type history struct {
	// rounds holds the latest rounds that the process has followed. Their counts are those of the own hospital.
	rounds         []protocol.RoundStatistics
	participations *statistics.HistoryFetcher
	monitor        studyMonitor
	peerVersions   map[identity.PublicKey]int
}

func newHistory() history {
	return history{monitor: newStudyMonitor(), peerVersions: map[identity.PublicKey]int{}}
}

// beginRound starts the record of view. ended is the view of the previous record, or nil.
func (history *history) beginRound(now time.Time, study membership.StudyID, view, ended *round.HospitalView) {
	if ended != nil {
		last := &history.rounds[len(history.rounds)-1]
		last.ClosedAt = cmp.Or(last.ClosedAt, now)
		last.EndedAt = now
	}
	history.monitor.beginRound(now, view.Domain.Round)
	history.participations.SetCurrentRound(view.Domain.Round, history.monitor.isStudyEnded)
	history.rounds = append(history.rounds[max(0, len(history.rounds)+1-retainedRoundCount):], protocol.RoundStatistics{
		Round: view.Domain.Round, Study: study, OpenedAt: now, EligibleCount: view.CountExpected(view.Hospital),
	})
}

func (history *history) update(light *Node) {
	now := light.Host.Now()
	view := light.roles.view
	history.participations.Update(view.Committee, light.hasStandby())
	current := &history.rounds[len(history.rounds)-1]
	if view.Phase == protocol.PhaseCheckIn {
		current.RosterCount = current.EligibleCount - view.CountMissing(view.Hospital)
	} else {
		current.RosterAt = cmp.Or(current.RosterAt, now)
		current.RosterCount = view.CountExpected(view.Hospital)
		current.CreditedCount = current.RosterCount - view.CountMissing(view.Hospital)
	}
	if view.Phase == protocol.PhaseRecovery {
		current.ClosedAt = cmp.Or(current.ClosedAt, now)
	}
	for index := range len(history.rounds) - 1 {
		ended := &history.rounds[index]
		// The result of a round of a study without own workstations is worth no query.
		if ended.Outcome == "" && (ended.Study == 0 || ended.EligibleCount > 0) {
			if fetched := light.reader.readResult(ended.Round); fetched != nil {
				ended.Outcome = fetched.value.(*auditlog.RoundResult).Outcome
				history.monitor.addResult(fetched)
			}
		}
		if ended.Outcome != "" && light.models.Has(view.Opening.Model) {
			ended.ServedAt = cmp.Or(ended.ServedAt, now)
		}
	}
	history.monitor.update(light)
}

// handleReport also corrects the counts of each confirmed round, whose last events the gateway may have missed.
func (history *history) handleReport(
	committee *identity.Committee, from identity.PublicKey, report *statistics.Report,
) {
	for _, participation := range history.participations.HandleReport(committee, from, report) {
		for index := range history.rounds {
			if ended := &history.rounds[index]; ended.Round == participation.Round {
				ended.CreditedCount = participation.CountWorkstations(statistics.StateCredited)
				ended.RosterCount = ended.CreditedCount + participation.CountWorkstations(statistics.StateOnRoster)
			}
		}
	}
}

// hasStandby reports whether this process is the gateway of a member that has enrolled a standby.
func (light *Node) hasStandby() bool {
	roles := light.roles
	return roles != nil && !roles.self.IsStandby() &&
		roles.view.Membership.Hospitals[roles.view.Hospital].Standby.IsEnrolled()
}

func newParticipation(view *round.HospitalView, study membership.StudyID) statistics.Participation {
	states := make([]statistics.WorkstationState, len(view.Membership.Workstations))
	for id := range uint32(len(states)) {
		isAdmitted := view.HasCompleted(protocol.PhaseCheckIn, id)
		switch {
		case view.FindCredit(id) != nil:
			states[id] = statistics.StateCredited
		case isAdmitted && view.Phase != protocol.PhaseCheckIn:
			states[id] = statistics.StateOnRoster
		case isAdmitted:
			states[id] = statistics.StateCheckedIn
		case view.Directory.GetEligibleHospital(id) >= 0:
			states[id] = statistics.StateAbsent
		case view.Membership.Hospitals[view.Hospital].IsSuspended && view.Membership.Workstations[id].Name != "":
			states[id] = statistics.StateSuspended
		}
	}
	return statistics.Participation{
		Round: view.Domain.Round, Study: study, IsIdle: view.Membership.IsPaused, States: states,
	}
}

// HandlePeerRejection records that the validator with key, which is authenticated, has refused this gateway's key.
func (light *Node) HandlePeerRejection(key identity.PublicKey) { light.peers.RecordRejection(key) }

// GetStatus returns the gateway's view of the ledger. The caller owns the result.
func (light *Node) GetStatus() *protocol.Status {
	context := light.context
	status := &protocol.Status{
		IsLightGateway: true,
		IsReady:        light.IsReady(),
		IsIsolated:     light.describeUnreadiness() == "" && !light.IsReady(),
		Time:           light.Host.Now(),
		Epoch:          context.Domain.Epoch,
		Leader:         -1,
		Quorum:         context.Committee.GetQuorum(),
		Rounds:         slices.Clone(light.history.rounds),
		Link:           statistics.DescribeLink(light.Host.GetLinkRates(), context, light.self),
	}
	status.Link.RequiredReceiveBytesPerSecond = 0 // A light gateway receives no shards and no sums.
	status.IsKeyRejected = light.exclusion != nil || light.peers.IsKeyRejected(context.Committee)
	status.Round, status.Phase = light.getPosition()
	if light.roles != nil {
		status.Transfers = append(light.roles.gateway.ListTransfers(), light.downloads.ListTransfers()...)
		opening := light.roles.view.Opening
		if opening.Terms != nil {
			status.Study = opening.Terms.Name
		}
		if opening.IsHalted {
			status.UpgradeHalt = &protocol.UpgradeHalt{IsReady: true}
		}
		status.PrivacyBudget = opening.Settings.GetBudget(opening.SpentRho)
		status.Uncharged = opening.Uncharged
	}
	if self, isEnrolled := context.FindGateway(light.self); isEnrolled {
		status.Hospital = context.Membership.Hospitals[self.GetHospital()].Name
		status.IsStandby = self.IsStandby()
	}
	status.Privacy = string(context.Membership.Settings.GetPrivacy())
	status.PrivacyObstacle = context.Membership.DescribePrivacyObstacle(status.Hospital)
	status.UpdateBits, status.PackingObstacle = context.Membership.DescribePacking()
	if isUp, isKnown := light.history.participations.GetStandbyState(context.Committee); isKnown && light.hasStandby() {
		status.MemberStandby = &protocol.StandbyHealth{}
		if isUp {
			status.MemberStandby = &protocol.StandbyHealth{IsConnected: true, Round: status.Round}
		}
	}
	if light.trust.conflict != nil {
		status.Conflict = light.trust.conflict.Reason
	} else if light.trust.isConfirmed() {
		status.ConfirmedEpoch = light.trust.verifier.GetEpoch()
	}
	for _, hospital := range membership.ListValidators(context.Membership.Hospitals) {
		peer := light.peers.GetStatus(hospital.Key)
		status.Peers = append(status.Peers, protocol.PeerHealth{
			Hospital: hospital.Name, IsConnected: light.peers.IsConnected(hospital.Key),
			Round: peer.Round, ProtocolVersion: light.history.peerVersions[hospital.Key],
		})
	}
	return status
}

// Inspect returns the gateway's current state.
func (light *Node) Inspect() *core.Inspection {
	light.history.monitor.inspectedAt = light.Host.Now()
	inspection := &core.Inspection{
		Status: light.GetStatus(), Membership: light.context.Membership,
		Log:            maps.Clone(light.history.monitor.results),
		StudyRecords:   light.history.monitor.records,
		EarlierRounds:  light.history.participations.ListEarlierParticipations(),
		EndedRounds:    light.history.participations.ListParticipations(),
		FailureReports: maps.Clone(light.sessions.FailureReports),
	}
	if roles := light.roles; roles == nil {
		// Monitoring describes the last one.
		inspection.Status.Rounds = []protocol.RoundStatistics{{OpenedAt: inspection.Status.Time}}
	} else {
		inspection.CurrentRound = newParticipation(roles.view, roles.study)
		inspection.Models = []protocol.RetainedModel{{Digest: roles.view.Opening.Model}}
		inspection.IsForeignRound = roles.view.Opening.IsPublic
		inspection.Evaluation = roles.view.Opening.Evaluation
		if roles.timer != nil {
			inspection.Deadline = roles.timer.deadline
		}
	}
	return inspection
}

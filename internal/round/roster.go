package round

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

// Roster is the sealed list of a round's workstations. It is immutable, so workers may read it.
type Roster struct {
	protocol.Roster
	Bytes []byte
	// EntryIndex is the log index of the roster entry.
	EntryIndex int64
	// CheckIns is parallel to Members.
	CheckIns []*protocol.CheckIn
	Graph    *mask.Graph

	positions      map[uint32]int
	hospitalCounts []int
	budgets        model.Budgets
	splitCount     int
}

// FindPosition returns the position of workstation in Members.
func (roster *Roster) FindPosition(workstation uint32) (position int, isFound bool) {
	position, isFound = roster.positions[workstation]
	return position, isFound
}

// admitCheckIns admits each check-in that a quorum accepted. A workstation's first admitted check-in stands.
func (state *State) admitCheckIns(certificate *protocol.CheckInCertificate) {
	group := &certificate.Group
	var admitted []*protocol.CheckIn
	for position := range group.CheckIns {
		checkIn := &group.CheckIns[position]
		if state.CheckIns[checkIn.Workstation] == nil &&
			protocol.CountAcceptances(certificate.Acknowledgements, position) >= state.Committee.GetQuorum() {
			state.CheckIns[checkIn.Workstation] = checkIn
			state.completedCounts[state.getHospital(checkIn.Workstation)]++
			state.recordBudgetReport(checkIn.Workstation, group.GetBudgetReport(position))
			admitted = append(admitted, checkIn)
		}
	}
	state.acceptGroup(group, admitted)
}

// recordDeparture follows a consent of hospital during the check-in phase.
func (state *State) recordDeparture(hospital string) {
	next := state.Governance.GetNextMembership().SelectStudy(state.Study.GetID())
	if state.Membership.HasJoined(hospital) && !next.HasJoined(hospital) && !state.isExcluded(hospital) {
		state.leftHospitals = append(state.leftHospitals, hospital)
	}
}

// isExcluded reports whether the roster leaves out hospital, whose suspension or departure starts with the next round.
func (state *State) isExcluded(hospital string) bool {
	return slices.Contains(state.ListGuiltyHospitals(), hospital) || slices.Contains(state.leftHospitals, hospital)
}

func (state *State) removeExcludedCheckIns() {
	for workstation := range state.CheckIns {
		if state.isExcluded(state.Membership.Workstations[workstation].Hospital) ||
			state.hasReportedNoBudget(workstation) {
			delete(state.CheckIns, workstation)
			state.completedCounts[state.Directory.GetEligibleHospital(workstation)]--
		}
	}
}

// sealRoster ends the check-in phase. A roster that could not be unmasked even with no dropout aborts the round.
func (state *State) sealRoster() {
	// With a roster, this round could be investigated too, and faulty hospitals could defer the change forever.
	if state.Snapshot.HasDeferredDeparture {
		state.abortForDeferredChange()
		return
	}
	if len(state.CheckIns) == 0 && state.Governance.IsChangeWaiting() {
		state.abortRound(ErrEndedForChange)
		return
	}
	if state.computeLostRho() > 0 {
		state.abortRound(errLostReleases)
		return
	}
	if err := state.checkQueryBudgets(); err != nil {
		state.abortRound(err)
		return
	}
	state.removeExcludedCheckIns()
	if err := state.checkQueryAttendance(); err != nil {
		state.abortRound(err)
		return
	}
	roster := &Roster{positions: map[uint32]int{}, hospitalCounts: state.completedCounts}
	roster.Domain = state.Domain
	roster.ValidatorCount = len(state.Committee.Keys)
	if terms := state.Study.Terms; terms != nil {
		roster.Study = terms.Study
		roster.TermsDigest = state.Study.TermsDigest
		roster.CollusionLimit = terms.CollusionLimit
		roster.LeftHospitals = state.leftHospitals
	}
	roster.HasRandomRing = !state.Snapshot.IsProtocol3() && len(state.Membership.Hospitals) > roster.ValidatorCount
	roster.HasInternalEdges = !state.Snapshot.IsBeforeProtocol5()
	var sampleCount uint64
	for position, workstation := range slices.Sorted(maps.Keys(state.CheckIns)) {
		checkIn := state.CheckIns[workstation]
		roster.positions[workstation] = position
		roster.CheckIns = append(roster.CheckIns, checkIn)
		sampleCount += uint64(checkIn.SampleCount)
		roster.Members = append(roster.Members, mask.Member{
			Workstation:   workstation,
			Hospital:      identity.HospitalIndex(state.Directory.GetEligibleHospital(workstation)),
			MaskPublicKey: checkIn.Commitments.GetMaskPublicKey(),
		})
	}
	roster.assignWeights(state.Context)
	roster.addMaskLayers(state.Context)
	if !state.Study.Settings.IsDifferential() {
		roster.assignBudgets(state.Context)
	} else if err := roster.assignNoise(state.Context); err != nil {
		state.abortRound(err)
		return
	}
	roster.GuiltyHospitals = state.ListGuiltyHospitals()
	roster.Bytes = wire.Encode(roster.Roster)
	digest := wire.HashBytes(roster.Bytes)
	roster.Graph = roster.NewGraph(digest, state.StudyState.Model)
	if err := state.checkUnmaskingIsSafe(roster, slices.Repeat([]bool{true}, len(roster.Members)),
		"checked in"); err != nil {
		state.abortRound(err)
		return
	}
	roster.EntryIndex = state.appendEntry(auditlog.Roster{
		Header:           state.newHeader(auditlog.TypeRoster),
		RosterDigest:     digest,
		OpeningDigest:    wire.HashBytes(state.OpeningBytes),
		WorkstationCount: len(roster.Members),
		SampleCount:      sampleCount,
		WeightCap:        roster.WeightCap,
		WeightFloor:      roster.WeightFloor,
		TotalWeight:      roster.TotalWeight,
		ScaleLimit:       roster.ScaleLimit,
		NoiseCoverage:    roster.NoiseCoverage,
		Time:             state.GetTime(),
	})
	state.Roster = roster
	state.enterPhase(protocol.PhaseSubmit)
}

package audit

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// savedState is a ledgerState without open investigations, in the form that the cache stores.
type savedState struct {
	Domain                                  wire.Domain
	Stage                                   stage
	Time                                    time.Time
	Protocol, RoundProtocol, MaskLayerCount int
	CanReopen, IsAfterFailure               bool
	Hospitals, RoundHospitals               map[string]auditlog.Hospital
	Workstations                            map[string]savedEnrollment
	RosterCount, CreditCount                int
	SampleCount                             uint64
	HospitalSampleCounts                    map[string]uint64
	RosterDigest                            wire.Digest
	Result                                  *auditlog.RoundResult
	DueTrigger                              string
	// RoundEpoch is that of the replay.
	RoundEpoch uint64
}

type savedEnrollment struct {
	Workstation       auditlog.Workstation
	ID                uint32
	LastCreditedRound uint64
	LastBinding       wire.Digest
}

// newSavedState shares its maps with replay.
func (replay *replay) newSavedState() *savedState {
	state := replay.state
	saved := &savedState{
		Domain: state.domain, Stage: state.stage, Time: state.time,
		Protocol: state.protocol, RoundProtocol: state.roundProtocol, MaskLayerCount: state.maskLayerCount,
		CanReopen: state.canReopen, IsAfterFailure: state.isAfterFailure,
		Hospitals: state.hospitals, RoundHospitals: state.roundHospitals, Workstations: map[string]savedEnrollment{},
		RosterCount: state.rosterCount, CreditCount: state.creditCount, SampleCount: state.sampleCount,
		HospitalSampleCounts: state.hospitalSampleCounts, RosterDigest: state.rosterDigest,
		Result: state.result, DueTrigger: state.dueTrigger, RoundEpoch: replay.roundEpoch,
	}
	for name, record := range state.workstations {
		saved.Workstations[name] = savedEnrollment{
			record.Workstation, record.id, record.lastCreditedRound, record.lastBinding,
		}
	}
	return saved
}

func (replay *replay) restoreState(saved *savedState) {
	replay.roundEpoch = saved.RoundEpoch
	replay.state = &ledgerState{
		domain: saved.Domain, stage: saved.Stage, time: saved.Time,
		protocol: saved.Protocol, roundProtocol: saved.RoundProtocol, maskLayerCount: saved.MaskLayerCount,
		canReopen: saved.CanReopen, isAfterFailure: saved.IsAfterFailure,
		hospitals: saved.Hospitals, roundHospitals: saved.RoundHospitals, workstations: map[string]*enrollment{},
		rosterCount: saved.RosterCount, creditCount: saved.CreditCount, sampleCount: saved.SampleCount,
		hospitalSampleCounts: saved.HospitalSampleCounts, rosterDigest: saved.RosterDigest,
		result: saved.Result, dueTrigger: saved.DueTrigger,
		genesisSettings: replay.genesis.parsed.Membership.Settings, investigations: map[uint64]*investigation{},
	}
	for name, record := range saved.Workstations {
		replay.state.workstations[name] = &enrollment{
			record.Workstation, record.ID, record.LastCreditedRound, record.LastBinding,
		}
	}
}

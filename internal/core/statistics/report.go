package statistics

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxRequestedRoundCount = 32
	// A Report ends with the record that reaches maxReportBytes, because it shares a connection with votes.
	maxReportBytes = 16 << 10
)

// ReportLimits holds a Report whose last record has the most workstations.
var ReportLimits = wire.Limits{MaxBytes: 2 << 20, MaxItemCount: maxReportBytes + membership.MaxWorkstations}

// Request is the header of wire.KindParticipationRequest.
type Request struct {
	_      struct{} `cbor:",toarray"`
	Rounds []uint64
	// SentAt is the age of the sender's HistoryFetcher, or 0 if it measures no round trip.
	SentAt time.Duration
}

// Report is the header of wire.KindParticipationReport. It holds the first requested rounds that its sender knows.
type Report struct {
	_       struct{} `cbor:",toarray"`
	Records []Record
	// IsStandbyUp reports that the standby of the recipient's hospital is connected and at most one round behind.
	IsStandbyUp bool
	// RequestSentAt repeats Request.SentAt.
	RequestSentAt time.Duration
}

// Record is a participation in a Report. All honest validators send one recipient the same record for a round.
type Record struct {
	_             struct{} `cbor:",toarray"`
	Participation Participation
	// IDs, if not empty, lists the workstations of a light gateway's hospital, and the states are parallel to it.
	IDs []uint32
}

// NewReport answers request. hospital is that of a light gateway, or "" for a validator.
func (recorder *Recorder) NewReport(request *Request, hospital string) (report Report, err error) {
	if len(request.Rounds) > maxRequestedRoundCount {
		return report, fmt.Errorf("request has %d rounds, expected at most %d",
			len(request.Rounds), maxRequestedRoundCount)
	}
	report.RequestSentAt = request.SentAt
	sizeBytes := 0
	for _, roundNumber := range request.Rounds {
		participation, isKnown := recorder.config.History.participations[roundNumber]
		if !isKnown || sizeBytes >= maxReportBytes {
			continue
		}
		record := Record{Participation: participation}
		if hospital != "" {
			record = newHospitalRecord(participation, hospital, recorder.listWorkstationIDs(hospital))
		}
		report.Records = append(report.Records, record)
		sizeBytes += len(wire.Encode(record))
	}
	return report, nil
}

// listWorkstationIDs includes revoked workstations, whose credit still counts.
func (recorder *Recorder) listWorkstationIDs(hospital string) []uint32 {
	if recorder.idsByHospital == nil {
		recorder.idsByHospital = map[string][]uint32{}
		for id, workstation := range recorder.state.Membership.Workstations {
			name := workstation.Hospital
			recorder.idsByHospital[name] = append(recorder.idsByHospital[name], uint32(id))
		}
	}
	return recorder.idsByHospital[hospital]
}

func newHospitalRecord(participation Participation, hospital string, ids []uint32) Record {
	// Validators in different rounds agree on the workstations that were enrolled by the round of participation.
	count, _ := slices.BinarySearch(ids, uint32(len(participation.States)))
	selected := Participation{
		Round: participation.Round, Study: participation.Study, IsIdle: participation.IsIdle,
		Outcome:             participation.Outcome,
		SampleCounts:        map[string]uint64{hospital: participation.SampleCounts[hospital]},
		StandbyCreditCounts: map[string]int{hospital: participation.StandbyCreditCounts[hospital]},
	}
	record := Record{Participation: selected}
	for _, id := range ids[:count] {
		record.IDs = append(record.IDs, id)
		record.Participation.States = append(record.Participation.States, participation.States[id])
	}
	return record
}

// expandStates returns the participation of an honest record, with the states indexed by workstation ID.
func (record *Record) expandStates() Participation {
	participation := record.Participation
	if len(record.IDs) > 0 {
		participation.States = make([]WorkstationState, slices.Max(record.IDs)+1)
		for position, id := range record.IDs {
			participation.States[id] = record.Participation.GetState(position)
		}
	}
	return participation
}

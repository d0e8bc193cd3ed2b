package migration

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	maskKeySizeBytes = 32
	targetDegree     = 48
	weightCapRatio   = 4
	maxCoverRatio    = 32
)

var errEndedForChange = errors.New(
	"no workstation had checked in, so the round ended early to apply a governance change")

type roster struct {
	Domain wire.Domain
	// Members holds each member's little-endian ID (4 bytes), hospital index (2 bytes) and mask public key.
	Members []byte
	// Version 1 has only TotalSampleCount, and version 2 only the other two.
	TotalSampleCount, WeightCap, TotalWeight uint64 `cbor:",omitempty"`

	digest wire.Digest
	// workstations holds the members' IDs, ascending, and groups the same by hospital index.
	workstations []uint32
	groups       map[int][]uint32
	weights      map[uint32]uint64
}

func (round *Round) admitCheckIns(certificate *checkInCertificate) {
	for position, candidate := range certificate.Group.CheckIns {
		acceptanceCount := 0
		for _, acknowledgement := range certificate.Acknowledgements {
			if acknowledgement.Accepted.IsSet(position) {
				acceptanceCount++
			}
		}
		_, isAdmitted := round.checkIns[candidate.Workstation]
		if !isAdmitted && acceptanceCount >= round.committee.GetQuorum() {
			round.checkIns[candidate.Workstation] = candidate
		}
	}
}

func (round *Round) sealRoster() {
	if len(round.checkIns) == 0 && round.isChangeWaiting() {
		round.abortRound(errEndedForChange)
		return
	}
	maps.DeleteFunc(round.checkIns, func(id uint32, _ checkIn) bool { return round.isExcluded(id) })
	sealed := roster{
		Domain: round.start.Domain, workstations: slices.Sorted(maps.Keys(round.checkIns)),
		groups: map[int][]uint32{}, weights: map[uint32]uint64{},
	}
	survivors := map[uint32]bool{}
	var sampleCount uint64
	for _, id := range sealed.workstations {
		hospital := round.findHospital(id)
		sealed.groups[hospital] = append(sealed.groups[hospital], id)
		sealed.Members = binary.LittleEndian.AppendUint32(sealed.Members, id)
		sealed.Members = binary.LittleEndian.AppendUint16(sealed.Members, uint16(hospital))
		sealed.Members = append(sealed.Members, round.checkIns[id].Commitments[:maskKeySizeBytes]...)
		sampleCount += uint64(round.checkIns[id].SampleCount)
		survivors[id] = true
	}
	if round.isVersion1() {
		sealed.TotalSampleCount = sampleCount
	} else {
		round.capWeights(&sealed)
	}
	sealed.digest = wire.HashBytes(wire.Encode(sealed))
	if err := round.checkAbortRule(&sealed, survivors, "checked in"); err != nil {
		round.abortRound(err)
		return
	}
	round.appendEntry(auditlog.Roster{
		Header:           round.newHeader(auditlog.TypeRoster),
		RosterDigest:     sealed.digest,
		OpeningDigest:    wire.HashBytes(round.OpeningBytes),
		WorkstationCount: len(sealed.workstations),
		SampleCount:      sampleCount,
		Time:             time.UnixMilli(round.unixMillis).UTC(),
		WeightCap:        uint32(sealed.WeightCap),
		TotalWeight:      sealed.TotalWeight,
	})
	round.roster = sealed
	round.phase = protocol.PhaseSubmit
}

func (round *Round) capWeights(sealed *roster) {
	minSurvivorCount := round.computeMinSurvivorCount()
	reference := sort.Search(maxSampleCount, func(sampleCount int) bool {
		isAbove := func(id uint32) bool { return int(round.checkIns[id].SampleCount) > sampleCount }
		return round.countOutsideLargestHospitals(sealed, isAbove) < minSurvivorCount
	})
	sealed.WeightCap = weightCapRatio * uint64(reference)
	for id, admitted := range round.checkIns {
		sealed.weights[id] = min(uint64(admitted.SampleCount), sealed.WeightCap)
		sealed.TotalWeight += sealed.weights[id]
	}
}

func (round *Round) closeUploads() {
	if err := round.checkAbortRule(&round.roster, round.credited, "were credited"); err != nil {
		round.abortRound(err)
		return
	}
	round.phase = protocol.PhaseRecovery
}

func (round *Round) findHospital(workstation uint32) int {
	return membership.FindHospital(round.members.Hospitals, round.members.Workstations[workstation].Hospital)
}

package migration

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	maskKeySizeBytes = 32
	targetDegree     = 48
)

var errEndedForChange = errors.New(
	"no workstation had checked in, so the round ended early to apply a governance change")

type roster struct {
	Domain wire.Domain
	// Members holds each member's little-endian ID (4 bytes), hospital index (2 bytes) and mask public key.
	Members          []byte
	TotalSampleCount uint64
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
		round.endWithoutAggregate(auditlog.OutcomeAborted, errEndedForChange)
		return
	}
	workstations := slices.Sorted(maps.Keys(round.checkIns))
	sealed := roster{Domain: round.start.Domain}
	survivors := map[uint32]bool{}
	for _, id := range workstations {
		sealed.Members = binary.LittleEndian.AppendUint32(sealed.Members, id)
		sealed.Members = binary.LittleEndian.AppendUint16(sealed.Members, uint16(round.findHospital(id)))
		sealed.Members = append(sealed.Members, round.checkIns[id].Commitments[:maskKeySizeBytes]...)
		sealed.TotalSampleCount += uint64(round.checkIns[id].SampleCount)
		survivors[id] = true
	}
	round.rosterDigest = wire.HashBytes(wire.Encode(sealed))
	if err := round.checkAbortRule(workstations, survivors, "checked in"); err != nil {
		round.endWithoutAggregate(auditlog.OutcomeAborted, err)
		return
	}
	round.appendEntry(rosterEntry{
		header:           round.newHeader("roster"),
		RosterDigest:     round.rosterDigest,
		OpeningDigest:    wire.HashBytes(round.OpeningBytes),
		WorkstationCount: len(workstations),
		SampleCount:      sealed.TotalSampleCount,
		Time:             time.UnixMilli(round.unixMillis).UTC(),
	})
	round.roster = workstations
	round.phase = protocol.PhaseSubmit
}

func (round *Round) closeUploads() {
	if err := round.checkAbortRule(round.roster, round.credited, "were credited"); err != nil {
		round.endWithoutAggregate(auditlog.OutcomeAborted, err)
		return
	}
	round.phase = protocol.PhaseRecovery
}

func (round *Round) findHospital(workstation uint32) int {
	return membership.FindHospital(round.members.Hospitals, round.members.Workstations[workstation].Hospital)
}

func (round *Round) checkAbortRule(workstations []uint32, survivors map[uint32]bool, action string) error {
	members := round.members
	faultLimit := identity.GetFaultLimit(len(members.Hospitals))
	if expected := round.computeMinSurvivorCount(faultLimit); len(survivors) < expected {
		return fmt.Errorf("%d workstations %s, expected at least %d", len(survivors), action, expected)
	}
	expected := getMinNeighborHospitals(members)
	hospitalCounts := round.countNeighborHospitals(workstations, survivors)
	for _, id := range workstations {
		if survivors[id] && hospitalCounts[id] < expected {
			return fmt.Errorf("%s has neighbors that %s in %d other hospitals, expected at least %d",
				members.Workstations[id].Name, action, hospitalCounts[id], expected)
		}
	}
	return nil
}

func (round *Round) computeMinSurvivorCount(faultLimit int) int {
	members := round.members
	eligibleCounts := make([]int, len(members.Hospitals))
	for id, workstation := range members.Workstations {
		hospital := round.findHospital(uint32(id))
		if !workstation.IsRevoked && !members.IsPaused && !members.Hospitals[hospital].IsSuspended {
			eligibleCounts[hospital]++
		}
	}
	slices.Sort(eligibleCounts)
	total := 0
	for _, count := range eligibleCounts[:len(eligibleCounts)-faultLimit] {
		total += count
	}
	return max(1, int(math.Ceil(members.Settings.MinSurvivorFraction*float64(total))))
}

// countNeighborHospitals returns, for each survivor, the number of hospitals in which it has a surviving neighbor.
func (round *Round) countNeighborHospitals(workstations []uint32, survivors map[uint32]bool) map[uint32]int {
	groups := map[int][]uint32{}
	for _, id := range workstations {
		hospital := round.findHospital(id)
		groups[hospital] = append(groups[hospital], id)
	}
	hospitals := slices.Sorted(maps.Keys(groups))
	hospitalCounts := map[uint32]int{}
	seed := round.start.Domain.Hash("neighbor-graph", round.rosterDigest)
	for position, higher := range hospitals {
		for _, lower := range hospitals[:position] {
			pairDegree := (targetDegree + len(hospitals) - 2) / (len(hospitals) - 1)
			binary.BigEndian.PutUint16(seed[0:], uint16(lower))
			binary.BigEndian.PutUint16(seed[2:], uint16(higher))
			for id := range collectConnected(seed, pairDegree, groups[lower], groups[higher], survivors) {
				hospitalCounts[id]++
			}
		}
	}
	return hospitalCounts
}

// collectConnected returns the survivors of two hospitals that have a surviving neighbor in the other one.
func collectConnected(
	seed wire.Digest, pairDegree int, larger, smaller []uint32, survivors map[uint32]bool,
) map[uint32]bool {
	generator := rand.NewChaCha8(seed)
	if len(larger) < len(smaller) {
		larger, smaller = smaller, larger
	}
	larger = shuffleWorkstations(generator, larger)
	smaller = shuffleWorkstations(generator, smaller)
	connected := map[uint32]bool{}
	for index, id := range larger {
		for offset := range min(pairDegree, len(smaller)) {
			neighbor := smaller[(index*len(smaller)/len(larger)+offset)%len(smaller)]
			if survivors[id] && survivors[neighbor] {
				connected[id] = true
				connected[neighbor] = true
			}
		}
	}
	return connected
}

func shuffleWorkstations(generator *rand.ChaCha8, workstations []uint32) []uint32 {
	shuffled := slices.Clone(workstations)
	for index := 1; index < len(shuffled); index++ {
		other, _ := bits.Mul64(generator.Uint64(), uint64(index+1))
		shuffled[index], shuffled[other] = shuffled[other], shuffled[index]
	}
	return shuffled
}

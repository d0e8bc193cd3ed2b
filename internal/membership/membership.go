// Package membership describes who belongs to a consortium and under which settings it trains.
//
// A Membership is immutable while a round runs; changes make a new one at a round boundary.
package membership

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// Hospital takes part in the consortium with a validator or, as a member, with only a gateway.
type Hospital struct {
	Name string `json:"name"`
	// Address is the host and port at which others dial the validator, or a member's workstations its gateway.
	Address  string                `json:"address"`
	Key      identity.PublicKey    `json:"key"`
	ShareKey escrow.PublicShareKey `json:"share_key,omitzero"`
	// Quota is the most workstations that the hospital may have enrolled at once.
	Quota int `json:"quota"`
	// SampleQuota limits the sum of MaxSampleCount over those workstations, and so the hospital's credit in a round.
	// If it is 0, Membership.ResolveSampleQuotas gives its value.
	SampleQuota uint64 `json:"sample_quota,omitempty"`
	// IsSuspended keeps the hospital's workstations out of rounds. Its validator still votes.
	IsSuspended bool `json:"suspended,omitempty"`
	// Standby is enrolled and revoked by the hospital alone.
	Standby Standby `json:"standby,omitzero"`
	// IsMember is set for a hospital without a validator. Key is then that of its gateway, and ShareKey is zero.
	IsMember bool `json:"member,omitempty"`
	// LinkMbitPerSecond is the link rate that the founders or a quorum have approved, or 0 for the default. A hospital
	// cannot set it alone, because a low rate lets its gateway hold each phase longer.
	LinkMbitPerSecond uint32 `json:"link_mbit_s,omitempty"`
	// LocalMbitPerSecond is the approved total rate from the hospital's workstations to its gateway, or 0 for none. It
	// needs the same approval.
	LocalMbitPerSecond uint32 `json:"local_mbit_s,omitempty"`
}

// Workstation is one enrollment. Its ID is its index in Membership.Workstations. ID, name and hospital never change.
type Workstation struct {
	_              struct{}           `cbor:",toarray"`
	Name           string             `json:"name"`
	Hospital       string             `json:"hospital"`
	Key            identity.PublicKey `json:"key"`
	MaxSampleCount uint32             `json:"max_sample_count"`
	IsRevoked      bool               `json:"revoked,omitempty"`
}

// Auditor may read the log.
type Auditor struct {
	Name string             `json:"name"`
	Key  identity.PublicKey `json:"key"`
	// IsLogOnly denies it the models and the aggregates. No auditor of protocol 1 or 2 has it set.
	IsLogOnly bool `json:"log_only,omitempty"`
}

// Membership is the consortium as of one round. Hospitals lists the members last.
type Membership struct {
	Hospitals    []Hospital    `json:"hospitals"`
	Workstations []Workstation `json:"workstations"`
	Auditors     []Auditor     `json:"auditors"`
	// Study is study 0, except in a result of SelectStudy.
	Study
	// Studies holds the others by ID, from 1. The slice is immutable too, so a round encodes only those that change.
	Studies []*wire.Immutable[Study] `json:"-" cbor:"studies,omitempty"`
	// FirstKeys holds, by hospital name, the first key that a vote has replaced or removed from protocol 6 on. It is
	// immutable.
	FirstKeys map[string]identity.PublicKey `json:"-" cbor:"first_keys,omitempty"`
	// consortium is nil if Study is study 0.
	consortium *Membership
}

// IsLogOnlyAuditor reports whether key is that of an auditor that may not read the models and the aggregates.
func (membership *Membership) IsLogOnlyAuditor(key identity.PublicKey) bool {
	return slices.ContainsFunc(membership.Auditors, func(auditor Auditor) bool {
		return auditor.Key == key && auditor.IsLogOnly
	})
}

// NewCommittee returns the validator set of hospitals in an epoch of ledger.
func NewCommittee(ledger wire.Digest, epoch uint64, hospitals []Hospital) *identity.Committee {
	committee := &identity.Committee{Ledger: ledger, Epoch: epoch}
	for _, hospital := range ListValidators(hospitals) {
		committee.Keys = append(committee.Keys, hospital.Key)
	}
	return committee
}

// FindHospital returns the index of the hospital called name, or -1.
func FindHospital(hospitals []Hospital, name string) int {
	return slices.IndexFunc(hospitals, func(hospital Hospital) bool { return hospital.Name == name })
}

// Directory answers look-ups about the workstations and gateways of one Membership.
type Directory struct {
	membership      *Membership
	idsByKey        map[identity.PublicKey]uint32
	gatewaysByKey   map[identity.PublicKey]identity.GatewayIndex
	hospitalIndexes []int // by workstation ID; -1 if the workstation cannot take part
	eligibleCounts  []int // by hospital index
	// activeCounts is eligibleCounts with the workstations of the hospitals that refuse the privacy policy.
	activeCounts       []int
	areRefusalsCounted bool
}

// NewDirectory indexes membership.
func NewDirectory(membership *Membership) *Directory {
	directory := &Directory{
		membership:      membership,
		idsByKey:        make(map[identity.PublicKey]uint32, len(membership.Workstations)),
		gatewaysByKey:   indexGateways(membership.Hospitals),
		hospitalIndexes: slices.Repeat([]int{-1}, len(membership.Workstations)),
		eligibleCounts:  make([]int, len(membership.Hospitals)),
		activeCounts:    make([]int, len(membership.Hospitals)),
	}
	indexesByName := map[string]int{}
	for index, hospital := range membership.Hospitals {
		indexesByName[hospital.Name] = index
	}
	isRefusing := make([]bool, len(membership.Hospitals))
	for _, name := range membership.ListRefusingHospitals() {
		isRefusing[indexesByName[name]] = true
	}
	isInCohort := membership.NewCohortFilter()
	hasJoinedWith := membership.NewJoinedFilter()
	for id, workstation := range membership.Workstations {
		index, isListed := indexesByName[workstation.Hospital]
		if !isListed || workstation.IsRevoked {
			continue
		}
		directory.idsByKey[workstation.Key] = uint32(id)
		if membership.Hospitals[index].IsSuspended || membership.IsTrainingPaused() || !isInCohort(workstation.Name) {
			continue
		}
		if !hasJoinedWith(&membership.Workstations[id]) {
			continue
		}
		directory.activeCounts[index]++
		if !isRefusing[index] {
			directory.hospitalIndexes[id] = index
			directory.eligibleCounts[index]++
		}
	}
	return directory
}

// FindWorkstation returns the ID of the workstation that is enrolled with key and not revoked.
func (directory *Directory) FindWorkstation(key identity.PublicKey) (id uint32, isFound bool) {
	id, isFound = directory.idsByKey[key]
	return id, isFound
}

// GetEligibleHospital returns the hospital index of workstation id, or -1 if it cannot take part in the round.
func (directory *Directory) GetEligibleHospital(id uint32) int {
	if int(id) >= len(directory.hospitalIndexes) {
		return -1
	}
	return directory.hospitalIndexes[id]
}

// GetEligibleCounts returns how many workstations of each hospital can take part. The caller must not modify it.
func (directory *Directory) GetEligibleCounts() []int { return directory.eligibleCounts }

package core

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// MinBodyBytes is the least value of Access.MaxBodyBytes.
const MinBodyBytes = round.MaxUnloggedSnapshotBytes

// Access says who may connect during one round. It is immutable.
type Access struct {
	// Peers holds the address of each other validator and, for a validator, "" for each light gateway. A member's
	// gateway has "" for its standby, and that has the gateway's address.
	Peers map[identity.PublicKey]string
	// ReplacedKeys lists the replaced gateways of members, which are in Peers too.
	ReplacedKeys []identity.PublicKey
	// MaxBodyBytes bounds the body of a peer's message.
	MaxBodyBytes int
	Context      *round.Context
	// Self is the key of this process, and IsLight reports that it is a light gateway.
	Self    identity.PublicKey
	IsLight bool
	// HasTasks is set once the ledger has a second study or a training time.
	HasTasks bool
	// Verifier is nil at a light gateway.
	Verifier *auditlog.Verifier
}

// AddPeer builds Peers, in which the first address of each key applies. It reports whether key is new.
func (access *Access) AddPeer(key identity.PublicKey, address string) bool {
	if _, isListed := access.Peers[key]; isListed || key == access.Self {
		return false
	}
	access.Peers[key] = address
	return true
}

// IsLightPeer reports whether key is that of an enrolled light gateway in Peers.
func (access *Access) IsLightPeer(key identity.PublicKey) bool {
	address, isPeer := access.Peers[key]
	return isPeer && address == "" && !access.IsReplacedGateway(key)
}

// IsReplacedGateway reports whether key is in ReplacedKeys.
func (access *Access) IsReplacedGateway(key identity.PublicKey) bool {
	return slices.Contains(access.ReplacedKeys, key)
}

// IsClient reports whether key is that of an enrolled workstation, an auditor or a gateway. A light gateway admits no
// other hospital.
func (access *Access) IsClient(key identity.PublicKey) bool {
	if hospital := access.GetHospital(key); hospital != "" {
		return !access.IsLight || access.IsOwnHospital(key)
	}
	return key == access.Self ||
		slices.ContainsFunc(access.Context.Membership.Auditors,
			func(auditor membership.Auditor) bool { return auditor.Key == key })
}

// GetHospital returns the name of the hospital whose workstation or gateway has key, or "" if there is none.
func (access *Access) GetHospital(key identity.PublicKey) string {
	members := access.Context.Membership
	if id, isWorkstation := access.Context.Directory.FindWorkstation(key); isWorkstation {
		return members.Workstations[id].Hospital
	}
	if gateway, isFound := access.Context.FindGateway(key); isFound {
		return members.Hospitals[gateway.GetHospital()].Name
	}
	return ""
}

// IsOwnHospital reports whether GetHospital is the same for key and for this process.
func (access *Access) IsOwnHospital(key identity.PublicKey) bool {
	return access.GetHospital(key) == access.GetHospital(access.Self)
}

// MayReadStudy is the rule for all that a study has beyond the log: its openings, rosters, tasks and artifacts. It
// admits the workstations that have joined, and the gateways of their hospitals. study is nil if it does not exist.
func (access *Access) MayReadStudy(key identity.PublicKey, study *membership.Study) bool {
	if study == nil || study.GetID() == 0 {
		return study != nil
	}
	context := access.Context
	if id, isWorkstation := context.Directory.FindWorkstation(key); isWorkstation {
		return context.Membership.SubstituteStudy(study).HasJoinedWith(&context.Membership.Workstations[id])
	}
	gateway, isGateway := context.FindGateway(key)
	return isGateway && study.IsJoinedBy(&context.Membership.Hospitals[gateway.GetHospital()])
}

// CountStudies returns how many studies beside study 0 the client with key may serve at once. An agent also asks its
// own gateway about those that its hospital has yet to join.
func (access *Access) CountStudies(key identity.PublicKey) (studyCount int) {
	if access.HasTasks && access.IsOwnHospital(key) {
		return membership.MaxActiveStudies
	}
	for _, study := range access.Context.Membership.ListStudies()[1:] {
		if !study.IsEnded && access.MayReadStudy(key, study) {
			studyCount++
		}
	}
	return studyCount
}

// FindMember returns the member hospital whose own key is key.
func (access *Access) FindMember(key identity.PublicKey) (hospital identity.HospitalIndex, isFound bool) {
	gateway, isGateway := access.Context.FindGateway(key)
	return gateway.GetHospital(), isGateway && access.Context.Committee.IsLightGateway(gateway) && !gateway.IsStandby()
}

// findDepartureEpoch returns the epoch after the last one that lists key, or 0 if that is the latest or there is none.
func (access *Access) findDepartureEpoch(key identity.PublicKey) uint64 {
	if access.Verifier == nil || access.Verifier.GetCommittee().FindIndex(key) >= 0 {
		return 0
	}
	for epoch := access.Verifier.GetEpoch(); epoch > membership.FirstEpoch; epoch-- {
		if access.Verifier.Rewind(epoch-1).GetCommittee().FindIndex(key) >= 0 {
			return epoch
		}
	}
	return 0
}

// IsFormerValidator reports whether only ended epochs list key.
func (access *Access) IsFormerValidator(key identity.PublicKey) bool {
	return access.findDepartureEpoch(key) != 0
}

// EncodeDepartureProof returns what a former validator is sent: the proofs of the epochs up to the first without key,
// and nothing about later ones.
func (access *Access) EncodeDepartureProof(key identity.PublicKey) []byte {
	return auditlog.FormatEntry(access.Verifier.Rewind(access.findDepartureEpoch(key)).ListEpochProofs(0))
}

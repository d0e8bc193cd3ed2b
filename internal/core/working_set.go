package core

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// DefaultShardMemoryBytes is the default of Config.ShardMemoryBytes.
const DefaultShardMemoryBytes = 256 << 20

// estimateRoundBytes returns the memory for a round apart from the updates: the batch's sum, its shards, the aggregate
// and the models; and each workstation's check-in and entries, of which a light gateway has only its hospital's.
func estimateRoundBytes(context *round.Context, gateway identity.GatewayIndex) int64 {
	const vectorCount, bytesPerWorkstation = 5, 8 << 10
	workstationCount := len(context.Membership.Workstations)
	// A validator holds a shard of the head of each member's chain. Those above 1 MiB move to the disk.
	shardCount := len(context.Membership.Hospitals) - len(context.Committee.Keys)
	if context.Committee.IsLightGateway(gateway) {
		shardCount = 0
		workstationCount = context.Directory.GetEligibleCounts()[gateway.GetHospital()]
	}
	shardBytes := int64(shardCount) * getVectorBytes(context) / int64(context.Committee.GetThreshold())
	shardBytes = min(shardBytes, max(DefaultShardMemoryBytes, int64(shardCount)<<20))
	return vectorCount*getVectorBytes(context) + int64(workstationCount)*bytesPerWorkstation + shardBytes
}

func getVectorBytes(context *round.Context) int64 {
	return field.ElementSize * int64(context.Layout.ParameterCount)
}

// ComputeUpdateMemoryBytes returns what the rest of a round leaves of workingSetBytes for the updates at gateway.
func ComputeUpdateMemoryBytes(context *round.Context, gateway identity.GatewayIndex, workingSetBytes int64) int64 {
	availableBytes := workingSetBytes - estimateRoundBytes(context, gateway)
	if 4*availableBytes < computeHospitalBytes(context, gateway) {
		// The memory would save less than a quarter of the disk's work.
		return 0
	}
	return availableBytes
}

// computeHospitalBytes returns the size of all updates of gateway's hospital.
func computeHospitalBytes(context *round.Context, gateway identity.GatewayIndex) int64 {
	return int64(context.Directory.GetEligibleCounts()[gateway.GetHospital()]) * getVectorBytes(context)
}

// Reserves holds the result of ComputeReserveBytes for the last round of each study that has had a recent one.
type Reserves map[membership.StudyID]studyReserve

type studyReserve struct {
	round     uint64
	sizeBytes int64
}

// UpdateReserve records the round of access and returns the largest reserve. The rounds of a small model would
// otherwise release the memory that a large one then faults in again.
func (reserves Reserves) UpdateReserve(access *Access, targetBytes int64) (sizeBytes int64) {
	current := access.Context.Domain.Round
	reserves[access.Context.Study.GetID()] = studyReserve{current, access.ComputeReserveBytes(targetBytes)}
	for id, reserve := range reserves {
		// Each due study has a round in that many.
		if reserve.round+1+membership.MaxActiveStudies < current {
			delete(reserves, id)
		} else {
			sizeBytes = max(sizeBytes, reserve.sizeBytes)
		}
	}
	return sizeBytes
}

// ComputeReserveBytes returns the memory to keep resident between rounds, if Config.WorkingSetBytes is targetBytes.
// From the default link rate on, that is all of a round without remote workstations. On a slower link, page
// faults take a smaller part of the round, so the reserve shrinks with the rate.
func (access *Access) ComputeReserveBytes(targetBytes int64) int64 {
	context := access.Context
	self, isGateway := context.FindGateway(access.Self)
	if !isGateway {
		return estimateRoundBytes(context, self)
	}
	updateBytes := min(computeHospitalBytes(context, self), ComputeUpdateMemoryBytes(context, self, targetBytes))
	const fullRate = membership.DefaultLinkMbitPerSecond
	rate := min(context.Membership.Hospitals[self.GetHospital()].GetLinkMbitPerSecond(), fullRate)
	return (estimateRoundBytes(context, self) + updateBytes) * int64(rate) / fullRate
}

// HasConsecutiveRounds reports whether the process is the first gateway of its hospital, and rounds run back to back.
// Their uploads can then begin at any moment, and each round waits for them.
func (access *Access) HasConsecutiveRounds() bool {
	context := access.Context
	self, isGateway := context.FindGateway(access.Self)
	return isGateway && context.Membership.Hospitals[self.GetHospital()].Key == access.Self &&
		context.Study.Settings.RoundPeriod == 0 && !context.Study.IsPaused && !access.HasTasks
}

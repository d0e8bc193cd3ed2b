package governance

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// actionBytes holds one enrollment of a workstation or a standby.
const actionBytes = 512

// PayloadUsage measures the governance payloads of one member in one round.
type PayloadUsage struct{ PayloadCount, BodyBytes int }

// ComputeMemberQuota returns the usage from which the ledger orders no further action of member in a round.
func ComputeMemberQuota(hospitals []membership.Hospital, member identity.HospitalIndex) PayloadUsage {
	payloadCount := membership.ScaleLimit(hospitals, MaxActionsPerRound)
	return PayloadUsage{payloadCount, (payloadCount + hospitals[member].Quota) * actionBytes}
}

// ChargePayload counts an ordered payload of hospital, whatever its outcome. A member that has used up its quota can
// act again only in the next round, so that counts as a waiting change.
func (executor *Executor) ChargePayload(hospital identity.HospitalIndex, bodyBytes int) {
	if !executor.current.Hospitals[hospital].IsMember {
		return
	}
	used := &executor.memberUsage[hospital]
	used.PayloadCount++
	used.BodyBytes += bodyBytes
	quota := ComputeMemberQuota(executor.current.Hospitals, hospital)
	if used.PayloadCount >= quota.PayloadCount || used.BodyBytes >= quota.BodyBytes {
		executor.isQuotaExhausted = true
	}
}

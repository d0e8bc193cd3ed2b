package governance

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// actionBytes holds one enrollment of a workstation or a standby.
const actionBytes = 512

// revocationBytes holds one name in a revocation, or the rest of its submission.
const revocationBytes = membership.MaxNameBytes + 2

// PayloadUsage measures the governance payloads of one member in one round.
type PayloadUsage struct{ PayloadCount, BodyBytes int }

// ComputeMemberQuota returns the usage from which the ledger orders no further action of member in a round.
func ComputeMemberQuota(hospitals []membership.Hospital, member identity.HospitalIndex) PayloadUsage {
	payloadCount := membership.ScaleLimit(hospitals, MaxActionsPerRound)
	return PayloadUsage{payloadCount, (payloadCount + hospitals[member].Quota) * actionBytes}
}

// checkRevocationReserve refuses a submission after which member could not revoke all its workstations in this round.
func (executor *Executor) checkRevocationReserve(member identity.HospitalIndex, submission *Submission) error {
	if submission.Action.IsRevocation() {
		return nil
	}
	quotaBytes := ComputeMemberQuota(executor.current.Hospitals, member).BodyBytes
	maxBytes := quotaBytes / actionBytes * (actionBytes - revocationBytes)
	usedBytes := executor.memberUsage[member].BodyBytes + len(wire.Encode(submission))
	// Without a waiting change an idle round would never end, and the refusal would be permanent.
	if usedBytes > maxBytes && executor.next != executor.current {
		return fmt.Errorf("the member's actions in round %d would have %d bytes, expected at most %d; "+
			"repeat this one in the next round", executor.round, usedBytes, maxBytes)
	}
	return nil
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
	if executor.hasUsedQuota(hospital) {
		executor.isQuotaExhausted = true
	}
}

func (executor *Executor) hasUsedQuota(member identity.HospitalIndex) bool {
	used, quota := executor.memberUsage[member], ComputeMemberQuota(executor.current.Hospitals, member)
	return used.PayloadCount >= quota.PayloadCount || used.BodyBytes >= quota.BodyBytes
}

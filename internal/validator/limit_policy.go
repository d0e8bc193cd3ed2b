package validator

import (
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

// minShardBytes holds the stripe of a small model, which alignment makes longer than its shard.
const minShardBytes = 1 << 20

// newLimitPolicy returns the policy of the process with key self in the round of access.
func newLimitPolicy(access *core.Access, self identity.PublicKey) ratelimit.Policy {
	context := access.Context
	policy := ratelimit.Policy{
		Round: context.Domain.Round, HospitalCount: len(context.Committee.Keys), MaxBodyBytes: access.MaxBodyBytes,
		ShardBytes:  max(minShardBytes, field.ElementSize*context.Layout.GetShardLength()),
		GetHospital: access.GetHospital, OwnHospital: access.GetHospital(self), MemberQuotas: map[string]int{},
		CountStudies: access.CountStudies,
	}
	for _, hospital := range context.Membership.Hospitals {
		if hospital.Name == policy.OwnHospital {
			policy.OwnQuota = hospital.Quota
			if hospital.LinkMbitPerSecond != 0 {
				policy.LinkBytesPerSecond = hospital.GetLinkBytesPerSecond()
			}
			if hospital.Key == self && !hospital.IsMember {
				// The bounds of the deadlines assume that each validator gets its part of the approved link.
				policy.PeerBytesPerSecond = hospital.GetLinkBytesPerSecond() / int64(policy.HospitalCount)
			}
		} else if hospital.IsMember {
			policy.MemberQuotas[hospital.Name] = hospital.Quota
		}
	}
	return policy
}

func newLinkLimits(settings config.Config) pacing.Limits {
	const bytesPerMbit = 1e6 / 8
	return pacing.Limits{
		LinkRate:    host.Rate(settings.LinkMbitPerSecond) * bytesPerMbit,
		MaxSendRate: host.Rate(settings.MaxSendMbitPerSecond) * bytesPerMbit,
	}
}

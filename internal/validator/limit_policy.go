package validator

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

// newLimitPolicy returns the policy of the validator with key self in the round of access.
func newLimitPolicy(access *node.Access, self identity.PublicKey) ratelimit.Policy {
	sizes := access.GetSizes()
	return ratelimit.Policy{
		Round: sizes.Round, HospitalCount: sizes.HospitalCount, WorkstationCount: sizes.WorkstationCount,
		ArtifactBytes: sizes.ArtifactBytes, ShardBytes: sizes.ShardBytes,
		GetHospital: access.GetHospital, OwnHospital: access.GetHospital(self), MemberQuotas: sizes.MemberQuotas,
	}
}

package validator

import (
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport"
)

// newPacingPolicy returns the policy of the process with key self for the peers of access.
func newPacingPolicy(access *node.Access, self identity.PublicKey) transport.PacingPolicy {
	policy := transport.PacingPolicy{IsStandby: map[identity.PublicKey]bool{}, IsLocal: map[identity.PublicKey]bool{}}
	ownHospital := access.GetHospital(self)
	for key := range access.Peers {
		policy.IsStandby[key] = access.IsLightPeer(key)
		policy.IsLocal[key] = ownHospital != "" && access.GetHospital(key) == ownHospital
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

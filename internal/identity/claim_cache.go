package identity

import (
	"slices"
	"sync"

	"tavora.example/fedledger/internal/wire"
)

// maxCachedClaimCount bounds a ClaimCache to about 2 MB.
const maxCachedClaimCount = 8192

// ClaimCache remembers claims that have verified. It changes the time of a verification, never its result. The zero
// value is empty, and it is safe for concurrent use.
type ClaimCache struct {
	mutex   sync.Mutex
	isValid map[Claim]bool
}

// VerifyQuorum is committee.VerifyQuorum.
func (cache *ClaimCache) VerifyQuorum(
	committee *Committee, attestations []Attestation, getDigest func(position int) wire.Digest,
) error {
	return committee.verifyAttestations(attestations, committee.GetQuorum(), getDigest, cache.findInvalidClaims)
}

func (cache *ClaimCache) findInvalidClaims(claims []Claim) []int {
	cache.mutex.Lock()
	unknown := slices.DeleteFunc(slices.Clone(claims), func(claim Claim) bool { return cache.isValid[claim] })
	cache.mutex.Unlock()
	invalid := FindInvalidClaims(unknown)
	if len(invalid) == 0 {
		cache.addClaims(unknown)
	}
	for position, index := range invalid {
		invalid[position] = slices.Index(claims, unknown[index])
	}
	return invalid
}

func (cache *ClaimCache) addClaims(claims []Claim) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isValid == nil || len(cache.isValid)+len(claims) > maxCachedClaimCount {
		cache.isValid = map[Claim]bool{}
	}
	for _, claim := range claims {
		cache.isValid[claim] = true
	}
}

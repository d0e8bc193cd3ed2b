package ratelimit

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/identity"
)

const (
	// keyConnectionCount connections are a key's own. Further ones come from the sharedConnectionCount of its account.
	keyConnectionCount    = 4
	sharedConnectionCount = 64
	// keyMemoryBytes bounds the responses of one key. One response counts as at most half, so that a dead connection
	// does not block its replacement.
	keyMemoryBytes = 256 << 10
	// The bulk responses of another hospital have remoteMemoryBytes, and all other accounts have ownMemoryBytes.
	remoteMemoryBytes = 8 << 20
	ownMemoryBytes    = 64 << 20
	// memberMemoryBytes bounds the bulk responses of all members together.
	memberMemoryBytes = 256 << 20
	// A key's allowance for a round holds its handshakes and requests, and two rosters.
	baseAllowance          = 5 * time.Millisecond
	rosterBytesPerMember   = 38
	allowedRosterReadCount = 2
)

// Policy describes the consortium in one round. The zero value puts all keys in one account.
type Policy struct {
	Round                           uint64
	HospitalCount, WorkstationCount int
	// ArtifactBytes is the size of the round's model or update, whichever is larger.
	ArtifactBytes int
	// ShardBytes bounds the bodies that a peer may send without a request.
	ShardBytes int
	// GetHospital returns the name of the hospital that key belongs to, or "" for an auditor.
	GetHospital func(key identity.PublicKey) string
	OwnHospital string
	// MemberQuotas holds the quota of workstations of each hospital without a validator, by name.
	MemberQuotas map[string]int
}

func (policy *Policy) computeAllowance() time.Duration {
	rosterBytes := rosterBytesPerMember * policy.WorkstationCount
	return baseAllowance + ComputeFrameCost(allowedRosterReadCount*rosterBytes, 0)
}

// FindMemberQuota returns the quota of the hospital of key, if that is a member.
func (policy *Policy) FindMemberQuota(key identity.PublicKey) (quota int, isMember bool) {
	if len(policy.MemberQuotas) == 0 {
		return 0, false
	}
	quota, isMember = policy.MemberQuotas[policy.GetHospital(key)]
	return quota, isMember
}

// Accounts holds one Account for each hospital and one for the auditors. Its caller serializes its methods.
type Accounts struct {
	policy       Policy
	byName       map[string]*Account
	memberPool   *Work
	memberMemory *semaphore.Weighted
}

// Account is what the clients of one hospital share.
type Account struct {
	work                  *Work
	memory                *semaphore.Weighted
	memoryBytes           int
	sharedConnectionCount atomic.Int64
	// memberMemory is that of Accounts while the hospital is a member.
	memberMemory atomic.Pointer[semaphore.Weighted]
}

// IsRemote reports whether the account is that of another hospital.
func (account *Account) IsRemote() bool { return account.memoryBytes == remoteMemoryBytes }

// SetPolicy applies policy, and reports whether it starts a round. The caller then calls RenewAllowance for each key.
func (accounts *Accounts) SetPolicy(policy Policy) (isNewRound bool) {
	isNewRound = policy.Round != accounts.policy.Round
	accounts.policy = policy
	for name, account := range accounts.byName {
		share, _ := accounts.computeShare(name)
		account.work.SetShare(share)
		account.memberMemory.Store(accounts.getMemberMemory(name))
	}
	return isNewRound
}

func (accounts *Accounts) computeShare(hospital string) (share Share, memoryBytes int) {
	policy := &accounts.policy
	share = ComputeShare(policy.HospitalCount, policy.ArtifactBytes)
	if hospital == policy.OwnHospital || hospital == "" {
		return share.WithOwnHospitalRate(), ownMemoryBytes
	}
	if _, isMember := policy.MemberQuotas[hospital]; isMember {
		if accounts.memberPool == nil {
			accounts.memberPool = NewMemberPool()
			accounts.memberMemory = semaphore.NewWeighted(memberMemoryBytes)
		}
		share = share.DivideAmongMembers(len(policy.MemberQuotas), accounts.memberPool)
	}
	return share, remoteMemoryBytes
}

func (accounts *Accounts) getMemberMemory(hospital string) *semaphore.Weighted {
	if _, isMember := accounts.policy.MemberQuotas[hospital]; isMember {
		return accounts.memberMemory
	}
	return nil
}

// NewClient returns the limiter of key, with the allowance of one round.
func (accounts *Accounts) NewClient(key identity.PublicKey) *Client {
	var hospital string
	if accounts.policy.GetHospital != nil {
		hospital = accounts.policy.GetHospital(key)
	}
	if accounts.byName == nil {
		accounts.byName = map[string]*Account{}
	}
	if accounts.byName[hospital] == nil {
		share, memoryBytes := accounts.computeShare(hospital)
		accounts.byName[hospital] = &Account{
			work: NewWork(share), memory: semaphore.NewWeighted(int64(memoryBytes)), memoryBytes: memoryBytes,
		}
		accounts.byName[hospital].memberMemory.Store(accounts.getMemberMemory(hospital))
	}
	client := &Client{Account: accounts.byName[hospital], memory: semaphore.NewWeighted(keyMemoryBytes)}
	accounts.RenewAllowance(client)
	return client
}

// RenewAllowance gives client the allowance of a new round. Debt carries over, and an unused rest does not.
func (accounts *Accounts) RenewAllowance(client *Client) {
	unused := max(0, client.allowance.Load())
	client.allowance.Add(int64(accounts.policy.computeAllowance()) - unused)
	client.hasUploaded.Store(false)
	client.hasDownloaded.Store(false)
}

// Client is the limiter of one key. What a workstation needs for a round is the key's own, so not even a colleague can
// take it. Whatever exceeds that comes from the hospital's Account. It is safe for concurrent use.
type Client struct {
	Account *Account
	// allowance is in nanoseconds of processor time.
	allowance atomic.Int64
	memory    *semaphore.Weighted
	// The first upload and the first download of a round are free.
	hasUploaded, hasDownloaded atomic.Bool
}

// PriceRequest returns the cost of a request, and counts its body as the round's upload.
func (client *Client) PriceRequest(headerBytes, bodyBytes int) time.Duration {
	return RequestCost + priceFrame(headerBytes, bodyBytes, &client.hasUploaded)
}

// PriceResponse returns the cost of a response, and counts its body as the round's download.
func (client *Client) PriceResponse(headerBytes, bodyBytes int) time.Duration {
	return priceFrame(headerBytes, bodyBytes, &client.hasDownloaded)
}

func priceFrame(headerBytes, bodyBytes int, hasHadBody *atomic.Bool) time.Duration {
	isFree := bodyBytes == 0 || !hasHadBody.Swap(true)
	if isFree {
		bodyBytes = 0
	}
	return ComputeFrameCost(headerBytes, bodyBytes)
}

// AddConnection reports whether a key with openCount connections may open another.
func (client *Client) AddConnection(openCount int) bool {
	if openCount < keyConnectionCount {
		return true
	}
	if client.Account.sharedConnectionCount.Add(1) <= sharedConnectionCount {
		return true
	}
	client.Account.sharedConnectionCount.Add(-1)
	return false
}

// RemoveConnection undoes AddConnection for a key that has openCount connections left.
func (client *Client) RemoveConnection(openCount int) {
	if openCount >= keyConnectionCount {
		client.Account.sharedConnectionCount.Add(-1)
	}
}

// WaitAndCharge charges cost to the key's allowance or, if that is spent, to the account once it is out of debt.
// charge takes further costs of the same request from the same source.
func (client *Client) WaitAndCharge(ctx context.Context, cost time.Duration) (charge func(time.Duration), err error) {
	if client.allowance.Load() <= 0 {
		return client.Account.work.Charge, client.Account.work.WaitAndCharge(ctx, cost)
	}
	client.allowance.Add(-int64(cost))
	return func(cost time.Duration) { client.allowance.Add(-int64(cost)) }, nil
}

// ReserveMemory waits until a response of sizeBytes fits the key's memory and, if isBulk, the account's too.
// A response that is larger than the account's memory takes all of it.
func (client *Client) ReserveMemory(ctx context.Context, sizeBytes int, isBulk bool) (release func(), err error) {
	var releases []func()
	release = func() {
		for _, releasePart := range releases {
			releasePart()
		}
	}
	acquireMemory := func(memory *semaphore.Weighted, maxBytes int) error {
		amount := int64(min(sizeBytes, maxBytes))
		err := memory.Acquire(ctx, amount)
		if err == nil {
			releases = append(releases, func() { memory.Release(amount) })
		}
		return err
	}
	err = acquireMemory(client.memory, keyMemoryBytes/2)
	if err == nil && isBulk {
		err = acquireMemory(client.Account.memory, client.Account.memoryBytes)
	}
	if pool := client.Account.memberMemory.Load(); err == nil && isBulk && pool != nil {
		err = acquireMemory(pool, memberMemoryBytes)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

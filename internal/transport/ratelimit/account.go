package ratelimit

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// keyMemoryBytes bounds the bulk responses of one key, and also its other ones. One response counts as at most
	// half, so that a dead connection does not block its replacement.
	keyMemoryBytes = 256 << 10
	// The bulk responses of another hospital have remoteMemoryBytes, and all other accounts have ownMemoryBytes.
	remoteMemoryBytes = 8 << 20
	ownMemoryBytes    = 64 << 20
	// scanMemoryBytes bounds the scans of the log for one account, and those for all members together.
	scanMemoryBytes = 8 << 20
	// MemberPoolBytes is the size of each pool of memory that all members share.
	MemberPoolBytes = 128 << 20
)

// Policy describes the consortium in one round. The zero value puts all keys in one account.
type Policy struct {
	Round uint64
	// HospitalCount counts the validators.
	HospitalCount int
	// CountStudies, if not nil, returns how many studies beside study 0 the client with key may serve at once.
	CountStudies func(key identity.PublicKey) int
	// MaxBodyBytes bounds all bodies, and ShardBytes those that a peer may send without a request.
	MaxBodyBytes, ShardBytes int
	// PeerBytesPerSecond is the least rate at which a validator lets each peer send, or 0 at a light gateway.
	PeerBytesPerSecond int64
	// LinkBytesPerSecond is the own hospital's approved link rate, or 0 if the ledger states none.
	LinkBytesPerSecond int64
	// GetHospital returns the name of the hospital that key belongs to, or "" for an auditor.
	GetHospital func(key identity.PublicKey) string
	OwnHospital string
	OwnQuota    int
	// MemberQuotas holds the quota of workstations of each hospital without a validator, by name.
	MemberQuotas map[string]int
}

// FindHospital is GetHospital, which may be nil.
func (policy *Policy) FindHospital(key identity.PublicKey) string {
	if policy.GetHospital == nil {
		return ""
	}
	return policy.GetHospital(key)
}

// Accounts holds one Account for each hospital and one for the auditors. Its caller serializes its methods.
type Accounts struct {
	policy           Policy
	byName           map[string]*Account
	memberPool       *Work
	memberMemory     *semaphore.Weighted
	memberScanMemory *semaphore.Weighted
}

// NewAccounts returns the accounts of the zero Policy.
func NewAccounts() *Accounts {
	return &Accounts{
		byName: map[string]*Account{}, memberPool: NewWork(Share{}),
		memberMemory: semaphore.NewWeighted(MemberPoolBytes), memberScanMemory: semaphore.NewWeighted(scanMemoryBytes),
	}
}

// Account is what the clients of one hospital share.
type Account struct {
	work *Work
	// A new bulk response takes remoteMemory while isRemote is set, and otherwise ownMemory.
	ownMemory, remoteMemory *semaphore.Weighted
	isRemote                atomic.Bool
	// memberMemory bounds the bulk responses of all members together.
	memberMemory *semaphore.Weighted
	isMember     atomic.Bool
	// A scan takes memberScanMemory while isMember is set, and otherwise scanMemory.
	scanMemory, memberScanMemory *semaphore.Weighted
}

// IsMember reports whether the account is that of another hospital that has no validator.
func (account *Account) IsMember() bool { return account.isMember.Load() }

// IsRemote reports whether the account is that of another hospital.
func (account *Account) IsRemote() bool { return account.isRemote.Load() }

// SetPolicy applies policy, and reports whether it starts a round. The caller then calls RenewAllowance for each key.
func (accounts *Accounts) SetPolicy(policy Policy) (isNewRound bool) {
	isNewRound = policy.Round != accounts.policy.Round
	accounts.policy = policy
	for name, account := range accounts.byName {
		share, isRemote := accounts.computeShare(name)
		account.work.SetShare(share)
		account.isRemote.Store(isRemote)
		account.isMember.Store(share.pool != nil)
	}
	return isNewRound
}

func (accounts *Accounts) computeShare(hospital string) (share Share, isRemote bool) {
	policy := &accounts.policy
	share = ComputeShare(policy.HospitalCount, policy.MaxBodyBytes)
	if hospital == policy.OwnHospital || hospital == "" {
		return share.WithOwnHospitalRate(), false
	}
	if _, isMember := policy.MemberQuotas[hospital]; isMember {
		share = share.DivideAmongMembers(len(policy.MemberQuotas), accounts.memberPool)
	}
	return share, true
}

// NewClient returns the limiter of key, with the allowance of one round.
func (accounts *Accounts) NewClient(key identity.PublicKey) *Client {
	hospital := accounts.policy.FindHospital(key)
	if accounts.byName[hospital] == nil {
		share, isRemote := accounts.computeShare(hospital)
		accounts.byName[hospital] = &Account{
			work: NewWork(share), memberMemory: accounts.memberMemory,
			ownMemory: semaphore.NewWeighted(ownMemoryBytes), remoteMemory: semaphore.NewWeighted(remoteMemoryBytes),
			scanMemory: semaphore.NewWeighted(scanMemoryBytes), memberScanMemory: accounts.memberScanMemory,
		}
		accounts.byName[hospital].isRemote.Store(isRemote)
		accounts.byName[hospital].isMember.Store(share.pool != nil)
	}
	client := &Client{
		Account: accounts.byName[hospital],
		memory:  semaphore.NewWeighted(keyMemoryBytes), bulkMemory: semaphore.NewWeighted(keyMemoryBytes),
	}
	client.renewal.Store(newRenewalSignal())
	accounts.RenewAllowance(client)
	return client
}

// IsCurrent reports whether client has the account of the hospital to which key belongs now.
func (accounts *Accounts) IsCurrent(key identity.PublicKey, client *Client) bool {
	return client.Account == accounts.byName[accounts.policy.FindHospital(key)]
}

// RenewAllowance gives client the allowance of a new round. Debt carries over, and an unused rest does not.
func (accounts *Accounts) RenewAllowance(client *Client) {
	// Any number of members may be faulty, and their workstations need no validator, so their keys get nothing free.
	if client.Account.IsMember() {
		client.usedOperations.Store(math.MaxUint64)
		return
	}
	client.round.Store(accounts.policy.Round)
	unused := max(0, client.allowance.Load())
	client.allowance.Add(int64(RoundCost) - unused)
	client.usedOperations.Store(0)
	if client.allowance.Load() > 0 {
		client.renewal.Swap(newRenewalSignal()).notify()
	}
}

// Client is the limiter of one key. What a workstation needs for a round is the key's own, so not even a colleague can
// take it. Whatever exceeds that comes from the hospital's Account. It is safe for concurrent use.
type Client struct {
	Account *Account
	// allowance is in nanoseconds of processor time.
	allowance          atomic.Int64
	memory, bulkMemory *semaphore.Weighted
	// usedOperations has a bit for each operation that the key has used in this round.
	usedOperations atomic.Uint64
	// round is that of the allowance.
	round   atomic.Uint64
	renewal atomic.Pointer[renewalSignal]
}

// renewalSignal is a context that ends once a renewal has left a key with an allowance.
type renewalSignal struct {
	context.Context
	notify context.CancelFunc
}

func newRenewalSignal() *renewalSignal {
	ctx, notify := context.WithCancel(context.Background())
	return &renewalSignal{ctx, notify}
}

// PriceFrame returns the cost of the bytes of an upload or a response. A workstation needs one model, one roster and
// one upload in a round, so those are free.
func (client *Client) PriceFrame(operation protocol.Operation, headerBytes, bodyBytes int) time.Duration {
	bit := uint64(1) << operation
	isNeeded := operation == protocol.GetRoster || bodyBytes > 0
	if isNeeded && client.usedOperations.Or(bit)&bit == 0 {
		return 0
	}
	return ComputeFrameCost(headerBytes, bodyBytes)
}

// WaitAndCharge charges cost to the key's allowance or, if that is spent, to the account once it is out of debt.
// charge takes further costs of the same request from the same source.
func (client *Client) WaitAndCharge(ctx context.Context, cost time.Duration) (charge func(time.Duration), err error) {
	renewal := client.renewal.Load()
	if client.allowance.Load() <= 0 {
		// The first request for a round can precede its start, and must then not stay behind those of colleagues.
		waitContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(renewal.Context, cancel)()
		err := client.Account.work.WaitAndCharge(waitContext, cost)
		if err == nil || ctx.Err() != nil {
			return client.Account.work.Charge, err
		}
	}
	client.allowance.Add(-int64(cost))
	return func(cost time.Duration) { client.allowance.Add(-int64(cost)) }, nil
}

// WaitAndChargeForRound is WaitAndCharge for a request that names round, or 0. One about an ended round scans the log,
// so it uses only an almost unspent allowance, and leaves the rest to the key's requests for the current round.
func (client *Client) WaitAndChargeForRound(
	ctx context.Context, round uint64, cost time.Duration,
) (charge func(time.Duration), err error) {
	const reservedAllowance = RoundCost * 3 / 4
	if round != 0 && round < client.round.Load() && client.allowance.Load() < int64(reservedAllowance) {
		return client.Account.work.Charge, client.Account.work.WaitAndCharge(ctx, cost)
	}
	return client.WaitAndCharge(ctx, cost)
}

// Charge takes the cost of finished work from the key's allowance or, if that is spent, from the account.
func (client *Client) Charge(cost time.Duration) {
	if client.allowance.Load() <= 0 {
		client.Account.work.Charge(cost)
	} else {
		client.allowance.Add(-int64(cost))
	}
}

package ratelimit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/protocol"
)

// Reservation is the memory of one response. It is safe for concurrent use.
type Reservation struct {
	mutex sync.Mutex
	parts []reservedPart
}

// reservedPart is what a response holds of one budget.
type reservedPart struct {
	budget    *semaphore.Weighted
	sizeBytes int
	isScan    bool
}

// ReserveMemory waits until a response of size fits the budgets of the key and of its account. A response that is
// larger than an account's budget takes all of it.
//
// A bulk response shares no budget with another kind, because a colleague that does not read holds it for long.
func (client *Client) ReserveMemory(ctx context.Context, size protocol.ResponseSize) (*Reservation, error) {
	reservation := &Reservation{}
	for _, part := range client.listParts(size) {
		if err := part.budget.Acquire(ctx, int64(part.sizeBytes)); err != nil {
			reservation.Release()
			return nil, err
		}
		reservation.parts = append(reservation.parts, part)
	}
	return reservation, nil
}

// listParts returns the parts of size in the order of their acquisition.
func (client *Client) listParts(size protocol.ResponseSize) (parts []reservedPart) {
	account := client.Account
	addPart := func(budget *semaphore.Weighted, maxBytes int) {
		parts = append(parts, reservedPart{budget: budget, sizeBytes: min(size.Bytes, maxBytes)})
	}
	if !size.IsBulk {
		addPart(client.memory, keyMemoryBytes/2)
	} else {
		addPart(client.bulkMemory, keyMemoryBytes/2)
		if account.IsRemote() {
			addPart(account.remoteMemory, remoteMemoryBytes)
		} else {
			addPart(account.ownMemory, ownMemoryBytes)
		}
		if account.IsMember() {
			addPart(account.memberMemory, MemberPoolBytes)
		}
	}
	if size.ScanBytes > 0 {
		budget := account.scanMemory
		if account.IsMember() {
			budget = account.memberScanMemory
		}
		parts = append(parts, reservedPart{budget, min(size.ScanBytes, scanMemoryBytes), true})
	}
	return parts
}

// Shrink frees the memory of the scan, and whatever exceeds sizeBytes, the size of the response that was built.
func (reservation *Reservation) Shrink(sizeBytes int) {
	reservation.mutex.Lock()
	defer reservation.mutex.Unlock()
	for index, part := range reservation.parts {
		keptBytes := min(part.sizeBytes, sizeBytes)
		if part.isScan {
			keptBytes = 0
		}
		part.budget.Release(int64(part.sizeBytes - keptBytes))
		reservation.parts[index].sizeBytes = keptBytes
	}
}

// Release frees all memory of the response.
func (reservation *Reservation) Release() { reservation.Shrink(0) }

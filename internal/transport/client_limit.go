package transport

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// peerDescriptorCount holds a connection and its replacement, on each lane and in each direction.
const peerDescriptorCount = 2 * maxLaneConnectionCount * int(wire.LaneCount)

// countPeerDescriptors gives a peer without an address half as many, because it keeps only four connections.
func countPeerDescriptors(addresses map[identity.PublicKey]string) (count int) {
	for _, address := range addresses {
		count += peerDescriptorCount
		if address == "" {
			count -= peerDescriptorCount / 2
		}
	}
	return count
}

// addClientLocked counts a client's connection, and closes one if the clients then exceed their share of descriptors.
func (acceptor *Acceptor) addClientLocked(connection *Connection) {
	account := connection.Limiter.Account
	acceptor.clients[account] = append(acceptor.clients[account], connection)
	acceptor.clientCount++
	if acceptor.clientCount > acceptor.shares.Clients {
		acceptor.warnOfDescriptorLimit("client connections", acceptor.clientCount)
		acceptor.closeConnectionLocked(acceptor.selectEvictedClient(connection))
	}
}

// selectEvictedClient returns the oldest connection of the key with the most, in the hospital with the most. The own
// workstations may reach no other gateway, so they keep up to half of all connections.
func (acceptor *Acceptor) selectEvictedClient(added *Connection) *Connection {
	var largest []*Connection
	for account, connections := range acceptor.clients {
		isProtected := !account.IsRemote() && len(connections) <= acceptor.shares.Clients/2
		if !isProtected && len(connections) > len(largest) {
			largest = connections
		}
	}
	if largest == nil {
		return added
	}
	return slices.MaxFunc(largest, func(left, right *Connection) int {
		return cmp.Compare(len(left.owner.connections[wire.LaneCount]), len(right.owner.connections[wire.LaneCount]))
	})
}

func (acceptor *Acceptor) warnOfDescriptorLimit(use string, count int) {
	acceptor.limitWarnings.Do(func() {
		acceptor.config.Logger.Warn("the limit on open files is too low; raise LimitNOFILE or 'ulimit -n'",
			"limit", acceptor.shares.Limit, "use", use, "count", count)
	})
}

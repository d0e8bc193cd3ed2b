package transport

import (
	"cmp"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

const (
	// queueEntryBytes is the memory of a queued message apart from its content.
	queueEntryBytes = 256
	// clientConnectionBytes holds the buffers of TLS, the stacks and the request of one connection.
	clientConnectionBytes = 128 << 10
)

// evictingPool bounds memory that members can hold for as long as they like, by not reading. Nobody waits for it,
// because faulty members would never release it. Once twice ratelimit.MemberPoolBytes are used, those that exceed
// their share the most lose what they hold, until half is free. A member within its share of that half loses nothing.
type evictingPool struct {
	// estimatedBytes ignores what was released since the last count.
	estimatedBytes atomic.Int64
	listHolders    func() []poolHolder
}

// poolHolder is a member. Its share follows its quota of workstations.
type poolHolder struct {
	sizeBytes, quota int
	evict            func()
}

func (pool *evictingPool) addBytes(sizeBytes int) {
	if pool.estimatedBytes.Add(int64(sizeBytes)) > 2*ratelimit.MemberPoolBytes {
		pool.evictHolders()
	}
}

func (pool *evictingPool) evictHolders() {
	pool.estimatedBytes.Store(0)
	holders := pool.listHolders()
	slices.SortFunc(holders, func(left, right poolHolder) int {
		return cmp.Compare(left.sizeBytes/max(left.quota, 1), right.sizeBytes/max(right.quota, 1))
	})
	keptBytes := 0
	for _, holder := range holders {
		if keptBytes+holder.sizeBytes > ratelimit.MemberPoolBytes {
			holder.evict()
		} else {
			keptBytes += holder.sizeBytes
		}
	}
	pool.estimatedBytes.Add(int64(keptBytes))
}

// listMemberQueues lists the holders of Mesh.memberQueues.
func (mesh *Mesh) listMemberQueues() (holders []poolHolder) {
	for _, peer := range *mesh.peers.Load() {
		quota, isMember := peer.getMemberQuota()
		if !isMember {
			continue
		}
		holder := poolHolder{quota: quota, evict: peer.dropOutgoingMessages}
		for _, link := range peer.links {
			hasPiece := false
			for _, entry := range link.queue.listEntries() {
				// All honest members await a piece of the round's aggregate at once, however many they are.
				isCurrent := !entry.queuedAt.Before(*mesh.roundStart.Load())
				if entry.message.Kind == wire.KindArtifact && isCurrent && !hasPiece {
					hasPiece = true
					continue
				}
				holder.sizeBytes += mesh.countUnsharedBytes(entry.message, entry.queuedAt)
			}
		}
		holders = append(holders, holder)
	}
	return holders
}

// countUnsharedBytes leaves out an opening or a roster of this round, of which all answers share one copy.
// It also leaves out a shard, which the validator holds anyway until it withdraws the answer.
func (mesh *Mesh) countUnsharedBytes(message wire.Message, queuedAt time.Time) int {
	isShared := message.Kind == wire.KindQueryAnswer ||
		message.Kind == wire.KindShardResponse && !message.IsCanceled()
	if isShared && !queuedAt.Before(*mesh.roundStart.Load()) {
		message.Body = nil
	}
	return queueEntryBytes + message.GetSize()
}

func (peer *peer) dropOutgoingMessages() {
	for _, link := range peer.links {
		link.queue.expire(time.Now().Add(time.Second))
		// The sender holds the message that it is writing.
		if connection := link.reverse.Load(); connection != nil {
			connection.Close()
		}
	}
}

// listMemberClients lists the holders of Acceptor.memberClients.
func (acceptor *Acceptor) listMemberClients() (holders []poolHolder) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	for account, connections := range acceptor.clients {
		if !account.IsMember() {
			continue
		}
		connections = slices.Clone(connections)
		// The shares are equal, because only a member's operators need a validator.
		holder := poolHolder{evict: func() {
			for _, connection := range connections {
				connection.Close()
			}
		}}
		for _, connection := range connections {
			holder.sizeBytes += clientConnectionBytes + int(connection.writingBytes.Load())
		}
		holders = append(holders, holder)
	}
	return holders
}

// addMemberClient counts connection and its responses toward the pool.
func (acceptor *Acceptor) addMemberClient(connection *Connection) {
	pool := &acceptor.memberClients
	connection.Writer = NewFrameWriter(pooledWriter{connection.Writer.destination, connection, pool})
	pool.addBytes(clientConnectionBytes)
}

type pooledWriter struct {
	destination io.Writer
	connection  *Connection
	pool        *evictingPool
}

// Write implements io.Writer.
func (writer pooledWriter) Write(data []byte) (int, error) {
	sizeBytes := len(data)
	if sizeBytes > tlsRecordSize {
		sizeBytes += frameBufferSize + socketBufferSize
	}
	writer.connection.writingBytes.Store(int64(sizeBytes))
	defer writer.connection.writingBytes.Store(0)
	writer.pool.addBytes(sizeBytes)
	return writer.destination.Write(data)
}

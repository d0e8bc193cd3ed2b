package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/durable/descriptors"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// Limits on incoming connections. Where a count is exceeded the oldest connection is
// closed, because it may be a dead one that would otherwise lock its owner out.
const (
	// maxHandshakeCount and handshakeRate let all workstations of a consortium connect at once.
	maxHandshakeCount = 4096
	handshakeRate     = 2000
	handshakeTimeout  = 30 * time.Second
	// maxClientConnectionCount is per key, except for the operator's.
	// maxLaneConnectionCount allows a connection and its replacement.
	maxClientConnectionCount = 8
	maxLaneConnectionCount   = 2
	// connectionsPerStudy holds the waits for a task, a round and a result, and a transfer.
	connectionsPerStudy = 4
	// keyConnectionRate and keyConnectionBurst limit the new connections of one key.
	keyConnectionRate  = 100
	keyConnectionBurst = 400
	// StallTimeout ends an incoming connection that makes no progress in a write or inside a frame's body.
	StallTimeout     = 30 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// Connection is an authenticated and upgraded incoming connection. One goroutine may read while another writes.
type Connection struct {
	Key    identity.PublicKey
	Reader *FrameReader
	Writer *FrameWriter
	// Limiter is shared by all connections of Key.
	Limiter *ratelimit.Client
	// IsOperator reports that Key is the validator's own.
	IsOperator bool
	// IsPeer reports that Key was that of another validator or a light gateway when it connected.
	IsPeer bool

	socket        *bufferedSocket
	remoteClients *pacing.Peer
	// lane is wire.LaneCount for a client.
	lane      wire.Lane
	isReverse bool
	// wasWindowLimited belongs to the caller of LimitReceiveWindow.
	wasWindowLimited bool
	// writingBytes is the memory of the write in progress to a member's client.
	writingBytes atomic.Int64
	// owner outlives its entry in Acceptor.keys, so that the connections of a removed key are still counted out.
	owner  *keyState
	cancel context.CancelFunc
}

// Close ends the connection and the context of its handler. It may be called repeatedly, from any goroutine.
func (connection *Connection) Close() { connection.cancel() }

// SetReadTimeout makes later reads fail with ErrSilent after timeout without a byte. With 0 they never do.
func (connection *Connection) SetReadTimeout(timeout time.Duration) {
	connection.socket.setTimeouts(timeout, StallTimeout)
}

// Acceptor serves a validator's port. It hands peers to its Mesh and clients to ServeClient.
type Acceptor struct {
	config    AcceptorConfig
	tlsConfig *tls.Config
	// versionWarnings keeps clients of another protocol version from filling the log.
	versionWarnings rate.Sometimes
	limitWarnings   rate.Sometimes
	shares          descriptors.Shares
	memberClients   evictingPool
	deferral        keyDeferral

	mutex             sync.Mutex
	isClient          func(identity.PublicKey) bool
	formerKeys        FormerKeys
	departureLimiters map[identity.PublicKey]*rate.Limiter
	// previousShardBytes admits the late stripes of the last round, whose study may have had a larger model.
	previousShardBytes int
	// handshakes is in order of arrival.
	handshakes []*handshake
	sources    map[netip.Prefix]*handshakeSource
	keys       map[identity.PublicKey]*keyState
	accounts   *ratelimit.Accounts
	// clients holds the clientCount connections of clients, oldest first.
	clients     map[*ratelimit.Account][]*Connection
	clientCount int
}

// AcceptorConfig holds what an Acceptor needs.
type AcceptorConfig struct {
	Mesh *Mesh
	// ServeClient runs on the connection's goroutine. ctx ends when the connection must close.
	ServeClient func(ctx context.Context, connection *Connection) error
	Logger      *slog.Logger
	Tasks       *host.TaskMonitor
}

type keyState struct {
	connectionLimiter *rate.Limiter
	limiter           *ratelimit.Client
	// connections holds the open connections by lane, oldest first.
	connections [wire.LaneCount + 1][]*Connection
}

// NewAcceptor returns an Acceptor that admits nobody before SetAccess.
func NewAcceptor(config AcceptorConfig) *Acceptor {
	acceptor := &Acceptor{
		config:   config,
		isClient: func(identity.PublicKey) bool { return false },
		keys:     map[identity.PublicKey]*keyState{},
		clients:  map[*ratelimit.Account][]*Connection{},
		shares:   descriptors.GetShares(),
		accounts: ratelimit.NewAccounts(),

		departureLimiters: map[identity.PublicKey]*rate.Limiter{},
	}
	acceptor.memberClients.listHolders = acceptor.listMemberClients
	acceptor.versionWarnings.Interval = time.Minute
	acceptor.limitWarnings.Interval = time.Hour
	acceptor.tlsConfig = newTLSConfig(config.Mesh.certificate, acceptor.verifyKey)
	return acceptor
}

// SetAccess replaces the peers (key to address), their body limit and the clients, and closes the connections of
// keys that lose access. isClient must be safe for concurrent use.
func (acceptor *Acceptor) SetAccess(
	peers map[identity.PublicKey]string, maxBodyBytes int, isClient func(identity.PublicKey) bool,
) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	acceptor.isClient = isClient
	if countPeerDescriptors(peers) > acceptor.shares.Peers {
		acceptor.warnOfDescriptorLimit("peers", len(peers))
	}
	// A peer's pacing is fixed at its start, so a peer that needs another leaves and joins again.
	retained := maps.Clone(peers)
	maps.DeleteFunc(retained, acceptor.config.Mesh.isPacingOutdated)
	if len(retained) < len(peers) {
		acceptor.setPeers(retained, maxBodyBytes)
	}
	acceptor.setPeers(peers, maxBodyBytes)
}

func (acceptor *Acceptor) setPeers(peers map[identity.PublicKey]string, maxBodyBytes int) {
	acceptor.config.Mesh.setPeers(peers, maxBodyBytes)
	for key, state := range acceptor.keys {
		for lane, connections := range state.connections {
			if len(connections) > 0 && !acceptor.isAllowed(key, wire.Lane(lane)) {
				for _, connection := range connections {
					connection.Close()
				}
			}
		}
		if !acceptor.isKnown(key) {
			delete(acceptor.keys, key)
		}
	}
}

// SetPolicy sizes the limits, and renews each key's allowance if policy starts a round. Call it before SetAccess, so
// that a new key is admitted to its own hospital's account.
func (acceptor *Acceptor) SetPolicy(policy ratelimit.Policy) {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	if previous := acceptor.config.Mesh.limitPolicy; previous.Round != policy.Round {
		acceptor.previousShardBytes = previous.ShardBytes
	}
	acceptor.config.Mesh.maxShardBytes.Store(int64(max(policy.ShardBytes, acceptor.previousShardBytes)))
	acceptor.config.Mesh.limitPolicy = policy
	isNewRound := acceptor.accounts.SetPolicy(policy)
	for key, state := range acceptor.keys {
		if !acceptor.accounts.IsCurrent(key, state.limiter) {
			acceptor.replaceLimiter(key, state)
		}
	}
	if isNewRound {
		acceptor.config.Mesh.startRound(policy.ShardBytes)
		for _, state := range acceptor.keys {
			acceptor.accounts.RenewAllowance(state.limiter)
		}
	}
}

// replaceLimiter moves key to the account of its new hospital. The operator keeps its connections, because its limits
// are those of the own hospital either way.
func (acceptor *Acceptor) replaceLimiter(key identity.PublicKey, state *keyState) {
	state.limiter = acceptor.accounts.NewClient(key)
	for _, connection := range state.connections[wire.LaneCount] {
		if !connection.IsOperator {
			connection.Close()
		}
	}
}

func (acceptor *Acceptor) isAllowed(key identity.PublicKey, lane wire.Lane) bool {
	if lane == wire.LaneCount {
		return acceptor.isClient(key)
	}
	return acceptor.config.Mesh.getPeer(key) != nil
}

func (acceptor *Acceptor) isKnown(key identity.PublicKey) bool {
	return acceptor.isAllowed(key, wire.LaneConsensus) || acceptor.isAllowed(key, wire.LaneCount)
}

func (acceptor *Acceptor) verifyKey(key identity.PublicKey) error {
	acceptor.mutex.Lock()
	defer acceptor.mutex.Unlock()
	if !acceptor.isKnown(key) && !acceptor.isFormerKey(key) &&
		!acceptor.deferral.deferKey(acceptor.config.Mesh.GetChunkCount()) {
		return fmt.Errorf("key %v is not on the ledger", key)
	}
	return nil
}

// Serve accepts connections until ctx ends or listener is closed. It then closes listener and every connection,
// and waits for their goroutines.
func (acceptor *Acceptor) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	context.AfterFunc(ctx, closeListener)
	limiter, warnings := rate.NewLimiter(handshakeRate, maxHandshakeCount), rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			socket := newBufferedSocket(connection)
			pending := acceptor.addHandshake(socket)
			goroutines.Go(func() {
				err := acceptor.serveSocket(ctx, pending, limiter)
				acceptor.config.Logger.Debug("incoming connection ended", "remote_address", socket.RemoteAddr(),
					"cause", err)
			})
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept connections: %w", err)
		default: // For example, no file descriptor is left.
			acceptor.config.Tasks.RecordResult(host.TaskAccept, err)
			warnings.Do(func() { acceptor.config.Logger.Warn("cannot accept a connection", "cause", err) })
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (acceptor *Acceptor) serveSocket(ctx context.Context, pending *handshake, limiter *rate.Limiter) error {
	socket := pending.socket
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	timer := time.AfterFunc(handshakeTimeout, cancel)
	connection := &Connection{socket: socket, remoteClients: acceptor.config.Mesh.remoteClients, cancel: cancel}
	defer acceptor.removeConnection(connection)
	err := pending.waitForTurn(ctx, limiter)
	if err == nil {
		err = acceptor.upgrade(connection)
	}
	timer.Stop()
	acceptor.removeHandshake(pending)
	if err != nil {
		return err
	}
	connection.SetReadTimeout(0)
	if connection.lane == wire.LaneCount {
		if connection.Limiter.Account.IsMember() {
			acceptor.addMemberClient(connection)
		}
		limitUnsentBytes(socket.Conn)
		return acceptor.config.ServeClient(ctx, connection)
	}
	if connection.isReverse {
		return acceptor.config.Mesh.serveReverse(ctx, connection)
	}
	return acceptor.config.Mesh.receive(ctx, connection)
}

func removeElement[T comparable](elements []T, element T) []T {
	return slices.DeleteFunc(elements, func(other T) bool { return other == element })
}

package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// laneLimits bounds the memory of one lane of one peer.
type laneLimits struct {
	maxHeaderBytes int
	// maxQueuedCount and maxQueuedBytes bound the outgoing messages, unacknowledged ones included.
	maxQueuedCount, maxQueuedBytes int
	// Reading pauses while maxPendingCount messages or maxPendingBytes are not yet handled.
	maxPendingCount, maxPendingBytes int
}

// Pending consensus messages share one queue with the event loop's timers and syncs, so a flooding peer delays each
// of those by the time to handle maxPendingCount messages.
var limitsByLane = [wire.LaneCount]laneLimits{
	wire.LaneConsensus: {
		maxHeaderBytes:  4 << 20,
		maxQueuedCount:  4096,
		maxQueuedBytes:  16 << 20,
		maxPendingCount: 4,
		maxPendingBytes: 1 << 20,
	},
	wire.LanePayload: {
		maxHeaderBytes:  16 << 20,
		maxQueuedCount:  4096,
		maxQueuedBytes:  64 << 20,
		maxPendingCount: 64,
		maxPendingBytes: 4 << 20,
	},
	wire.LaneBulk: {
		maxHeaderBytes:  32 << 20,
		maxQueuedCount:  4096,
		maxQueuedBytes:  256 << 20,
		maxPendingCount: 16,
		maxPendingBytes: 4 << 20,
	},
}

// The largest header of a member is that of a batch with two mask layers and the most validators.
const (
	baseMemberHeaderBytes           = 128 << 10
	memberHeaderBytesPerWorkstation = 16 << 10
)

// MeshConfig holds what a Mesh needs. Its functions are called from many goroutines and must not block.
type MeshConfig struct {
	Key *identity.PrivateKey
	// HandleMessage takes a received message. The peer's lane stalls unless release is called once for each.
	HandleMessage func(from identity.PublicKey, message wire.Message, release func())
	// MessageTypes bounds and decodes received messages. With nil, only the limits of the lanes apply.
	MessageTypes wire.MessageTypes
	// HandleConnected reports each new outgoing connection on wire.LaneConsensus.
	HandleConnected func(key identity.PublicKey)
	// HandleVersion, if not nil, gets the peer's protocol version after each answered dial on that lane.
	HandleVersion func(key identity.PublicKey, version int)
	// HandleRejection, if not nil, reports each dial on that lane that the authenticated peer refuses for its key.
	HandleRejection func(key identity.PublicKey)
	// HandleDepartureProof, if not nil, gets the unverified proof with which such a refusal may come.
	HandleDepartureProof func(proof []byte)
	Logger               *slog.Logger
	// TimeoutFactor multiplies the timeouts, redial delays and acknowledgement interval of links.
	TimeoutFactor host.TimeoutFactor
	// IsStarved, if not nil, reports that the process lacks CPU time, so that its peers only seem silent.
	IsStarved func() bool
	Limits    pacing.Limits
	// IsDialOnly is for a process that its peers list without an address. It gets their messages on
	// wire.LaneConsensus, and on other lanes only the answers to its requests.
	IsDialOnly bool
	// NewSpoolFile takes a message that exceeds the receivePool.
	NewSpoolFile func() SpoolFile
}

// Mesh exchanges messages with the other validators. Its Acceptor sets the peers and supplies incoming connections.
// A message is lost if its queue overflows or its peer stays unreachable, and may arrive twice after a reconnect.
type Mesh struct {
	config       MeshConfig
	certificate  tls.Certificate
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	limitPolicy  ratelimit.Policy
	memberPool   *ratelimit.Work
	memberQueues evictingPool
	// memberRecount finds the withdrawn shards in memberQueues, which no estimate includes.
	memberRecount rate.Sometimes
	receivePool   receivePool
	// wideArea carries the data of other hospitals, whose clients are remote. localArea carries that of the own one.
	wideArea, localArea *pacing.Link
	remoteClients       *pacing.Peer

	peers         atomic.Pointer[map[identity.PublicKey]*peer]
	roundStart    atomic.Pointer[time.Time]
	maxBodyBytes  atomic.Int64
	maxShardBytes atomic.Int64
	egressBytes   atomic.Uint64
	// ingressBytes counts what the peers on wideArea have sent.
	ingressBytes atomic.Int64
	chunkCount   atomic.Uint64
	largeAnswers largeAnswers
}

type peer struct {
	// starvedAt is the time of the last heartbeat with IsStarved, or nil.
	starvedAt atomic.Pointer[time.Time]
	// replacementCount counts the outgoing connections of the consensus lane after the first.
	replacementCount atomic.Uint64
	key              identity.PublicKey
	address          atomic.Pointer[string]
	links            [wire.LaneCount]*link
	limiters         [wire.LaneCount]*inboundLimiter
	expected         expectedAnswers
	roundTrip        roundTripEstimate
	ctx              context.Context
	cancel           context.CancelFunc
	pacer            *pacing.Peer
	// isLocal is fixed at the start.
	isLocal bool
	// memberQuota is -1 unless the peer is a gateway of a member.
	memberQuota atomic.Int64
	// downlink is nil unless this process is a light gateway.
	downlink *downlinkLimiter
	// warnings keeps a faulty peer from filling the log.
	warnings rate.Sometimes
}

func (peer *peer) getMemberQuota() (quota int, isMember bool) {
	quota = int(peer.memberQuota.Load())
	return quota, quota >= 0
}

// NewMesh returns a Mesh without peers. The caller must Close it.
func NewMesh(config MeshConfig) (*Mesh, error) {
	certificate, err := getCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	mesh := &Mesh{
		config: config, certificate: certificate, memberPool: ratelimit.NewWork(ratelimit.Share{}),
		receivePool: newReceivePool(config.NewSpoolFile), memberRecount: rate.Sometimes{Interval: time.Second},
	}
	mesh.memberQueues.listHolders = mesh.listMemberQueues
	mesh.roundStart.Store(new(time.Now()))
	mesh.ctx, mesh.cancel = context.WithCancel(context.Background())
	mesh.peers.Store(&map[identity.PublicKey]*peer{})
	mesh.wideArea = pacing.NewLink(systemClock{}, config.Limits)
	mesh.localArea = pacing.NewLink(systemClock{}, pacing.Limits{LinkRate: localAreaRate})
	mesh.remoteClients = mesh.wideArea.NewPeer(false)
	return mesh, nil
}

// Cancel begins what Close waits for. It may be called at any time.
func (mesh *Mesh) Cancel() { mesh.cancel() }

// Close ends all outgoing connections and waits for their goroutines. Acceptor.SetAccess must not run with it.
func (mesh *Mesh) Close() {
	mesh.cancel()
	mesh.goroutines.Wait()
}

// GetEgressBytes returns the bytes, TLS included, that were written to other validators.
func (mesh *Mesh) GetEgressBytes() uint64 { return mesh.egressBytes.Load() }

// GetLinkRates implements host.Host.GetLinkRates.
func (mesh *Mesh) GetLinkRates() host.LinkRates { return mesh.wideArea.GetRates() }

// GetProgress implements host.Host.GetProgress.
func (mesh *Mesh) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	if peer := mesh.getPeer(from); peer != nil {
		return peer.pacer.GetProgress(kind)
	}
	return host.Progress{}
}

// Send implements host.Host.Send. It drops a message to a key that is not a peer.
func (mesh *Mesh) Send(to identity.PublicKey, message wire.Message) {
	peer, lane := mesh.getPeer(to), message.Kind.GetLane()
	if peer == nil {
		return
	}
	limits := mesh.getFrameLimits(lane)
	if err := limits.check(len(message.Header), len(message.Body)); err != nil {
		mesh.config.Logger.Error("dropped an oversized outgoing message", "kind", message.Kind, "cause", err)
		return
	}
	answerKind := mesh.config.MessageTypes[message.Kind].AnswerKind
	peer.downlink.recordSent(message, answerKind, cmp.Or(message.GetMaxAnswerBytes(), int(mesh.maxShardBytes.Load())))
	if answerKind != 0 {
		peer.expected.addAnswer(answerKind, message.GetMaxAnswerBytes())
		peer.links[answerKind.GetLane()].answerExpected.notify()
	}
	cost := ratelimit.ComputeFrameCost(len(message.Header), len(message.Body)+message.GetScannedBytes())
	peer.links[lane].sendingWork.Charge(cost)
	if peer.links[lane].builds.dropAnswer(message.Kind) {
		return
	}
	peer.links[lane].queue.push(message, max(limitsByLane[lane].maxQueuedBytes, 2*limits.MaxBodyBytes))
	if _, isMember := peer.getMemberQuota(); isMember {
		mesh.memberQueues.addBytes(mesh.countUnsharedBytes(message, time.Now()))
		mesh.memberRecount.Do(mesh.memberQueues.evictHolders)
	}
}

func (mesh *Mesh) getPeer(key identity.PublicKey) *peer { return (*mesh.peers.Load())[key] }

func (mesh *Mesh) getFrameLimits(lane wire.Lane) FrameLimits {
	limits := FrameLimits{MaxHeaderBytes: limitsByLane[lane].maxHeaderBytes}
	if lane == wire.LaneBulk {
		limits.MaxBodyBytes = int(mesh.maxBodyBytes.Load())
	}
	return limits
}

// setPeers keeps the connections and queues of peers that stay. A new address applies from the next dial.
func (mesh *Mesh) setPeers(addresses map[identity.PublicKey]string, maxBodyBytes int) {
	mesh.maxBodyBytes.Store(int64(maxBodyBytes))
	previousPeers, peers := *mesh.peers.Load(), make(map[identity.PublicKey]*peer, len(addresses))
	hospitalCount := mesh.countHospitals(addresses)
	mesh.wideArea.SetValidatorCount(hospitalCount)
	mesh.wideArea.SetApprovedRate(host.Rate(mesh.limitPolicy.LinkBytesPerSecond))
	for key, address := range addresses {
		share := ratelimit.ComputeShare(hospitalCount, maxBodyBytes).WithMinRate(mesh.limitPolicy.PeerBytesPerSecond)
		quota, isMember := mesh.limitPolicy.MemberQuotas[mesh.limitPolicy.FindHospital(key)]
		if isMember {
			share = share.DivideAmongMembers(len(mesh.limitPolicy.MemberQuotas), mesh.memberPool)
		} else {
			quota = -1
		}
		if peers[key] = previousPeers[key]; peers[key] == nil {
			peers[key] = mesh.startPeer(key, address, share)
		} else {
			peers[key].address.Store(&address)
			peers[key].setShare(share)
		}
		peers[key].memberQuota.Store(int64(quota))
	}
	mesh.peers.Store(&peers)
	for key, previous := range previousPeers {
		if peers[key] == nil {
			previous.cancel()
		}
	}
}

// startRound gives each peer the price of an honest round, so that the rate limits do not slow the rounds.
func (mesh *Mesh) startRound(shardBytes int) {
	// A usual round sends a peer the shards of two batches, two shard sums and a stripe.
	const shardCount = 5
	mesh.wideArea.StartRound(shardBytes)
	mesh.roundStart.Store(new(time.Now()))
	mesh.memberQueues.evictHolders() // The last round's model now counts for each member that has not read it.
	for _, peer := range *mesh.peers.Load() {
		peer.downlink.startRound(mesh.limitPolicy.OwnQuota)
		for lane, link := range peer.links {
			amount := ratelimit.RoundCost
			if link.lane == wire.LaneBulk {
				amount += ratelimit.ComputeFrameCost(0, shardCount*shardBytes)
			}
			peer.limiters[lane].work.Refund(amount)
			link.sendingWork.Refund(amount)
		}
	}
}

func (peer *peer) setShare(share ratelimit.Share) {
	if peer.downlink != nil {
		peer.downlink.work.SetShare(share)
	}
	for lane := range wire.LaneCount {
		peer.limiters[lane].work.SetShare(share)
		peer.links[lane].sendingWork.SetShare(share)
	}
}

func (mesh *Mesh) startPeer(key identity.PublicKey, address string, share ratelimit.Share) *peer {
	ctx, cancel := context.WithCancel(mesh.ctx)
	started := &peer{key: key, ctx: ctx, cancel: cancel, warnings: rate.Sometimes{Interval: time.Minute}}
	started.address.Store(&address)
	mesh.startPacing(started)
	if mesh.config.IsDialOnly && !started.isLocal {
		started.downlink = &downlinkLimiter{work: ratelimit.NewWork(share), answers: map[wire.Kind]*answerAllowance{}}
		started.downlink.startRound(mesh.limitPolicy.OwnQuota)
	}
	for lane := range wire.LaneCount {
		started.links[lane] = &link{
			mesh: mesh, peer: started, lane: lane, queue: newSendQueue(limitsByLane[lane].maxQueuedCount),
			redial: newSignal(), sendingWork: ratelimit.NewWork(share),
			fetchRequests: make(chan fetchRequest, maxWaitingFetchCount),
			accepted:      make(chan *Connection), answerExpected: newSignal(),
		}
		started.limiters[lane] = newInboundLimiter(limitsByLane[lane], share)
	}
	// Any consensus message may be answered with a larger one, so that lane has one limit for both directions.
	started.links[wire.LaneConsensus].sendingWork = started.limiters[wire.LaneConsensus].work
	for _, link := range started.links[wire.LanePayload:] {
		mesh.goroutines.Go(func() { link.serveFetchRequests(ctx) })
	}
	for _, link := range started.links {
		mesh.goroutines.Go(func() { link.run(ctx) })
		if mesh.config.IsDialOnly && address != "" {
			mesh.goroutines.Go(func() { link.keepReverse(ctx) })
		}
	}
	return started
}

// signal wakes one waiter, now or later.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (signal signal) notify() {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (signal signal) wait(ctx context.Context) error {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err()
}

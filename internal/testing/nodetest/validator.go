package nodetest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// Validator is one hospital's machine.
type Validator struct {
	Index    int
	Key      *identity.PrivateKey
	ShareKey *escrow.PrivateShareKey
	Disk     *memorystore.Store
	// TrustStore survives the replacement of Disk.
	TrustStore MemoryTrustStore
	// Spool and WorkingSetBytes are those of core.Config from the next Start on.
	Spool           gateway.Spool
	WorkingSetBytes int64
	// BootstrapPeer is that of core.Config from the next Start on.
	BootstrapPeer *auditlog.EpochValidator
	// Access is the latest one that the process has set. Its addresses do not affect the delivery of messages.
	Access *core.Access
	// AdjustConfig, if not nil, may change the core.Config of each Start.
	AdjustConfig func(*core.Config)
	// ClockOffset is the error of the clock from the next Start on.
	ClockOffset time.Duration
	// LinkRates is what the node believes about its link. A rate of 0 is host.InitialRate.
	LinkRates host.LinkRates
	// Node is nil while the validator is stopped.
	Node *node.Node
	// Core is Node, or the light gateway of a member after its Start.
	Core node.Core
	// ExtraWorkTimes lengthens the jobs that the node starts while it handles a message of a kind.
	ExtraWorkTimes map[wire.Kind]time.Duration
	// ExtraTimerWorkTime lengthens the jobs that its timers start, as its periodic update does.
	ExtraTimerWorkTime time.Duration

	cluster   *Cluster
	isStandby bool
	runClock  host.RunClock
	// extraWorkTime is that of the message or timer being handled.
	extraWorkTime time.Duration
}

// Start runs a new node on Disk.
func (validator *Validator) Start() {
	cluster := validator.cluster
	started := &process{
		Validator: validator, random: rand.NewChaCha8(deriveSeed("process", validator.Index, cluster.GetTime())),
	}
	started.Host = virtualtime.Host{
		Clock:               &cluster.Clock,
		StartTime:           startTime.Add(validator.ClockOffset),
		RunEvent:            started.runEvent,
		DrawWorkDelay:       func() time.Duration { return jobDuration + validator.extraWorkTime },
		DrawCompletionDelay: func() time.Duration { return 0 },
	}
	config := core.Config{
		Host:         started,
		Store:        validator.Disk,
		Key:          validator.Key,
		Genesis:      cluster.Genesis,
		InitialModel: cluster.initialModel,
		ShareKeys:    []*escrow.PrivateShareKey{validator.ShareKey},
		SetAccess:    func(access *core.Access) { validator.Access = access },
		TrustStore:   &validator.TrustStore,

		RunClock:        &validator.runClock,
		BootstrapPeer:   validator.BootstrapPeer,
		Spool:           validator.Spool,
		WorkingSetBytes: validator.WorkingSetBytes,
	}
	if validator.AdjustConfig != nil {
		validator.AdjustConfig(&config)
	}
	isMember := membership.FindLightGateway(cluster.Genesis.Membership.Hospitals, validator.Key.GetPublicKey()) >= 0
	if isMember || validator.isStandby {
		config.InitialModel = nil
		started.node = light.New(config, node.MessageTypes)
	} else {
		validator.Node = node.New(config)
		started.node = validator.Node
	}
	validator.Core = started.node
	cluster.RequireNoError(started.node.Start())
}

// Stop ends the node. Disk keeps all its writes.
func (validator *Validator) Stop() {
	validator.Node = nil
	validator.Core = nil
}

// BroadcastPayload signs a payload with the validator's key and sends it to all others, without involving its node.
func (validator *Validator) BroadcastPayload(round uint64, kind protocol.PayloadKind, body any) {
	committee := validator.cluster.Committee
	payload := protocol.Payload{
		Epoch:  committee.Epoch,
		Round:  round,
		Author: identity.ValidatorIndex(validator.Index),
		Kind:   kind,
		Body:   wire.Encode(body),
	}
	payload.Signature = validator.Key.Sign(payload.ComputeDigest(committee.Ledger))
	for to := range committee.Keys {
		if to != validator.Index {
			validator.send(to, consensus.NewMessage(ledger.KindPayloads, committee.Epoch, []protocol.Payload{payload}))
		}
	}
}

// ListPayloads returns the payloads of kind in envelope.
func (envelope *Envelope) ListPayloads(kind protocol.PayloadKind) (payloads []protocol.Payload) {
	if envelope.Message.Kind == ledger.KindPayloads {
		for _, payload := range Decode[consensus.Envelope[[]protocol.Payload]](envelope.Message.Header).Value {
			if payload.Kind == kind {
				payloads = append(payloads, payload)
			}
		}
	}
	return payloads
}

// Acknowledge returns the validator's acknowledgement of subject, whatever it holds.
func (validator *Validator) Acknowledge(
	round uint64, subject wire.Digest, accepted protocol.Bitmap,
) protocol.Acknowledgement {
	signature := validator.Key.Sign(protocol.ComputeAcknowledgementDigest(validator.cluster.Committee.GetDomain(round),
		subject, accepted))
	return protocol.Acknowledgement{
		Attestation: identity.Attestation{Signer: identity.ValidatorIndex(validator.Index), Signature: signature},
		Accepted:    accepted,
	}
}

// Call sends request with key on a new session, and waits for the response.
func (validator *Validator) Call(key *identity.PrivateKey, request protocol.Request) (response *protocol.Response) {
	validator.cluster.test.Helper()
	session := OpenSession(validator.Core, key.GetPublicKey())
	defer session.Close()
	session.HandleRequest(&request, func(received *protocol.Response) { response = received })
	validator.cluster.WaitUntil("a response", func() bool { return response != nil })
	return response
}

// process implements host.Host for one run of a node.
type process struct {
	virtualtime.Host
	*Validator
	node   node.Core
	random *rand.ChaCha8
}

// runEvent drops the events of a node that has stopped.
func (process *process) runEvent(handle func()) {
	if process.Core == process.node {
		handle()
	}
}

func (process *process) After(delay time.Duration, callback func()) (cancel func()) {
	return process.Host.After(delay, func() {
		process.extraWorkTime = process.ExtraTimerWorkTime
		callback()
		process.extraWorkTime = 0
	})
}

func (process *process) Send(to identity.PublicKey, message wire.Message) {
	isRecipient := func(validator *Validator) bool { return validator.Key.GetPublicKey() == to }
	// A scripted standby gateway has no node.
	if index := slices.IndexFunc(process.cluster.Validators, isRecipient); index >= 0 {
		process.send(index, message)
	}
}

func (validator *Validator) send(to int, message wire.Message) {
	cluster, envelope := validator.cluster, Envelope{From: validator.Index, To: to, Message: message, Delay: Latency}
	if cluster.Intercept != nil {
		cluster.Intercept(&envelope)
	}
	cluster.transmit(envelope)
}

func (process *process) ReadRandom(buffer []byte) { _, _ = process.random.Read(buffer) } // It never fails.

func (process *process) GetLinkRates() host.LinkRates {
	rates := process.LinkRates
	return host.LinkRates{
		Send: cmp.Or(rates.Send, host.InitialRate), Receive: cmp.Or(rates.Receive, host.InitialRate),
		ProvenSend: rates.ProvenSend,
	}
}

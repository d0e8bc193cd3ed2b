package finality

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator"
	"tavora.example/fedledger/internal/validator/heap"
	"tavora.example/fedledger/internal/wire"
)

// reserveBytes is faulted in at the start, as a validator does with its working set.
const reserveBytes = 128 << 20

// replicaConfig is the first line of a replica's input.
type replicaConfig struct {
	Seed          [32]byte
	Keys          []identity.PublicKey
	Addresses     []string
	DataDirectory string
	PayloadBytes  int
	LeaderPolicy  consensus.LeaderPolicy
}

// submitCommand is each later line. The replica submits OwnCount of a sample's TotalCount payloads.
type submitCommand struct{ OwnCount, TotalCount int }

// sampleReport is a line of a replica's output. Round 0 reports readiness, and each later round one sample.
type sampleReport struct {
	Round      uint64
	ExecutedAt time.Time
	// Anchor identifies the block that completed the sample, and so all blocks before it.
	Anchor          []byte
	ViewChangeCount uint64
}

// replica is an application that counts payloads. A round ends when all payloads of its sample are executed.
type replica struct {
	config        replicaConfig
	host          host.Host
	ledger        *ledger.Ledger
	self          identity.PublicKey
	commands      *json.Decoder
	reports       *json.Encoder
	stop          context.CancelFunc
	round         uint64
	executedCount uint32
	isReported    bool
}

// RunReplica runs one process of the benchmark until input ends.
func RunReplica(input io.Reader, output io.Writer, logger *slog.Logger) (err error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	replica := &replica{commands: json.NewDecoder(input), reports: json.NewEncoder(output), stop: stop, round: 1}
	if err := replica.commands.Decode(&replica.config); err != nil {
		return err
	}
	config := &replica.config
	options := validator.PeerOptions{
		Key: identity.NewKeyFromSeed(config.Seed), Peers: map[identity.PublicKey]string{}, Logger: logger,
	}
	replica.self = options.Key.GetPublicKey()
	for index, key := range config.Keys {
		options.Peers[key] = config.Addresses[index]
	}
	if options.Listener, err = net.Listen("tcp", options.Peers[replica.self]); err != nil {
		return err
	}
	delete(options.Peers, replica.self)
	heap.Reserve(reserveBytes)
	disk, err := store.Open(config.DataDirectory)
	if err != nil {
		return err
	}
	options.Start = func(loop host.Host) validator.MessageHandler {
		replica.host, replica.ledger = loop, ledger.New(ledger.Config{
			Host:        loop,
			Store:       disk,
			Key:         options.Key,
			Application: replica,
			Logger:      logger,
			Options:     ledger.Options{LeaderPolicy: config.LeaderPolicy},
		})
		replica.ledger.Start(&identity.Committee{Keys: config.Keys}, 0, nil)
		replica.sendHeartbeats()
		replica.readCommand()
		return func(from identity.PublicKey, message wire.Message) {
			if err := replica.handleMessage(from, message); err != nil {
				logger.Error("message rejected", "error", err)
			}
		}
	}
	return errors.Join(validator.RunPeer(ctx, options), disk.Close())
}

func (replica *replica) handleMessage(from identity.PublicKey, message wire.Message) error {
	if message.Kind.IsLedger() {
		return replica.ledger.HandleMessage(from, message)
	}
	status, err := wire.Decode[peers.Status](message.Header)
	if err == nil {
		replica.ledger.NotePeer(from, status.Epoch, status.Height)
	}
	return err
}

func (replica *replica) sendHeartbeats() {
	if replica.ledger.IsReady() && !replica.isReported {
		replica.isReported = true
		replica.writeReport(sampleReport{})
	}
	host.Broadcast(replica.host, replica.config.Keys, replica.self,
		wire.NewMessage(wire.KindPeerStatus, peers.Status{Height: replica.ledger.GetStatus().Height}))
	replica.host.After(peers.IdleInterval, replica.sendHeartbeats)
}

func (replica *replica) readCommand() {
	replica.host.Go(func() func() {
		var command submitCommand
		if replica.commands.Decode(&command) != nil {
			replica.stop()
			return nil
		}
		return func() {
			replica.submitPayloads(command)
			replica.readCommand()
		}
	})
}

// submitPayloads submits each payload in its own event, so the payloads of a burst need not share a message.
func (replica *replica) submitPayloads(command submitCommand) {
	body := make([]byte, replica.config.PayloadBytes)
	replica.host.ReadRandom(body)
	binary.BigEndian.PutUint32(body, uint32(command.TotalCount))
	replica.ledger.Submit(protocol.PayloadBatch, body)
	if command.OwnCount--; command.OwnCount > 0 {
		replica.host.After(0, func() { replica.submitPayloads(command) })
	}
}

func (replica *replica) writeReport(report sampleReport) {
	if replica.reports.Encode(report) != nil {
		replica.stop()
	}
}

// GetRound implements ledger.Application.
func (replica *replica) GetRound() uint64 { return replica.round }

// ValidatePayload implements ledger.Application.
func (*replica) ValidatePayload(*identity.Committee, *protocol.Payload) error { return nil }

// ExecuteBlock implements ledger.Application.
func (replica *replica) ExecuteBlock(block *protocol.FinalizedBlock) *identity.Committee {
	for _, payload := range block.Payloads {
		if payload.Round != replica.round {
			continue
		}
		if replica.executedCount++; replica.executedCount == binary.BigEndian.Uint32(payload.Body) {
			replica.writeReport(sampleReport{
				replica.round, time.Now(), block.Anchor, replica.ledger.GetStatus().ViewChangeCount,
			})
			replica.round, replica.executedCount = replica.round+1, 0
		}
	}
	return nil
}

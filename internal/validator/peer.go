package validator

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// MessageHandler applies a peer's message on the event loop.
type MessageHandler func(from identity.PublicKey, message wire.Message)

// connectMesh returns the mesh through which loop sends. It completes config with handlers that run on loop.
func (loop *eventLoop) connectMesh(
	config transport.MeshConfig,
	handleMessage MessageHandler, handleConnected func(identity.PublicKey), handleVersion func(identity.PublicKey, int),
) (*transport.Mesh, error) {
	config.MessageTypes = node.MessageTypes
	config.HandleMessage = func(from identity.PublicKey, message wire.Message, release func()) {
		loop.postFrom(from, eventClass(message.Kind.GetLane()), func() {
			handleMessage(from, message)
			release()
		})
	}
	config.HandleConnected = func(key identity.PublicKey) { loop.post(classUrgent, func() { handleConnected(key) }) }
	config.HandleVersion = func(key identity.PublicKey, version int) {
		loop.post(classUrgent, func() { handleVersion(key, version) })
	}
	mesh, err := transport.NewMesh(config)
	if err == nil {
		loop.send = mesh.Send
		loop.mesh = mesh
		// A connection may wait for the loop to handle its message, which a stopped loop never does.
		context.AfterFunc(loop.ctx, mesh.Cancel)
	}
	return mesh, err
}

// PeerOptions describes a process that has a validator's event loop and mesh, other logic and no clients.
type PeerOptions struct {
	Key      *identity.PrivateKey
	Listener net.Listener
	// Peers holds the address of each other process.
	Peers  map[identity.PublicKey]string
	Logger *slog.Logger
	// Start is the first event.
	Start func(host.Host) MessageHandler
}

// RunPeer runs such a process, as the consensus benchmark does. It returns nil once ctx has ended and all work is done.
func RunPeer(ctx context.Context, options PeerOptions) error {
	loop := newEventLoop(ctx)
	defer loop.stop(nil)
	var handleMessage MessageHandler // Only the loop uses it.
	mesh, err := loop.connectMesh(transport.MeshConfig{Key: options.Key, Logger: options.Logger, TimeoutFactor: 1},
		func(from identity.PublicKey, message wire.Message) { handleMessage(from, message) },
		func(identity.PublicKey) {}, func(identity.PublicKey, int) {})
	if err != nil {
		return err
	}
	defer mesh.Close()
	acceptor := transport.NewAcceptor(transport.AcceptorConfig{Mesh: mesh, Logger: options.Logger})
	acceptor.SetAccess(options.Peers, 0, func(identity.PublicKey) bool { return false })
	loop.post(classUrgent, func() {
		handleMessage = options.Start(loop)
		loop.runGuarded(func() { loop.stop(acceptor.Serve(loop.ctx, options.Listener)) })
	})
	loop.start()
	loop.goroutines.Wait()
	if cause := context.Cause(loop.ctx); !errors.Is(cause, context.Cause(ctx)) {
		return cause
	}
	return nil
}

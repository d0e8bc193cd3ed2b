package ledgertest

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// StartServer serves ledger as its first validator on a loopback port until the test ends, and returns the address.
// edit may change each response. The server sends no heartbeats.
func (ledger *Ledger) StartServer(t testing.TB, edit func(*protocol.Response)) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.DiscardHandler)
	mesh, err := transport.NewMesh(transport.MeshConfig{Key: DeriveKey(FormatHospital(0)), Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	acceptor := transport.NewAcceptor(transport.AcceptorConfig{Mesh: mesh, Logger: logger, ServeClient: func(
		ctx context.Context, connection *transport.Connection,
	) error {
		return ledger.serveConnection(ctx, connection, edit)
	}})
	acceptor.SetAccess(nil, 0, func(key identity.PublicKey) bool { return ledger.OpenSession(key).enrollment != nil })
	var serving sync.WaitGroup
	serving.Go(func() { _ = acceptor.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		serving.Wait()
		mesh.Close()
	})
	return listener.Addr().String()
}

func (ledger *Ledger) serveConnection(
	ctx context.Context, connection *transport.Connection, edit func(*protocol.Response),
) error {
	for session := ledger.OpenSession(connection.Key); ; {
		frame, err := connection.Reader.ReadFrame(transport.FrameLimits{
			MaxHeaderBytes: transport.MaxRequestHeaderBytes, MaxBodyBytes: math.MaxInt32,
		})
		if err != nil {
			return err
		}
		request, decodeErr := wire.Decode[protocol.Request](frame.Header)
		body, err := connection.Reader.ReadBody()
		if err := errors.Join(decodeErr, err); err != nil {
			return err
		}
		response := session.HandleRequest(ctx, request, body)
		if response == nil {
			return ctx.Err()
		}
		edit(response)
		if err := errors.Join(connection.Writer.WriteMessage(wire.Message{
			Header: wire.Encode(response), Body: response.Body,
		}), connection.Writer.Flush()); err != nil {
			return err
		}
	}
}

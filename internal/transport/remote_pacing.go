package transport

import (
	"context"
	"io"
	"math"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// GetBulkWriter returns the writer for a model, an aggregate or log entries. Writer must be flushed.
//
// Downloads by other hospitals use the uplink, where all of them together count as one peer. ctx ends a wait for it.
func (connection *Connection) GetBulkWriter(ctx context.Context) *FrameWriter {
	if !connection.Limiter.Account.IsRemote() {
		return connection.Writer
	}
	return NewFrameWriter(remoteWriter{
		ctx: ctx, remoteClients: connection.remoteClients, destination: connection.Writer.destination,
	})
}

type remoteWriter struct {
	ctx           context.Context
	remoteClients *pacing.Peer
	destination   io.Writer
}

// Write implements io.Writer.
func (writer remoteWriter) Write(data []byte) (totalCount int, err error) {
	chunks := make(chan pacing.Chunk, 1)
	outflow := writer.remoteClients.NewOutflow(func(chunk pacing.Chunk) { chunks <- chunk })
	outflow.HandleGrant(pacing.Grant{PrefixBytes: math.MaxInt}) // A client sends no grants.
	outflow.Begin(wire.PriorityDefault, len(data))
	defer outflow.End()
	for totalCount < len(data) && err == nil {
		outflow.RequestChunk()
		select {
		case chunk := <-chunks:
			var count int
			count, err = writer.destination.Write(data[totalCount : totalCount+chunk.SizeBytes])
			totalCount += count
		case <-writer.ctx.Done():
			err = writer.ctx.Err()
		}
	}
	return totalCount, err
}

package transport

import (
	"context"

	"tavora.example/fedledger/internal/transport/pacing"
	"tavora.example/fedledger/internal/wire"
)

// GetBulkWriter returns the writer for a model, an aggregate or log entries. Writer must be flushed.
//
// Downloads by other hospitals use the uplink. Without pacing they would fill its queue, and the scheduler would leave
// them the whole link. ctx ends a wait for the scheduler.
func (connection *Connection) GetBulkWriter(ctx context.Context) *FrameWriter {
	if !connection.Budget.Account.IsGuest() || !connection.scheduler.IsMeasuring() {
		return connection.Writer
	}
	limitUnsentBytes(connection.socket.Conn)
	return NewFrameWriter(&pacing.Writer{
		Path:       connection.scheduler.AddPath(false),
		Context:    ctx,
		WriteChunk: connection.Writer.destination.Write,
		SetWaiting: func(bool) {},
		Priority:   wire.PriorityGuest,
	})
}

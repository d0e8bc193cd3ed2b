package transport

import "context"

// Progress is a sign that a response is on its way.
type Progress uint8

const (
	// ProgressFetching is a heartbeat of a gateway that has received data for which the request waits.
	ProgressFetching Progress = iota
	// ProgressBody is the start of the response's body. The silence timeout covers the rest of it.
	ProgressBody
)

type progressKey struct{}

// WithProgressHandler returns a context with which the calls of a Client run handle for each Progress.
func WithProgressHandler(ctx context.Context, handle func(Progress)) context.Context {
	return context.WithValue(ctx, progressKey{}, handle)
}

// ReportProgress runs the handler of ctx, if there is one.
func ReportProgress(ctx context.Context, progress Progress) {
	if handle, isSet := ctx.Value(progressKey{}).(func(Progress)); isSet {
		handle(progress)
	}
}

// GetChunkCount returns how many chunks of large messages have arrived from all peers.
func (mesh *Mesh) GetChunkCount() uint64 { return mesh.chunkCount.Load() }

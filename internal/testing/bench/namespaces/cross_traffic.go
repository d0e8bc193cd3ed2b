package namespaces

import (
	"context"
	"io"
	"net"
	"time"

	"tavora.example/fedledger/internal/testing/bench/monitor"
)

// The commands of fedledger-bench that call RunSink and RunUpload with their one argument.
const (
	SinkCommand   = "sink"
	UploadCommand = "upload"
)

// RunSink discards what its clients send to address, until ctx ends.
func RunSink(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}()
	}
}

// RunUpload sends zeros to address on one connection until ctx ends. It waits for the sink to start.
func RunUpload(ctx context.Context, address string) error {
	connection, err := net.Dial("tcp", address)
	for err != nil && monitor.Sleep(ctx, 100*time.Millisecond) == nil {
		connection, err = net.Dial("tcp", address)
	}
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
	}
	for buffer := make([]byte, 1<<16); err == nil; {
		_, err = connection.Write(buffer)
	}
	return err
}

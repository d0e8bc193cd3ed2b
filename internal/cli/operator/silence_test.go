package operator

import (
	"errors"
	"net"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/transport"
)

func TestOperatorWaitsLongerThanAWorkstation(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			time.Sleep(transport.DefaultSilenceTimeout + time.Second)
			_ = connection.Close()
		}
	}()
	directory := t.TempDir()
	address := listener.Addr().String()
	_, _, err = founding.InitializeHospital(directory, founding.Application{Name: "north", Address: address}, address)
	requireNoError(t, err)
	client, err := NewClient(directory, "")
	requireNoError(t, err)
	defer client.Close()
	_, err = client.GetStatus(t.Context())
	if err == nil || errors.Is(err, transport.ErrSilent) {
		t.Errorf("GetStatus returns %v, expected the closed connection", err)
	}
}

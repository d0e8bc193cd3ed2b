package apiclient

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// Endpoint calls one validator, verifies nothing but its key, and keeps one idle connection. It is safe for concurrent
// use. Concurrent calls use separate connections.
type Endpoint struct {
	dialer    transport.Dialer
	address   string
	serverKey identity.PublicKey

	mutex    sync.Mutex
	idle     *transport.Client
	isClosed bool
}

// NewEndpoint returns the endpoint of the validator with serverKey at address. It connects on first use.
func NewEndpoint(dialer transport.Dialer, address string, serverKey identity.PublicKey) *Endpoint {
	return &Endpoint{dialer: dialer, address: address, serverKey: serverKey}
}

// Connect opens the connection for the next call, unless one is idle. It serves callers that must tell a request that
// was never sent from one without a response.
func (endpoint *Endpoint) Connect(ctx context.Context) error {
	connection := endpoint.takeIdleConnection()
	if connection == nil {
		var err error
		connection, err = endpoint.dialer.Dial(ctx, endpoint.address, endpoint.serverKey)
		if err != nil {
			return err
		}
	}
	endpoint.releaseConnection(connection)
	return nil
}

// Close closes the idle connection now, and that of each call when the call ends.
func (endpoint *Endpoint) Close() {
	endpoint.mutex.Lock()
	endpoint.isClosed = true
	endpoint.mutex.Unlock()
	endpoint.releaseConnection(nil)
}

// Call sends request once, with body unless that is nil. A refusal is returned as a *protocol.Refusal.
func (endpoint *Endpoint) Call(ctx context.Context, request protocol.Request, body []byte) (*protocol.Response, error) {
	response, err := endpoint.sendRequest(ctx, endpoint.takeIdleConnection(), &request, body)
	if err != nil {
		return nil, err
	}
	if response.Refusal != nil {
		return nil, response.Refusal
	}
	return response, nil
}

// GetStatus waits until the validator has reached phase of round, and returns its own, unverified view.
// Round 0 does not wait.
func (endpoint *Endpoint) GetStatus(ctx context.Context, round uint64, phase protocol.Phase) (*protocol.Status, error) {
	request := protocol.Request{Operation: protocol.GetStatus, Round: round, Phase: phase}
	return endpoint.extractStatus(endpoint.Call(ctx, request, nil))
}

func (endpoint *Endpoint) extractStatus(response *protocol.Response, err error) (*protocol.Status, error) {
	if err != nil {
		return nil, err
	}
	if response.Status == nil {
		return nil, fmt.Errorf("the response of validator %s has no status", endpoint.address)
	}
	return response.Status, nil
}

// sendRequest uses connection, or a new one if that is nil. A connection closes itself when its call fails.
func (endpoint *Endpoint) sendRequest(
	ctx context.Context, connection *transport.Client, request *protocol.Request, body []byte,
) (response *protocol.Response, err error) {
	if connection == nil {
		connection, err = endpoint.dialer.Dial(ctx, endpoint.address, endpoint.serverKey)
		if err != nil {
			return nil, err
		}
	}
	maxBodyBytes := 0
	if request.Operation.HasResponseBody() {
		maxBodyBytes = transport.DefaultMaxResponseBodyBytes
	}
	connection.SetMaxResponseBodyBytes(maxBodyBytes)
	if body == nil {
		response, err = connection.Call(ctx, request)
	} else {
		response, err = connection.CallWithBody(ctx, request, len(body), bytes.NewReader(body))
	}
	if err != nil {
		return nil, err
	}
	endpoint.releaseConnection(connection)
	return response, nil
}

func (endpoint *Endpoint) takeIdleConnection() *transport.Client {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	idle := endpoint.idle
	endpoint.idle = nil
	return idle
}

// releaseConnection makes connection, which may be nil, the idle one.
func (endpoint *Endpoint) releaseConnection(connection *transport.Client) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if endpoint.idle != nil {
		endpoint.idle.Close()
	}
	endpoint.idle = connection
	if endpoint.isClosed && connection != nil {
		connection.Close()
		endpoint.idle = nil
	}
}

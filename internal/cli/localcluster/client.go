package localcluster

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

const readyPollInterval = 50 * time.Millisecond

// Client calls one particular validator and verifies nothing but its key. It is safe for concurrent use, and keeps one
// idle connection.
type Client struct {
	dialer   transport.Dialer
	hospital membership.Hospital
	idle     chan *transport.Client
}

// NewClient returns a client that connects to the validator of hospital with key, on first use.
func NewClient(key *identity.PrivateKey, hospital membership.Hospital) *Client {
	return &Client{dialer: transport.Dialer{Key: key}, hospital: hospital, idle: make(chan *transport.Client, 1)}
}

// Call sends request. A refusal is returned as an error that wraps *protocol.Refusal.
func (client *Client) Call(ctx context.Context, request protocol.Request) (response *protocol.Response, err error) {
	var connection *transport.Client
	select {
	case connection = <-client.idle:
	default:
		if connection, err = client.dialer.Dial(ctx, client.hospital.Address, client.hospital.Key); err != nil {
			return nil, err
		}
	}
	request.KnownEpoch = membership.FirstEpoch
	if response, err = connection.Call(ctx, &request); err != nil {
		return nil, err
	}
	select {
	case client.idle <- connection:
	default:
		connection.Close()
	}
	if response.Refusal != nil {
		return nil, fmt.Errorf("%s: %w", client.hospital.Name, response.Refusal)
	}
	return response, nil
}

// FetchStatus waits until the validator has reached phase of round. With round 0 it does not wait.
func (client *Client) FetchStatus(ctx context.Context, round uint64, phase protocol.Phase) (*protocol.Status, error) {
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.GetStatus, Round: round, Phase: phase})
	if err != nil {
		return nil, err
	}
	if response.Status == nil {
		return nil, fmt.Errorf("%s sent a response without a status", client.hospital.Name)
	}
	return response.Status, nil
}

// Close ends the idle connection.
func (client *Client) Close() {
	select {
	case connection := <-client.idle:
		connection.Close()
	default:
	}
}

// WaitUntilReady waits until the validator of each of hospitals serves clients. key must be known to the ledger.
func WaitUntilReady(ctx context.Context, key *identity.PrivateKey, hospitals []membership.Hospital) error {
	var group errgroup.Group
	for _, hospital := range hospitals {
		group.Go(func() error {
			client := NewClient(key, hospital)
			defer client.Close()
			for lastAnswer := "none"; ; {
				status, err := client.FetchStatus(ctx, 0, 0)
				if err == nil && status.IsReady {
					return nil
				} else if err == nil {
					lastAnswer = fmt.Sprintf("catching up at height %d, view %d", status.Height, status.View)
				} else if ctx.Err() == nil {
					lastAnswer = err.Error()
				}
				select {
				case <-ctx.Done():
					return fmt.Errorf("%s is not ready (last answer: %s): %w",
						hospital.Name, lastAnswer, context.Cause(ctx))
				case <-time.After(readyPollInterval):
				}
			}
		})
	}
	return group.Wait()
}

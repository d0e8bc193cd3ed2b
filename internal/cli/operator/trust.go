package operator

import (
	"context"
	"fmt"
)

// FetchTrust returns the state of a workstation's client that has verified the latest opening and nothing else.
func (client *Client) FetchTrust(ctx context.Context) ([]byte, error) {
	reader, err := client.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if _, err := reader.GetOpening(ctx, 0); err != nil {
		return nil, fmt.Errorf("get the opening, which names the gateways: %w", err)
	}
	state, _ := reader.GetTrust().MarshalState(0)
	return state, nil
}

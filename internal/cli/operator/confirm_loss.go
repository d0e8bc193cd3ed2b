package operator

import (
	"context"

	"tavora.example/fedledger/internal/protocol"
)

// ConfirmLoss lets the validator go on without the data of hospitals, and returns its status after that.
func (client *Client) ConfirmLoss(ctx context.Context, hospitals []string) (*protocol.Status, error) {
	request := protocol.Request{Operation: protocol.ConfirmLoss, Hospitals: hospitals}
	response, err := client.sendRequest(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	return response.Status, nil
}

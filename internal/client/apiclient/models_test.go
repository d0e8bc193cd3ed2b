package apiclient

import (
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/protocol"
)

func TestModelListJoinsAllPages(t *testing.T) {
	var pageCount atomic.Int32
	_, client := startClient(t, func(response *protocol.Response) {
		response.Models = make([]protocol.ListedModel, protocol.ModelsPerResponse)
		pageNumber := pageCount.Add(1)
		if pageNumber == 3 {
			response.Models = response.Models[:1]
		}
	})
	models, err := client.ListModels(t.Context())
	if expected := 2*protocol.ModelsPerResponse + 1; err != nil || len(models) != expected {
		t.Errorf("the list has %d models and error %v, expected %d", len(models), err, expected)
	}
}

package node

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

func TestEarlyShardsOfLightGatewaysShareOneLimit(t *testing.T) {
	const shardBytes = 1 << 20
	message := wire.Message{Body: make([]byte, shardBytes)}
	var queue deferredQueue
	for index := range 200 {
		queue.deferMessage(deferredMessage{true, identity.PublicKey{byte(index)}, message}, shardBytes/4)
	}
	queue.deferMessage(deferredMessage{false, identity.PublicKey{200}, message}, shardBytes/4)
	if len(queue) != 129 || queue[128].isLight {
		t.Errorf("%d messages wait, expected 128 of light gateways and that of the validator", len(queue))
	}
}

package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The trailing byte leaves the signature valid, but the ledger would refuse a certificate that holds it.
func TestMalformedAcknowledgementPathInvalidatesNoCertificate(t *testing.T) {
	const faultySender = 3
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindAcknowledgement {
			return
		}
		reply := nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header)
		if envelope.From != faultySender || reply.Acknowledgement == nil {
			envelope.Delay = 50 * time.Millisecond
			return
		}
		reply.Acknowledgement.Path = append(reply.Acknowledgement.Path, 0)
		envelope.Message = wire.NewMessage(wire.KindAcknowledgement, reply)
	}
	cluster.RunRound(cluster.Workstations...)
}

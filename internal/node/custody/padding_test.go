package custody_test

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The parent is unknown, so a delivery that validator 0 keeps stays unverified until the round ends.
func TestPaddedDeliveryIsNotHeld(t *testing.T) {
	padding := make([]byte, 1<<20)
	for name, alter := range map[string]func(*protocol.ShardDelivery){
		"unaltered": func(*protocol.ShardDelivery) {},
		"proof":     func(header *protocol.ShardDelivery) { header.Proof = padding },
		"fingerprint": func(header *protocol.ShardDelivery) {
			header.Manifest.Countersignatures[0].Fingerprint = padding
		},
		"row sketches": func(header *protocol.ShardDelivery) {
			header.Evidence = &layerproof.BatchEvidence{RowSketches: padding}
		},
		"norm proof": func(header *protocol.ShardDelivery) {
			header.Evidence = &layerproof.BatchEvidence{Members: []layerproof.Evidence{{Proof: padding}}}
		},
		"evidence count": func(header *protocol.ShardDelivery) {
			header.Evidence = &layerproof.BatchEvidence{Members: make([]layerproof.Evidence, 2)}
		},
	} {
		cluster, own := startSubmitPhase(t, 2)
		child := cluster.MakeChildBatch(faultyIndex, cluster.MakeBatch(faultyIndex, nil, own[0]), nil, own[1])
		header := nodetest.Decode[protocol.ShardDelivery](child.Deliveries[0].Header)
		alter(header)
		delivery := wire.NewMessage(wire.KindShardDelivery, header).WithBody(child.Deliveries[0].Body)
		cluster.Inject(faultyIndex, 0, delivery)
		isMissing := isReportedMissing(cluster, faultyIndex, header.Manifest.ComputeDigest(own[0].Opening.Domain))
		if expected := name != "unaltered"; isMissing != expected {
			t.Errorf("%s: isMissing=%t, expected %t", name, isMissing, expected)
		}
	}
}

func TestCertificateWithAPaddedAcknowledgementIsInvalid(t *testing.T) {
	cluster, own := startSubmitPhase(t, 1)
	batch := cluster.MakeBatch(faultyIndex, nil, own[0])
	for _, bitmapBytes := range []int{0, protocol.MaxGroupSize/8 + 1} {
		certificate := protocol.BatchCertificate{Manifest: batch.Manifest}
		for _, signer := range cluster.Validators[:3] {
			certificate.Acknowledgements = append(certificate.Acknowledgements,
				signer.Acknowledge(1, batch.Subject, make([]byte, bitmapBytes)))
		}
		payload := cluster.Validators[faultyIndex].SignPayload(1, protocol.PayloadBatch, wire.Encode(certificate))
		if err := round.ValidatePayload(cluster.Committee, &payload); (err == nil) != (bitmapBytes == 0) {
			t.Errorf("bitmaps of %d bytes give error %v", bitmapBytes, err)
		}
	}
}

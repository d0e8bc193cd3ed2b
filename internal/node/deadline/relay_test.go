package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// f validators withhold their notices, and give their whole quotas to validator 1 alone just before its deadline.
func TestQuotasGivenToOneValidatorDelayItsNoticeByOneTimeoutEach(t *testing.T) {
	const hospitalCount = 10
	const faultyCount = 3
	const maxDelay = (faultyCount + 1) * ledger.DefaultViewTimeout
	for name, certificateCount := range map[string]int{
		"certificates": mempool.QuotaPayloadCount, "one certificate behind other payloads": 1,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, hospitalCount, 1)
			var certificate *protocol.CheckInCertificate
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
					certificate = nodetest.Decode[protocol.CheckInCertificate](payload.Body)
				}
			}
			cluster.CheckIn(cluster.Workstations[1:]...)
			cluster.Intercept = nil
			cluster.RunFor(nodetest.PhaseTimeout - 200*time.Millisecond)
			for _, faulty := range cluster.Validators[hospitalCount-faultyCount:] {
				faulty.StopAsDrained(1, protocol.PhaseCheckIn)
				var payloads []protocol.Payload
				for index := range mempool.QuotaPayloadCount - certificateCount {
					body := wire.Encode(protocol.Notice{UnixMillis: int64(index)})
					payloads = append(payloads, faulty.SignPayload(1, protocol.PayloadDropoutNotice, body))
				}
				for index := range certificateCount {
					body := encodeVariant(cluster, certificate, index)
					payloads = append(payloads, faulty.SignPayload(1, protocol.PayloadCheckIns, body))
				}
				faulty.InjectPayloads(cluster.Validators[1:2], payloads...)
			}
			start := cluster.GetTime()
			waitForPhase(cluster, protocol.PhaseSubmit)
			if delay := cluster.GetTime().Sub(start); delay > maxDelay {
				t.Errorf("the roster follows after %v, expected at most %v", delay, maxDelay)
			}
		})
	}
}

// encodeVariant returns a valid certificate whose digest depends on index. It uses the signers' keys for brevity;
// in a larger committee, the subsets of the acknowledgements give a faulty validator as many variants.
func encodeVariant(cluster *nodetest.Cluster, certificate *protocol.CheckInCertificate, index int) []byte {
	certificate.Group.CheckIns[0].CiphertextRoot = wire.HashBytes(wire.Encode(index))
	subject := certificate.Group.ComputeDigest(cluster.Committee.GetDomain(1))
	for position, original := range certificate.Acknowledgements {
		signer := cluster.Validators[original.Attestation.Signer]
		certificate.Acknowledgements[position] = signer.Acknowledge(1, subject, original.Accepted)
	}
	return wire.Encode(certificate)
}

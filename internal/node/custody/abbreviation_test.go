package custody_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// largeGroupSize gives a certificate of 10 kB among four validators.
const largeGroupSize = 44

// listCertificateRecipients returns the validators that have received a whole check-in certificate.
func listCertificateRecipients(cluster *nodetest.Cluster) (recipients []int) {
	for _, envelope := range cluster.Delivered {
		if len(envelope.ListPayloads(protocol.PayloadCheckIns)) > 0 && !slices.Contains(recipients, envelope.To) {
			recipients = append(recipients, envelope.To)
		}
	}
	return recipients
}

// Validator 0 leads.
func TestOnlyAValidatorWithoutTheGroupGetsTheWholeCertificate(t *testing.T) {
	for _, expected := range [][]int{nil, {0}, {2}} {
		cluster := nodetest.NewCluster(t, 4, largeGroupSize)
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			isDelivery := envelope.Message.Kind == wire.KindCheckInDelivery
			envelope.IsDropped = isDelivery && envelope.From == 1 && slices.Contains(expected, envelope.To)
		}
		cluster.CheckIn(cluster.Workstations...)
		cluster.WaitForAll("the roster", func(validator *nodetest.Validator) bool {
			return validator.Node.GetStatus().Phase == protocol.PhaseSubmit
		})
		if actual := listCertificateRecipients(cluster); !slices.Equal(actual, expected) {
			t.Errorf("validators %v have received whole certificates, expected %v", actual, expected)
		}
	}
}

// Validator 3 sends the reference of validator 1 first, under both names.
func TestFaultyValidatorCannotUseUpTheGroupOfAnother(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, largeGroupSize)
	faulty := cluster.Validators[3]
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, payload := range envelope.ListPayloads(protocol.PayloadCheckInReference) {
			envelope.Delay += nodetest.Latency
			payload.Signature[0] ^= 1
			faulty.InjectPayloads(cluster.Validators[envelope.To:][:1], payload,
				faulty.SignPayload(1, payload.Kind, payload.Body), faulty.SignPayload(1, payload.Kind, nil))
		}
	}
	cluster.CheckIn(cluster.Workstations[largeGroupSize:][:largeGroupSize]...)
	if actual := listCertificateRecipients(cluster); len(actual) > 0 {
		t.Errorf("validators %v have received whole certificates, expected none", actual)
	}
}

func TestMemberSendsItsGroupOnce(t *testing.T) {
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, largeGroupSize, nodetest.ParameterCount)
	member := cluster.Validators[4]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	cluster.CheckIn(cluster.Workstations[4*largeGroupSize:]...)
	if actual := listCertificateRecipients(cluster); len(actual) > 0 {
		t.Errorf("validators %v have received whole certificates, expected none", actual)
	}
}

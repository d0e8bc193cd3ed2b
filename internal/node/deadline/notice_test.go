package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func waitForPhase(cluster *nodetest.Cluster, phase protocol.Phase) {
	cluster.WaitForAll("phase "+phase.String(), func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Phase == phase
	})
}

func restartValidator(cluster *nodetest.Cluster, index int) {
	validator := cluster.Validators[index]
	validator.Stop()
	validator.Start()
	cluster.WaitUntil("readiness", func() bool { return validator.Node.GetStatus().IsReady })
}

// The leader orders its quota of round 2 in round 1. If a restart changed how that is counted, the restarted validator
// alone would admit one more certificate of that author, and its notice would wait for it.
func TestQuotaSpentInThePreviousRoundDoesNotBlockANotice(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	leader := cluster.Validators[0]
	honest := cluster.Workstations[1:]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.RunFor(time.Second)
	var payloads []protocol.Payload
	for index := range int64(mempool.QuotaPayloadCount) {
		body := wire.Encode(protocol.Notice{UnixMillis: index})
		payloads = append(payloads, leader.SignPayload(2, protocol.PayloadRosterNotice, body))
	}
	height := cluster.Validators[3].Node.GetStatus().Height
	cluster.ProposePayloads(payloads)
	if cluster.Validators[3].Node.GetStatus().Height == height {
		t.Fatal("the block with the payloads of round 2 is not finalized")
	}
	cluster.Upload(honest...)
	cluster.RequirePublished(honest...)

	restartValidator(cluster, 3)
	leader.Stop()
	var certificate []byte
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
			certificate = payload.Body
		}
	}
	cluster.CheckIn(honest...)
	leader.InjectPayloads(cluster.Validators[1:], leader.SignPayload(2, protocol.PayloadCheckIns, certificate))
	waitForPhase(cluster, protocol.PhaseSubmit)
}

// Validators 5 and 6 withhold their notices, so the roster needs that of each other validator. They send payloads
// faster than those are validated.
func TestRepeatedInvalidPayloadsDoNotBlockANotice(t *testing.T) {
	// A validation takes 1 ms, so each third message arrives just after a rejection.
	const sendInterval = 334 * time.Microsecond
	forgeSignature := func(payload protocol.Payload, step int) protocol.Payload {
		payload.Signature[0] ^= byte(1 + step%255)
		return payload
	}
	// certificate is a valid payload of validator 5 that no other validator holds.
	for name, send := range map[string]func(validators []*nodetest.Validator, certificate protocol.Payload, step int){
		"invalid bodies": func(validators []*nodetest.Validator, certificate protocol.Payload, step int) {
			certificate.Body = []byte{byte(step % 4)}
			validators[5].InjectPayloads(validators[1:2], certificate)
		},
		"relayed invalid bodies": func(validators []*nodetest.Validator, certificate protocol.Payload, step int) {
			certificate.Body = []byte{byte(step % 4)}
			validators[6].InjectPayloads(validators[1:2], certificate)
		},
		"signatures from two senders": func(validators []*nodetest.Validator, certificate protocol.Payload, step int) {
			certificate.Author = 0
			validators[5+step%2].InjectPayloads(validators[1:2], forgeSignature(certificate, step))
		},
		"forged copies of a withheld payload": func(
			validators []*nodetest.Validator, certificate protocol.Payload, step int,
		) {
			if step == 0 {
				validators[5].InjectPayloads(validators[4:5], certificate)
			}
			validators[6].InjectPayloads(validators[:4], forgeSignature(certificate, step))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, 7, 1)
			var certificate protocol.Payload
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
					if payload.Author == 1 {
						certificate = cluster.Validators[5].SignPayload(1, protocol.PayloadCheckIns, payload.Body)
					}
				}
			}
			cluster.CheckIn(cluster.Workstations[1:]...)
			cluster.Intercept = nil
			cluster.Validators[5].StopAsDrained(1, protocol.PhaseCheckIn)
			cluster.Validators[6].StopAsDrained(1, protocol.PhaseCheckIn)
			cluster.RunFor(nodetest.PhaseTimeout - 200*time.Millisecond)
			for step := 0; cluster.Validators[0].Node.GetStatus().Phase == protocol.PhaseCheckIn; step++ {
				if elapsed := time.Duration(step) * sendInterval; elapsed > 2*time.Second {
					t.Fatalf("no roster after %v of invalid payloads, expected one at the deadline", elapsed)
				}
				send(cluster.Validators, certificate, step)
				cluster.RunFor(sendInterval)
			}
		})
	}
}

// Only the first notice of an author counts, and each further one would cost two blocks.
func TestRestartedValidatorDoesNotRepeatAnOrderedNotice(t *testing.T) {
	const restarted = 1
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations[1:]...)
	distinctNotices := map[string]bool{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, payload := range envelope.ListPayloads(protocol.PayloadRosterNotice) {
			if payload.Author == restarted {
				distinctNotices[string(payload.Body)] = true
			}
			envelope.IsDropped = envelope.IsDropped || payload.Author > restarted
		}
	}
	cluster.RunFor(nodetest.PhaseTimeout + time.Second)
	restartValidator(cluster, restarted)
	cluster.RunFor(2 * time.Second)
	status := cluster.Validators[restarted].Node.GetStatus()
	if len(distinctNotices) != 1 || status.Phase != protocol.PhaseCheckIn {
		t.Fatalf("validator %d has signed %d notices and is in phase %v, expected 1 and check_in",
			restarted, len(distinctNotices), status.Phase)
	}
	cluster.Intercept = nil
	cluster.Validators[3].Stop() // The roster then needs the notice from before the restart.
	waitForPhase(cluster, protocol.PhaseSubmit)
}

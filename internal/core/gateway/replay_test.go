package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// sendOnNewSession sends request to the own gateway of workstation, and ignores the response.
func sendOnNewSession(workstation *nodetest.Workstation, request protocol.Request) nodetest.Session {
	session := nodetest.OpenSession(workstation.Home.Core, workstation.Key.GetPublicKey())
	request.Round = workstation.GetRound()
	session.HandleRequest(&request, func(*protocol.Response) {})
	return session
}

// countDeliveries counts the messages of kind from gateway 0 to validator 1.
func countDeliveries(cluster *nodetest.Cluster, kind wire.Kind) (count int) {
	for _, envelope := range cluster.Delivered {
		if envelope.From == 0 && envelope.To == 1 && envelope.Message.Kind == kind {
			count++
		}
	}
	return count
}

func TestReplayedCheckInChangesNothing(t *testing.T) {
	for _, replayed := range []string{"same", "earlier round", "superseded", "other ciphertexts"} {
		t.Run(replayed, func(t *testing.T) {
			// Workstation 1 stays absent, so the check-in of workstation 0 waits to be sealed.
			cluster := nodetest.NewCluster(t, 4, 2)
			cluster.RunRound(cluster.Workstations...)
			cluster.Delivered = nil
			workstation := cluster.Workstations[0]
			replay := workstation.CheckIn
			workstation.Prepare(workstation.Home)
			switch replayed {
			case "same":
				replay = workstation.CheckIn
			case "superseded":
				replay = workstation.CheckIn
				sendOnNewSession(workstation, replay).Close()
				workstation.Prepare(workstation.Home)
			case "other ciphertexts":
				replay.CheckIn = workstation.CheckIn.CheckIn
			}
			workstation.StartCheckIn(workstation.Home)
			cluster.WaitUntil("the response", func() bool {
				sendOnNewSession(workstation, replay).Close()
				return workstation.Response != nil
			})
			cluster.RequireSuccess(workstation)
			if count := countDeliveries(cluster, wire.KindCheckInDelivery); count != 1 {
				t.Errorf("the gateway has delivered %d groups, expected 1", count)
			}
		})
	}
}

// replayUpload sends body, unless that is nil, on a new session that never countersigns.
func replayUpload(cluster *nodetest.Cluster, workstation *nodetest.Workstation, body []byte) nodetest.Session {
	session := sendOnNewSession(workstation, protocol.Request{Operation: protocol.BeginUpload})
	cluster.RunFor(time.Millisecond)
	if upload := session.GetUpload(); upload != nil && body != nil {
		_, err := upload.ReadFrom(bytes.NewReader(body))
		cluster.RequireNoError(err)
		request := &protocol.Request{Operation: protocol.FinishUpload, Round: workstation.GetRound()}
		session.HandleRequest(request, func(*protocol.Response) {})
	}
	return session
}

func TestReplayedUploadChangesNothing(t *testing.T) {
	for _, replayed := range []string{"no body", "same", "earlier round"} {
		for _, isClosed := range []bool{false, true} {
			t.Run(replayed, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 4, 2)
				cluster.RunRound(cluster.Workstations...)
				cluster.Delivered = nil
				workstation := cluster.Workstations[0]
				bodies := map[string][]byte{}
				bodies["earlier round"] = slices.Clone(field.AsBytes(workstation.Update.GetVector()))
				cluster.CheckIn(cluster.Workstations...)
				cluster.Mask(cluster.Workstations...)
				bodies["same"] = field.AsBytes(workstation.Update.GetVector())
				workstation.StartUpload(workstation.Home)
				cluster.RunFor(nodetest.Latency)
				cluster.WaitUntil("the response", func() bool {
					session := replayUpload(cluster, workstation, bodies[replayed])
					if isClosed {
						session.Close()
					}
					return workstation.Response != nil
				})
				cluster.RequireSuccess(workstation)
				if count := countDeliveries(cluster, wire.KindShardDelivery); count != 2 {
					t.Errorf("the gateway has sent %d deliveries, expected one draft and its manifest", count)
				}
				cluster.Upload(cluster.Workstations[1:]...)
				cluster.RequirePublished(cluster.Workstations...)
			})
		}
	}
}

// The earlier sessions also stand for connections whose end the gateway has not noticed.
func TestUploadThatFollowsReplaysIsCreditedWithoutARetry(t *testing.T) {
	for _, replayed := range []string{"no body", "same", "other"} {
		t.Run(replayed, func(t *testing.T) {
			cluster := startSubmitPhase(t, 2)
			workstation := cluster.Workstations[0]
			own := field.AsBytes(workstation.Update.GetVector())
			bodies := map[string][]byte{"same": own, "other": make([]byte, len(own))}
			for range 3 {
				replayUpload(cluster, workstation, bodies[replayed])
			}
			start := cluster.Elapsed
			cluster.Upload(cluster.Workstations...)
			if elapsed := cluster.Elapsed - start; replayed == "same" && elapsed > time.Second {
				t.Errorf("the receipts take %v, expected no wait for the silent sessions", elapsed)
			}
			cluster.RequirePublished(cluster.Workstations...)
		})
	}
}

package gateway_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// The uploads share one link, so further ones add no throughput. Hundreds of TCP connections on it lose so many packets
// that their workstations leave the gateway (journal/bug-uploads-congest-the-local-network.md).
func TestGatewayLimitsOwnUploadsThatShareASaturatedLink(t *testing.T) {
	const workstationCount, maxUploadCount, linkBytesPerStep = 140, 128, 32
	const stepInterval, stepCount = 200 * time.Millisecond, 20
	cluster := nodetest.NewCluster(t, 4, workstationCount, useLongPhase, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	members := append(slices.Clone(cluster.Workstations[:workstationCount+4]), cluster.Workstations[2*workstationCount],
		cluster.Workstations[3*workstationCount])
	cluster.CheckIn(members...)
	cluster.Mask(members[0])
	var sendByteFunctions []func() (struct{}, bool)
	for _, own := range members[:workstationCount] {
		session := own.Home.Node.OpenSession(own.Key.GetPublicKey())
		request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
		session.HandleRequest(&request, func(reply *protocol.Response) {
			if reply.Refusal != nil {
				t.Errorf("BeginUpload is refused with %v, expected no refusal", reply.Refusal)
				return
			}
			sendByte, stop := iter.Pull(func(yield func(struct{}) bool) {
				_, _ = session.GetUpload().ReadFrom(steppedReader(yield))
			})
			t.Cleanup(stop)
			sendByteFunctions = append(sendByteFunctions, sendByte)
		})
	}
	for stepIndex := range stepCount {
		cluster.RunFor(stepInterval)
		for byteIndex := range linkBytesPerStep {
			sendByteFunctions[(stepIndex*linkBytesPerStep+byteIndex)%len(sendByteFunctions)]()
		}
	}
	knownissue.ExpectFailure(t, "uploads congest the hospital's local network", func() error {
		if uploadCount := len(sendByteFunctions); uploadCount > maxUploadCount {
			return fmt.Errorf("%d uploads are in progress, expected at most %d", uploadCount, maxUploadCount)
		}
		return nil
	})
}

package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The backbone takes 8.4 s on the link, which is longer than protocol.MaxModelStepCount rounds of about 1.4 s.
const backboneBytes, frozenModelLinkBytesPerSecond = 2 << 20, 250_000

// newFrozenModelFixture returns a fixture whose gateways all hold a model with a kept tensor of backboneBytes.
func newFrozenModelFixture(t *testing.T) *fixture {
	fixture := newFixture(t, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
	}).startMember()
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "adapter", DType: safetensors.F32, Shape: []int{4}, Data: make([]byte, 16)},
		{Name: "backbone", DType: "I8", Shape: []int{backboneBytes}, Data: make([]byte, backboneBytes)},
	}})
	fixture.RequireNoError(err)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	fixture.RequireNoError(err)
	file, err = manifest.Canonicalize(file)
	fixture.RequireNoError(err)
	fixture.ReplaceModel(file)
	fixture.requireModel(t, wire.HashBytes(file))
	return fixture
}

// checkModelAfterOutage stops a gateway for outageRoundCount rounds. It returns an error unless the gateway then serves
// the model of some round before the next one ends.
func checkModelAfterOutage(t *testing.T, gatewayIndex, outageRoundCount int) error {
	const roundCount = 15
	fixture := newFrozenModelFixture(t)
	gateway := fixture.Validators[gatewayIndex]
	active := fixture.Workstations[:3*hospitalSize]
	gateway.Stop()
	for range outageRoundCount {
		fixture.RunRound(active...)
	}
	downlink := fixture.LimitDownlink(wire.KindArtifact, frozenModelLinkBytesPerSecond, gateway)
	gateway.Start()
	start := fixture.Elapsed
	key := fixture.Workstations[gatewayIndex*hospitalSize].Key.GetPublicKey()
	digest := fixture.RunRound(active...).ModelDigest
	for range roundCount {
		isServed := false
		session := nodetest.OpenSession(gateway.Core, key)
		session.HandleRequest(&protocol.Request{Operation: protocol.GetArtifact, Digest: new(digest)},
			func(response *protocol.Response) { isServed = response.Refusal == nil })
		digest = fixture.RunRound(active...).ModelDigest
		session.Close()
		if isServed {
			return nil
		}
	}
	return fmt.Errorf("the gateway has served no model in %d rounds and %v, and has downloaded %d bytes, "+
		"expected at most one backbone of %d", roundCount, fixture.Elapsed-start, downlink.TotalBytes, backboneBytes)
}

func TestGatewayGetsAFrozenModelAfterAnOutage(t *testing.T) {
	for name, gatewayIndex := range map[string]int{"validator": 3, "member": memberIndex} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := checkModelAfterOutage(t, gatewayIndex, 1); err != nil {
				t.Fatalf("after an outage of 1 round: %v", err)
			}
			knownissue.ExpectFailure(t, "a whole model's download is discarded once no step starts from it",
				func() error { return checkModelAfterOutage(t, gatewayIndex, protocol.MaxModelStepCount+2) })
		})
	}
}

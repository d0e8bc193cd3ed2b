package light_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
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
	backbone := make([]byte, backboneBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(backbone)
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "adapter", DType: safetensors.F32, Shape: []int{4}, Data: make([]byte, 16)},
		{Name: "backbone", DType: "I8", Shape: []int{backboneBytes}, Data: backbone},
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

// runUntilServed runs rounds of active, and returns an error unless gateway serves own the model of one of the first
// roundCount before the next one ends.
func (fixture *fixture) runUntilServed(
	gateway *nodetest.Validator, own *nodetest.Workstation, active []*nodetest.Workstation, roundCount int,
) error {
	digest := fixture.RunRound(active...).ModelDigest
	for range roundCount {
		isServed := false
		session := nodetest.OpenSession(gateway.Core, own.Key.GetPublicKey())
		session.HandleRequest(&protocol.Request{Operation: protocol.GetArtifact, Digest: new(digest)},
			func(response *protocol.Response) { isServed = response.Refusal == nil })
		digest = fixture.RunRound(active...).ModelDigest
		session.Close()
		if isServed {
			return nil
		}
	}
	return fmt.Errorf("the gateway has served no model in %d rounds", roundCount)
}

// checkModelAfterOutage stops a gateway for outageRoundCount rounds. It must then serve a current model, and download
// the backbone only if isWiped, and then once for all retained models.
func checkModelAfterOutage(t *testing.T, gatewayIndex, outageRoundCount int, isWiped bool, slowdown int) {
	fixture := newFrozenModelFixture(t)
	gateway := fixture.Validators[gatewayIndex]
	active := fixture.Workstations[:3*hospitalSize]
	gateway.Stop()
	maxBytes := backboneBytes / 50
	if isWiped {
		gateway.Disk = memorystore.New()
		maxBytes += backboneBytes
	}
	for range outageRoundCount {
		fixture.RunRound(active...)
	}
	downlink := fixture.LimitDownlink(wire.KindArtifact, frozenModelLinkBytesPerSecond/slowdown, gateway)
	gateway.Start()
	own := fixture.Workstations[gatewayIndex*hospitalSize]
	fixture.RequireNoError(fixture.runUntilServed(gateway, own, active, 15*slowdown))
	fixture.RunFor(10 * time.Second)
	if downlink.TotalBytes > maxBytes {
		t.Errorf("the gateway has downloaded %d bytes, expected at most %d", downlink.TotalBytes, maxBytes)
	}
	models := gateway.Call(gateway.Key, protocol.Request{Operation: protocol.ListModels}).Models
	isMissing := func(listed protocol.ListedModel) bool { return !listed.IsStored }
	if len(models) < outageRoundCount || slices.ContainsFunc(models, isMissing) {
		t.Errorf("the retained models are %+v, expected all to be stored", models)
	}
}

func TestGatewayGetsAFrozenModelAfterAnOutage(t *testing.T) {
	for name, gatewayIndex := range map[string]int{"validator": 3, "member": memberIndex} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkModelAfterOutage(t, gatewayIndex, 1, false, 1)
			checkModelAfterOutage(t, gatewayIndex, protocol.MaxModelStepCount+2, false, 1)
		})
		t.Run("wiped "+name, func(t *testing.T) {
			t.Parallel()
			checkModelAfterOutage(t, gatewayIndex, protocol.MaxModelStepCount+2, true, 1)
			// A piece takes three rounds, and the download outlasts the retention of its model.
			checkModelAfterOutage(t, gatewayIndex, protocol.MaxModelStepCount+2, true, 4)
		})
	}
}

// The link carries an aggregate in each round, but no model. The model and the optimizer's state take over 4 rounds.
func TestGatewayOnALinkThatCarriesOnlyAggregatesCatchesUp(t *testing.T) {
	t.Parallel()
	fixture := newDownloadFixture(t, selectFedAdam, select15Bits, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(4 * time.Second)
	})
	fixture.member.Stop()
	active := fixture.others[1:]
	for range protocol.MaxModelStepCount + 1 {
		fixture.RunRound(active...)
	}
	const modelBytes = 4 * downloadParameterCount
	fixture.LimitDownlink(wire.KindArtifact, modelBytes/8, fixture.member)
	fixture.member.Start()
	fixture.RequireNoError(fixture.runUntilServed(fixture.member, fixture.own[0], active, 30))
}

package light_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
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
	file := buildFrozenModel(fixture, 4, 0)
	fixture.ReplaceModel(file)
	fixture.requireModel(t, wire.HashBytes(file))
	return fixture
}

// buildFrozenModel returns a canonical file whose backbone follows from seed.
func buildFrozenModel(fixture *fixture, adapterLength int, seed byte) []byte {
	backbone := make([]byte, backboneBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(backbone)
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "adapter", DType: safetensors.F32, Shape: []int{adapterLength}, Data: make([]byte, 4*adapterLength)},
		{Name: "backbone", DType: "I8", Shape: []int{backboneBytes}, Data: backbone},
	}})
	fixture.RequireNoError(err)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	fixture.RequireNoError(err)
	file, err = manifest.Canonicalize(file)
	fixture.RequireNoError(err)
	return file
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

// The link carries a model in each round, but not its optimizer's state too, which is twice as large.
func TestGatewayReturnsToAggregatesIfOnlyTheModelFitsIntoARound(t *testing.T) {
	t.Parallel()
	// The pieces in transit must be a small part of the state.
	const parameterCount = 6 * downloadParameterCount
	fixture := newDownloadFixtureOfSize(t, parameterCount, selectFedAdam, select15Bits,
		func(settings *membership.Settings) { settings.CheckInTimeout = membership.Duration(4 * time.Second) })
	runRounds := func(count int) {
		for range count {
			fixture.RunRound(fixture.others[1:]...)
		}
	}
	fixture.member.Stop()
	runRounds(protocol.MaxModelStepCount + 1)
	const modelBytes = 4 * parameterCount
	downlink := fixture.LimitDownlink(wire.KindArtifact, modelBytes/3, fixture.member)
	fixture.member.Start()
	runRounds(8)
	startBytes := downlink.TotalBytes
	runRounds(2)
	if actual := downlink.TotalBytes - startBytes; actual > modelBytes {
		t.Errorf("two rounds take %d bytes, expected two aggregates of at most %d together", actual, modelBytes)
	}
}

func TestAnotherAdapterRepeatsNoKeptTensors(t *testing.T) {
	t.Parallel()
	fixture := newFrozenModelFixture(t)
	downlink := fixture.LimitDownlink(wire.KindArtifact, 100*frozenModelLinkBytesPerSecond, fixture.member)
	file := buildFrozenModel(fixture, 8, 0)
	fixture.ReplaceModel(file)
	fixture.requireModel(t, wire.HashBytes(file))
	if limit := backboneBytes / 50; downlink.TotalBytes > limit {
		t.Errorf("the gateway has downloaded %d bytes, expected at most %d", downlink.TotalBytes, limit)
	}
}

// Each model takes longer than a round, and the rounds of the studies take turns.
func TestGatewayGetsTheFrozenModelsOfManyStudiesOnce(t *testing.T) {
	t.Parallel()
	const studyCount = 6
	fixture := newFixture(t, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
	})
	var digests []wire.Digest
	for index := range studyCount {
		file := buildFrozenModel(fixture, 4, byte(index))
		manifest, err := model.InferManifest(file, model.InferOptions{})
		fixture.RequireNoError(err)
		names := []string{"hospital-0", "hospital-1", "hospital-2", "hospital-4"}
		plan := membership.Plan{Name: fmt.Sprint("s", index), CollusionLimit: 1, Participants: names, Lead: names[0]}
		change := governance.NewStudyChange(plan, manifest, file, map[string]string{"privacy": "exact"}, nil)
		fixture.ApproveUpload(change, file)
		fixture.WaitUntil("the study", func() bool { return len(fixture.GetSnapshot().Membership.Studies) > index })
		digests = append(digests, wire.HashBytes(file))
	}
	for index := range studyCount {
		fixture.JoinStudy(membership.StudyID(index+1), 0, 1, 2, memberIndex)
	}
	downlink := fixture.LimitDownlink(wire.KindArtifact, frozenModelLinkBytesPerSecond, fixture.member)
	fixture.member.Start()
	for _, digest := range digests {
		waitForStoredModel(fixture.Cluster, fixture.member, digest)
	}
	if actual := downlink.TotalBytes; actual < studyCount*backboneBytes || actual > (studyCount+1)*backboneBytes {
		t.Errorf("the gateway has downloaded %d bytes, expected %d models of %d", actual, studyCount, backboneBytes)
	}
}

package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/artifact"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// The standby of ownIndex has a key that selects the validator at remoteIndex first.
const ownIndex, remoteIndex = 2, 5

// standbyFixture is the host of a standby's Service. Each element of requests is INDEX@TIME.
type standbyFixture struct {
	virtualtime.Host
	service  *Service
	keys     []identity.PublicKey
	model    []byte
	elapsed  time.Duration
	requests []string
}

func (fixture *standbyFixture) Now() time.Time { return time.Unix(0, 0).Add(fixture.elapsed) }

func (*standbyFixture) ReadRandom([]byte) {}

func (*standbyFixture) Go(work func() func()) { work()() }

func (fixture *standbyFixture) Send(to identity.PublicKey, _ wire.Message) {
	fixture.requests = append(fixture.requests, fmt.Sprint(slices.Index(fixture.keys, to), "@", fixture.elapsed))
}

func newStandbyFixture() *standbyFixture {
	fixture := &standbyFixture{model: []byte{1}}
	for index := range byte(7) {
		fixture.keys = append(fixture.keys, identity.PublicKey{index, 1})
	}
	self := identity.PublicKey{remoteIndex}
	state := &round.State{Context: &round.Context{Committee: &identity.Committee{Keys: fixture.keys}}}
	fixture.service = &Service{
		Config: Config{
			Host: fixture, Self: self, Peers: peers.NewTable(fixture, self, 1),
			Artifacts:       artifact.NewCache(fixture, memorystore.New()),
			GetState:        func() *round.State { return state },
			ListSources:     func() []identity.PublicKey { return fixture.keys },
			GetOwnValidator: func() identity.PublicKey { return fixture.keys[ownIndex] },
			ListArtifacts:   func() ([]wire.Digest, int) { return []wire.Digest{wire.HashBytes(fixture.model)}, 20e6 },
			RequestUpdate:   func(time.Duration) {},
		},
		artifactAttemptCounts: map[wire.Digest]int{},
		isWriting:             map[wire.Digest]bool{},
	}
	fixture.service.artifacts = fixture.service.newFetcher(wire.KindArtifact)
	return fixture
}

// runFor updates the service every 10 ms, while the validators at connectedIndexes send heartbeats.
func (fixture *standbyFixture) runFor(duration time.Duration, connectedIndexes ...int) {
	for end := fixture.elapsed + duration; fixture.elapsed < end; fixture.elapsed += 10 * time.Millisecond {
		for _, index := range connectedIndexes {
			fixture.service.Peers.Record(fixture.keys[index], peers.Status{})
		}
		fixture.service.fetchArtifact(nil)
	}
}

func (fixture *standbyFixture) sendAnswer(index int, body []byte) {
	fixture.service.HandleArtifact(fixture.keys[index], wire.HashBytes(fixture.model), body)
}

func (fixture *standbyFixture) requireRequests(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(fixture.requests, expected) {
		t.Errorf("the requests are %v, expected %v", fixture.requests, expected)
	}
}

func TestStandbyDoesNotPreferTheValidatorThatConnectsFirst(t *testing.T) {
	fixture := newStandbyFixture()
	fixture.runFor(time.Second, 0)
	fixture.runFor(time.Second, 0, 1, 3, 4, remoteIndex)
	fixture.requireRequests(t, "5@1s")
}

func TestStandbyWaitsForItsValidatorToComputeTheModel(t *testing.T) {
	fixture := newStandbyFixture()
	connectedIndexes := []int{0, 1, ownIndex, 3, remoteIndex}
	fixture.runFor(10*time.Millisecond, connectedIndexes...)
	fixture.sendAnswer(ownIndex, nil)
	fixture.runFor(time.Second, connectedIndexes...)
	fixture.sendAnswer(ownIndex, fixture.model)
	fixture.runFor(time.Second, connectedIndexes...)
	fixture.requireRequests(t, "2@0s", "2@510ms")
}

func TestStandbyLeavesAValidatorThatWithholdsTheModel(t *testing.T) {
	fixture := newStandbyFixture()
	for number := range byte(2) {
		fixture.model = []byte{number}
		fixture.runFor(2*time.Second, 0, 1, ownIndex, 3, remoteIndex)
		fixture.sendAnswer(remoteIndex, fixture.model)
	}
	fixture.requireRequests(t, "2@0s", "5@1.32s", "2@2s", "5@3.32s")
}

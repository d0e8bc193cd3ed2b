package catchup

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

const remoteIndex = 5

// artifactFixture is the host of a Service that lacks one model.
type artifactFixture struct {
	virtualtime.Host
	service *Service
	keys    []identity.PublicKey
	model   []byte
	elapsed time.Duration
}

func (fixture *artifactFixture) Now() time.Time { return time.Unix(0, 0).Add(fixture.elapsed) }

func (*artifactFixture) ReadRandom([]byte) {}

func (*artifactFixture) Send(identity.PublicKey, wire.Message) {}

func (*artifactFixture) Go(work func() func()) { work()() }

func newArtifactFixture() *artifactFixture {
	fixture := &artifactFixture{model: []byte{1}}
	for index := range byte(7) {
		fixture.keys = append(fixture.keys, identity.PublicKey{index, 1})
	}
	self := identity.PublicKey{remoteIndex}
	state := &round.State{Context: &round.Context{Committee: &identity.Committee{Keys: fixture.keys}}}
	fixture.service = &Service{Config: Config{
		Host: fixture, Self: self, Peers: peers.NewTable(fixture, self, 1),
		Artifacts:     artifact.NewCache(fixture, memorystore.New()),
		GetState:      func() *round.State { return state },
		RequestUpdate: func(time.Duration) {},
	}}
	fixture.service.Downloads = fixture.service.newDownloader()
	fixture.service.Downloads.Update(artifact.Plan{
		Digests: []wire.Digest{wire.HashBytes(fixture.model)}, MaxSizeBytes: 20e6, Threshold: 3,
	})
	return fixture
}

func (fixture *artifactFixture) sendAnswer(index int, body []byte) {
	request := artifact.Request{Digest: wire.HashBytes(fixture.model), Number: artifact.IndexNumber}
	answer := &artifact.Answer{Request: request, SizeBytes: len(body)}
	fixture.service.Downloads.HandleAnswer(fixture.keys[index], answer, body)
}

func TestRejectedAnswersAreLoggedOnceAMinute(t *testing.T) {
	fixture := newArtifactFixture()
	var output strings.Builder
	fixture.service.Logger = slog.New(slog.NewTextHandler(&output, nil))
	fixture.sendAnswer(remoteIndex, nil) // A peer may lack an artifact.
	for range 61 {
		fixture.sendAnswer(remoteIndex, []byte("another model"))
		fixture.elapsed += time.Second
	}
	actual := output.String()
	if strings.Count(actual, "has digest") != 2 || !strings.Contains(actual, "rejected_count=61") {
		t.Errorf("the log is %q, expected two lines with the cause, and 61 rejections", actual)
	}
}

package relay

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// member is the gateway of the last hospital of newSmallState.
const member identity.GatewayIndex = 7

// newState returns a round in its uploads. The first validatorCount of the hospitals with mbitPerSecond validate.
func newState(parameterCount, validatorCount int, mbitPerSecond ...uint32) *round.State {
	context := &round.Context{
		Domain: wire.Domain{Round: 1}, Committee: &identity.Committee{}, Membership: &membership.Membership{},
		Study: &membership.Study{}, Layout: dispersal.NewLayout(parameterCount, validatorCount),
	}
	for index, rate := range mbitPerSecond {
		hospital := membership.Hospital{LinkMbitPerSecond: rate, IsMember: index >= validatorCount}
		hospital.Key[0] = byte(index + 1)
		context.Membership.Hospitals = append(context.Membership.Hospitals, hospital)
		if !hospital.IsMember {
			context.Committee.Keys = append(context.Committee.Keys, hospital.Key)
		}
	}
	return &round.State{Context: context, Phase: protocol.PhaseSubmit}
}

// newSmallState has 7 relays, and a member on 1 Mbit/s whose 20 pieces take 17 s, and whose shards take 41 s.
func newSmallState() *round.State {
	return newState(3*20*minFragmentLength-1, 7, 100, 100, 100, 100, 100, 100, 100, 1)
}

func makeShards(state *round.State) [][]uint32 {
	vector := make([]uint32, state.Layout.ParameterCount)
	for index := range vector {
		vector[index] = uint32(index) * 2654435761 % field.Modulus
	}
	return state.Layout.Encode(vector)
}

// testHost keeps each message in transit until the test ends it.
type testHost struct {
	virtualtime.Host
	state          *round.State
	sent           []sentMessage
	sendRate       host.Rate
	isDownlinkFull bool
}

type sentMessage struct {
	wire.Message
	// to is a hospital index.
	to int
}

func newHost(state *round.State) *testHost {
	getDelay := func() time.Duration { return time.Millisecond }
	return &testHost{state: state, sendRate: getApprovedRate(state.Context, 0), Host: virtualtime.Host{
		Clock: &virtualtime.Clock{}, StartTime: time.Unix(1e9, 0), RunEvent: func(handle func()) { handle() },
		DrawWorkDelay: getDelay, DrawCompletionDelay: getDelay,
	}}
}

func (local *testHost) getConfig(self identity.GatewayIndex) Config {
	isReachable := func(identity.PublicKey) bool { return true }
	return Config{Host: local, TimeoutFactor: 1, Round: local.state.Context, IsReachable: isReachable, Self: self}
}

func (local *testHost) Send(to identity.PublicKey, message wire.Message) {
	message.RecordQueued()
	local.sent = append(local.sent, sentMessage{Message: message, to: int(to[0]) - 1})
}

func (local *testHost) ReadRandom([]byte) {}

func (local *testHost) GetLinkRates() host.LinkRates {
	return host.LinkRates{Send: local.sendRate, Receive: local.sendRate}
}

func (local *testHost) GetProgress(identity.PublicKey, wire.Kind) host.Progress {
	return host.Progress{IsDownlinkFull: local.isDownlinkFull}
}

// takeMessages ends the transit of the messages of kind, except those to the hospitals in stalled, and returns them.
func (local *testHost) takeMessages(kind wire.Kind, stalled ...int) (taken []sentMessage) {
	local.sent = slices.DeleteFunc(local.sent, func(message sentMessage) bool {
		if message.Kind != kind || slices.Contains(stalled, message.to) {
			return false
		}
		message.RecordEnded()
		if !message.IsCanceled() {
			taken = append(taken, message)
		}
		return true
	})
	return taken
}

func decodeHeader[T any](message sentMessage) *T {
	header, err := wire.Decode[T](message.Header)
	if err != nil {
		panic(err)
	}
	return header
}

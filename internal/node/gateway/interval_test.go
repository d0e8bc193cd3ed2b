package gateway

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
)

type minuteTimer struct{ Timer }

func (minuteTimer) GetWindow() (start, deadline time.Time) { return start, start.Add(time.Minute) }

func TestBatchIntervalCoversTheDeliveryOfALargeModel(t *testing.T) {
	context := &round.Context{
		Layout:     dispersal.NewLayout(50_000_000, 60),
		Membership: &membership.Membership{Settings: membership.GetDefaultSettings()},
	}
	for phase, expected := range map[protocol.Phase]time.Duration{
		protocol.PhaseCheckIn: minSealInterval,
		protocol.PhaseSubmit:  48 * time.Second,
	} {
		gateway := &Gateway{Config: Config{Round: context, Phase: phase, Timer: minuteTimer{}}}
		if actual := gateway.computeSealInterval(0); actual.Round(time.Second) != expected.Round(time.Second) {
			t.Errorf("the interval of phase %s is %v, expected %v", phase, actual, expected)
		}
	}
}

package simulation

import (
	"math"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestCoalitionKnowsTheBodyOfEachPayloadKind(t *testing.T) {
	committee := &identity.Committee{Keys: make([]identity.PublicKey, 4)}
	// The body of protocol.PayloadUpgrade has no field.
	for kind := protocol.PayloadUpgrade + 1; kind < math.MaxUint8; kind++ {
		err := round.ValidatePayload(committee, &protocol.Payload{Kind: kind})
		if isKnown := !strings.Contains(err.Error(), "is unknown"); isKnown != (bodyDecoders[kind] != nil) {
			t.Errorf("bodyDecoders has kind %d: %t, expected %t", kind, !isKnown, isKnown)
		}
	}
}

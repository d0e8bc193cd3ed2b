package aggregator

import (
	"bytes"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// With 7 validators f is 2, and validators 6, 0 and 1 compute part 1.
func TestPairSeedsAreAcceptedOnlyWithEqualDigestsOfAllTheirValidators(t *testing.T) {
	const validatorCount, partIndex = 7, 1
	seeds := bytes.Repeat([]byte{1}, 32)
	digest := wire.HashBytes(seeds)
	for name, test := range map[string]struct {
		senders    []identity.ValidatorIndex
		dissenter  int
		isAccepted bool
	}{
		"seeds arrive first":            {[]identity.ValidatorIndex{1, 0, 6}, -1, true},
		"seeds arrive last":             {[]identity.ValidatorIndex{6, 0, 1}, -1, true},
		"only f announcements":          {[]identity.ValidatorIndex{0, 1}, -1, false},
		"repeated announcement":         {[]identity.ValidatorIndex{0, 1, 0}, -1, false},
		"validators of other parts":     {[]identity.ValidatorIndex{0, 1, 2, 5}, -1, false},
		"seeds differ from the digests": {[]identity.ValidatorIndex{1, 0, 6}, 1, false},
		"last digest differs":           {[]identity.ValidatorIndex{1, 0, 6}, 6, false},
	} {
		t.Run(name, func(t *testing.T) {
			committee := &identity.Committee{Keys: make([]identity.PublicKey, validatorCount)}
			aggregator := &Aggregator{
				Config:    Config{State: &round.State{Context: &round.Context{Committee: committee}}, Self: 3},
				pairSeeds: newSeedCollector(validatorCount),
			}
			for _, sender := range test.senders {
				announcement := protocol.PairSeeds{Seeds: seeds, NextDigests: []wire.Digest{digest, digest}}
				if int(sender) == test.dissenter {
					announcement = protocol.PairSeeds{Seeds: make([]byte, 32), NextDigests: make([]wire.Digest, 2)}
				}
				err := aggregator.HandlePairSeeds(sender, &announcement)
				if err != nil {
					t.Fatal(err)
				}
			}
			accepted := aggregator.pairSeeds.parts[partIndex].seeds
			if (accepted != nil) != test.isAccepted || accepted != nil && !bytes.Equal(accepted, seeds) {
				t.Errorf("the part has seeds %x, expected isAccepted=%t", accepted, test.isAccepted)
			}
		})
	}
}

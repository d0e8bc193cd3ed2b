package byzantine

import (
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// trickleInterval is just short enough for each fragment to look like progress.
const trickleInterval = transfer.StallTimeout * 9 / 10

// sendRelayedData handles the pieces of a relayed gateway and the fragments of a relay. Withholding alternates by
// validator and round between dropping and trickling.
func (faulty *faultyHost) sendRelayedData(peer int, message wire.Message) {
	isTrickling := (faulty.status.Load().Round+uint64(faulty.self))%2 == 0
	switch {
	case faulty.takeOpportunity(scenario.CorruptData):
		faulty.countAction(scenario.CorruptData, "wrong_pieces_and_fragments")
		faulty.sendTo(peer, corruptBody(message))
	case !faulty.takeOpportunity(scenario.WithholdData):
		faulty.sendTo(peer, message)
	case isTrickling:
		faulty.countAction(scenario.WithholdData, "trickled_pieces_and_fragments")
		delay := max(faulty.trickledUntil[peer].Sub(faulty.Now()), 0) + trickleInterval
		faulty.trickledUntil[peer] = faulty.Now().Add(delay)
		faulty.After(delay, func() { faulty.sendTo(peer, message) })
	default:
		faulty.countAction(scenario.WithholdData, "withheld_pieces_and_fragments")
	}
}

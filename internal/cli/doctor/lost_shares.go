package doctor

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// checkLostShares explains a round that waits in recovery. A quorum can replace what fewer validators have lost.
func checkLostShares(probes []probe) []Finding {
	var names []string
	var round uint64
	var remaining time.Duration
	for _, probe := range probes {
		if probe.err == nil && !probe.status.RoundFailsAt.IsZero() {
			names = append(names, probe.hospital.Hospital)
			round = max(round, probe.status.Round)
			remaining = max(remaining, probe.status.RoundFailsAt.Sub(probe.status.Time))
		}
	}
	if len(names) <= len(probes)-identity.GetQuorum(len(probes)) {
		return nil
	}
	return []Finding{{"round", SeverityWarning,
		fmt.Sprintf("round %d waits for shares or shards that the validators of %q report as lost", round, names),
		fmt.Sprintf("Start any validator that has kept its data. Otherwise the round fails in %v and keeps its "+
			"credits, and the next one opens.", remaining.Round(time.Second))}}
}

package doctor

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// checkLostModel fails if no ready validator has the current model. The reports of faulty ones alone do not suffice.
func checkLostModel(probes []probe) []Finding {
	missingCount := 0
	for _, probe := range probes {
		if probe.err != nil || !probe.status.IsReady {
			continue
		}
		if !probe.status.IsModelMissing {
			return nil
		}
		missingCount++
	}
	if missingCount <= len(probes)-identity.GetQuorum(len(probes)) {
		return nil
	}
	return []Finding{{"model", SeverityFailure,
		fmt.Sprintf("none of the %d ready validators has the current model, so no round is published", missingCount),
		"Start a validator that has kept it. Otherwise have a quorum approve 'fedledger governance propose model' " +
			"with an export of it, or see 'The current model is lost' in docs/troubleshooting.md."}}
}

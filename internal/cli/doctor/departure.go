package doctor

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator/dashboard"
)

// hasDeparted takes the word of the local process, or of f+1 validators, one of which is honest.
func hasDeparted(local localValidator, probes []probe) bool {
	count := 0
	for _, probe := range probes {
		if transport.IsDeparture(probe.err) {
			count++
		}
	}
	return local.status != nil && local.status.HasDeparted || count >= identity.GetThreshold(len(probes))
}

// newDepartureFinding replaces the findings about the process and its peers, whose fixes are for a member.
func newDepartureFinding() Finding {
	return Finding{"validator", SeverityFailure, dashboard.ErrDeparted.Error(),
		"Let it run until keys/share-*.key is gone, and then stop it. After a replacement, use the directory with " +
			"the new key. Another hospital's 'fedledger governance show' lists the current validators."}
}

package protocol

import "tavora.example/fedledger/internal/wire"

var (
	// ResponseLimits holds a page of entries or models, an opening, a roster or a status, with all epoch proofs.
	ResponseLimits = wire.Limits{MaxBytes: 32 << 20, MaxItemCount: 64 << 10}
	// overviewLimits holds the overview of a hospital with membership.MaxWorkstations names, beside the largest
	// manifest and the most open proposals.
	overviewLimits = wire.Limits{MaxBytes: 80 << 20, MaxItemCount: 3 << 20}
)

// GetResponseLimits returns the limits of the header that answers operation.
func (operation Operation) GetResponseLimits() wire.Limits {
	if operation == GetGovernance {
		return overviewLimits
	}
	return ResponseLimits
}

// HasResponseBody reports whether a file follows the header that answers operation.
func (operation Operation) HasResponseBody() bool {
	return operation == GetArtifact || operation == GetProposedModel
}

package node

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// RedactResponse returns response without the opening and the roster if key is that of an auditor that may read only
// the log. The proofs of their entries stay.
func (access *Access) RedactResponse(key identity.PublicKey, response *protocol.Response) *protocol.Response {
	if len(response.Opening)+len(response.Roster) == 0 || !access.context.Membership.IsLogOnlyAuditor(key) {
		return response
	}
	redacted := *response
	redacted.Opening = nil
	redacted.Roster = nil
	return &redacted
}

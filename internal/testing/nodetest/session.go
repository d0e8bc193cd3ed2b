package nodetest

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/core/session"
)

// Session is that of a validator or of a light gateway.
type Session = *session.Session

// OpenSession returns the session of the client with key.
func OpenSession(logic node.Core, key identity.PublicKey) Session { return logic.OpenSession(key) }

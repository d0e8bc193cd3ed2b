package nodetest

import (
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node"
)

// Session is that of a validator or of a light gateway.
type Session = *session.Session

// OpenSession returns the session of the client with key.
func OpenSession(logic node.Core, key identity.PublicKey) Session { return logic.OpenSession(key) }

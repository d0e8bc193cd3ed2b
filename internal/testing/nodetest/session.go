package nodetest

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/protocol"
)

// Session is that of a validator or of a light gateway.
type Session interface {
	HandleRequest(request *protocol.Request, reply func(*protocol.Response))
	GetUpload() *gateway.Upload
	Close()
}

// OpenSession returns the session of the client with key.
func OpenSession(core node.Core, key identity.PublicKey) Session {
	if lightGateway, isLight := core.(*light.Node); isLight {
		return lightGateway.OpenSession(key)
	}
	return core.(*node.Node).OpenSession(key)
}

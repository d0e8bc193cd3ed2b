package validator

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/validator/server"
)

func openSession(core node.Core, key identity.PublicKey, reserve protocol.MemoryReserver) server.Session {
	if lightGateway, isLight := core.(*light.Node); isLight {
		opened := lightGateway.OpenSession(key)
		opened.ReserveMemory = reserve
		return lightSession{opened}
	}
	opened := core.(*node.Node).OpenSession(key)
	opened.ReserveMemory = reserve
	return session{opened}
}

// session adapts a node's session to package server.
type session struct{ *node.Session }

var _ server.MeteredSession = session{}

func (session session) GetUpload() server.Upload {
	if upload := session.Session.GetUpload(); upload != nil {
		return upload
	}
	if upload := session.GetModelUpload(); upload != nil {
		return upload
	}
	return nil
}

// lightSession adapts a light gateway's session to package server.
type lightSession struct{ *light.Session }

func (session lightSession) GetUpload() server.Upload {
	if upload := session.Session.GetUpload(); upload != nil {
		return upload
	}
	return nil
}

package nodetest

import (
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// GetProgress implements host.Host with Cluster.CountReceivedBytes.
func (process *process) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	if count := process.cluster.CountReceivedBytes; count != nil {
		return host.Progress{ReceivedBytes: count(from, process.Index, kind)}
	}
	return host.Progress{}
}

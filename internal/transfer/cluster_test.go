package transfer_test

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

const (
	validatorCount, faultLimit, quorum, threshold = 60, 19, 40, 20

	mbit       = 125_000
	shardBytes = 1_000_000
	latency    = 20 * time.Millisecond
)

// cluster has validators on rated links. Tests observe the first.
type cluster struct {
	virtualtime.Clock
	validators []*validator
	keys       []identity.PublicKey
	// bulkBytes is the size of each message that has a body.
	bulkBytes int
}

// validator implements host.Host.
type validator struct {
	virtualtime.Host
	cluster       *cluster
	index         int
	endpoint      *ratednet.Endpoint
	handleMessage func(from int, message wire.Message)
}

// newCluster gives all links bytesPerSecond, which the validators know only if isMeasured.
func newCluster(bytesPerSecond int, isMeasured bool) *cluster {
	created := &cluster{bulkBytes: shardBytes}
	config := ratednet.Config{
		Clock: &created.Clock, ValidatorCount: validatorCount, IsValidator: true, Latency: latency,
		MessageTypes: wire.MessageTypes{
			wire.KindShardDelivery: {MaxPriority: wire.PriorityQuorum},
			wire.KindShardResponse: {IsSolicited: true},
		},
	}
	if isMeasured {
		config.Limits = pacing.Limits{LinkRate: host.Rate(bytesPerSecond)}
	}
	for index := range validatorCount {
		config.Site = ratednet.NewSite(bytesPerSecond)
		created.keys = append(created.keys, identity.PublicKey{byte(index)})
		created.validators = append(created.validators, &validator{
			Host:    virtualtime.Host{Clock: &created.Clock, StartTime: time.Unix(0, 0)},
			cluster: created, index: index, endpoint: ratednet.NewEndpoint(config),
		})
	}
	return created
}

func (local *validator) Send(to identity.PublicKey, message wire.Message) {
	recipient := local.cluster.validators[to[0]]
	sizeBytes := len(message.Header) + len(message.Body)*local.cluster.bulkBytes
	local.endpoint.Send(recipient.endpoint, message, sizeBytes, latency, func() {
		recipient.handleMessage(local.index, message)
	})
}

func (local *validator) GetLinkRates() host.LinkRates { return local.endpoint.Link.GetRates() }

func (local *validator) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	return local.endpoint.GetProgress(local.cluster.validators[from[0]].endpoint, kind)
}

func (*validator) ReadRandom([]byte) {}

func (local *validator) setLinkRate(bytesPerSecond int) {
	*local.endpoint.Site = *ratednet.NewSite(bytesPerSecond)
}

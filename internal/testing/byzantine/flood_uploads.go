package byzantine

import (
	"context"
	"io"
	"sync"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/transport"
)

const uploadRetryDelay = 500 * time.Millisecond

// startUploadFlood makes each workstation of the hospital upload to victim as a remote workstation, in each round in
// which it is on the roster. Those with an even ID withhold the last byte. The others never countersign, and upload
// again.
func (adversary *Adversary) startUploadFlood(ctx context.Context, victim membership.Hospital, group *sync.WaitGroup) {
	for id, key := range adversary.workstationKeys {
		group.Go(func() {
			repeatUntilCanceled(ctx, uploadRetryDelay, func() { adversary.uploadToVictim(ctx, key, victim, id%2 == 0) })
		})
	}
}

func (adversary *Adversary) uploadToVictim(
	ctx context.Context, key *identity.PrivateKey, victim membership.Hospital, withholdsLastByte bool,
) {
	client, err := transport.Dialer{Key: key}.Dial(ctx, victim.Address, victim.Key)
	if err != nil {
		return
	}
	defer client.Close()
	round := adversary.status.Load().Round
	body := zeroBody{sizeBytes: field.ElementSize * adversary.layout.ParameterCount}
	body.beforeLastByte = func() {
		adversary.countAction(scenario.UploadFlood, "uploads")
		for withholdsLastByte && adversary.status.Load().Round == round && ctx.Err() == nil {
			time.Sleep(floodPollInterval)
		}
	}
	_, err = client.Call(ctx, &protocol.Request{Operation: protocol.GetRoster, Round: round})
	for err == nil && adversary.status.Load().Round == round {
		var response *protocol.Response
		response, err = client.Call(ctx, &protocol.Request{Operation: protocol.BeginUpload, Round: round})
		switch {
		case err != nil:
		case response.Refusal != nil || response.Proof != nil:
			adversary.countAction(scenario.UploadFlood, "refusals")
			err = monitor.Sleep(ctx, uploadRetryDelay)
		default:
			request := &protocol.Request{Operation: protocol.FinishUpload, Round: round}
			_, err = client.CallWithBody(ctx, request, body.sizeBytes, body)
		}
	}
}

// zeroBody is an update of zeros.
type zeroBody struct {
	sizeBytes      int
	beforeLastByte func()
}

var zeroChunk [256 << 10]byte

// WriteTo implements io.WriterTo.
func (body zeroBody) WriteTo(destination io.Writer) (int64, error) {
	total := 0
	for total < body.sizeBytes-1 {
		count, err := destination.Write(zeroChunk[:min(len(zeroChunk), body.sizeBytes-1-total)])
		total += count
		if err != nil {
			return int64(total), err
		}
	}
	body.beforeLastByte()
	count, err := destination.Write(zeroChunk[:1])
	return int64(total + count), err
}

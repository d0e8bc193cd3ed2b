package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/transport"
)

const (
	// faultGracePeriod is how long a faulty exchange may go on after its round has ended.
	faultGracePeriod = 2 * time.Second
	// replayTimeout ends a replayed request for which a validator waits without an answer.
	replayTimeout = time.Second
)

var errRoundOver = errors.New("the round is over")

// runInBackground runs a faulty exchange beside the workstation's loop, until shortly after the round's end.
// An error fails the run.
func (current *turn) runInBackground(ctx context.Context, run func(context.Context) error) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(current.fleet.roundContexts[current.number], func() {
		time.AfterFunc(faultGracePeriod, func() { cancel(errRoundOver) })
	})
	current.fleet.group.Go(func() error {
		defer cancel(nil)
		defer stop()
		return run(ctx)
	})
}

func (simulated *member) getOwnHospital() membership.Hospital {
	return simulated.fleet.Genesis.Membership.Hospitals[simulated.Hospital]
}

func (simulated *member) getOtherHospital() membership.Hospital {
	hospitals := membership.ListValidators(simulated.fleet.Genesis.Membership.Hospitals)
	return hospitals[(simulated.Hospital+1)%len(hospitals)]
}

// submitFaultily makes one attempt through the own gateway, with the turn's fault applied to the connection.
func (current *turn) submitFaultily(ctx context.Context) error {
	update, err := current.prepareUpdate(ctx)
	if err != nil {
		current.finish(nil, err)
		return nil
	}
	defer update.Release()
	wrongKey, err := identity.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	if current.fault == scenario.ForgeSignature {
		response, err := current.callValidator(ctx, wrongKey, current.getOwnHospital(), protocol.Request{
			Operation: protocol.BeginUpload, Round: uint64(current.number),
		})
		if err == nil && response.Refusal == nil {
			return fmt.Errorf("round %d: validator %d admitted an upload under a key that is not enrolled",
				current.number, current.Hospital)
		}
	}
	current.interceptor.setTampering(&tampering{
		round: uint64(current.number), fault: current.fault, wrongKey: wrongKey, onWithheld: current.releaseMemory,
	})
	current.finish(update.SubmitTo(ctx, current.getOwnHospital().Name))
	return nil
}

// replayMessages sends the signed messages so far to two validators, as they were and relabeled with this round.
func (current *turn) replayMessages(ctx context.Context) error {
	key, err := keyfile.LoadIdentity(current.fleet.Layout.GetWorkstationDirectory(current.Index))
	if err != nil {
		return err
	}
	for _, request := range current.interceptor.listSignedRequests() {
		relabeled := request
		relabeled.Round = uint64(current.number)
		for _, hospital := range []membership.Hospital{current.getOwnHospital(), current.getOtherHospital()} {
			// The log shows whether a replay had an effect.
			if _, _ = current.callValidator(ctx, key, hospital, request); relabeled.Round != request.Round {
				_, _ = current.callValidator(ctx, key, hospital, relabeled)
			}
		}
	}
	return nil
}

// callValidator sends one request on a new connection, outside the workstation's client.
func (simulated *member) callValidator(
	ctx context.Context, key *identity.PrivateKey, hospital membership.Hospital, request protocol.Request,
) (*protocol.Response, error) {
	connection, err := transport.Dialer{Key: key, WrapRoundTripper: simulated.wrapLink}.Dial(ctx, hospital.Address,
		hospital.Key)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	return connection.Call(ctx, &request)
}

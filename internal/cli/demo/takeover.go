package demo

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// With Options.HasTakeover, the validator of takeoverHospital is killed during the uploads of takeoverRound.
const (
	takeoverHospital = 1
	takeoverRound    = 2
)

// killValidatorDuringUploads returns once the validator has ended, or ctx has.
func killValidatorDuringUploads(
	ctx context.Context, cluster *localcluster.Cluster, layout localcluster.Layout, output io.Writer,
) error {
	genesis, err := layout.LoadGenesis()
	if err != nil {
		return err
	}
	key, err := keyfile.LoadIdentity(layout.GetAuditorDirectory())
	if err != nil {
		return err
	}
	hospital := genesis.Membership.Hospitals[takeoverHospital]
	endpoint := apiclient.NewEndpoint(transport.Dialer{Key: key}, hospital.Address, hospital.Key)
	defer endpoint.Close()
	request := protocol.Request{Operation: protocol.GetStatus, Round: takeoverRound, Phase: protocol.PhaseSubmit}
	_, err = endpoint.Call(ctx, request, nil)
	// Validators that share too few cores can miss their heartbeats.
	for errors.Is(err, transport.ErrSilent) {
		_, err = endpoint.Call(ctx, request, nil)
	}
	if err != nil {
		return fmt.Errorf("wait for the uploads of round %d: %w", takeoverRound, err)
	}
	cluster.GetProcess(takeoverHospital).Kill()
	newProgress(output).clearLine()
	fmt.Fprintf(output, "       The validator of %s is killed, and its standby gateway takes over.\n", hospital.Name)
	return nil
}

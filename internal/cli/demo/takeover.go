package demo

import (
	"context"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/protocol"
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
	// Validators that share too few cores can miss their heartbeats, so the timeout is long.
	client, err := layout.NewAuditorClient(takeoverHospital, checkInTimeout)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.GetStatus(ctx, takeoverRound, protocol.PhaseSubmit)
	if err != nil {
		return fmt.Errorf("wait for the uploads of round %d: %w", takeoverRound, err)
	}
	cluster.GetProcess(takeoverHospital).Kill()
	newProgress(output).clearLine()
	fmt.Fprintf(output, "       The validator of %s is killed, and its standby gateway takes over.\n",
		localcluster.GetHospitalName(takeoverHospital))
	return nil
}

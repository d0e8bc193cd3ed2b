package main

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/trustfile"
	"tavora.example/fedledger/workstation"
)

func TestStandbyCommands(t *testing.T) { runStorageScript(t, "standby.sh") }

func TestWorkstationServesAsTheStandby(t *testing.T) { runStorageScript(t, "workstation_standby.sh") }

// startStandbyCluster runs five hospitals of one workstation. Hospital 0 has a standby gateway.
func startStandbyCluster(
	t *testing.T, changes ...func(*localcluster.Consortium),
) (*localcluster.Cluster, localcluster.Layout, *membership.Genesis) {
	ports, err := localcluster.ReservePorts(6)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	consortium := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 1,
	}
	consortium.Settings.RoundPeriod = 0
	consortium.Manifest, consortium.Model = model.NewFlatModel(100)
	for _, address := range ports.Addresses[1:] {
		hospital := localcluster.Hospital{Address: address, WorkstationCount: 1}
		consortium.Hospitals = append(consortium.Hospitals, hospital)
	}
	consortium.Hospitals[0].StandbyAddress = ports.Addresses[0]
	for _, change := range changes {
		change(&consortium)
	}
	layout := localcluster.Layout{Directory: t.TempDir()}
	genesis, err := localcluster.Found(layout, consortium)
	requireNoError(t, err)
	newCommand := func(index int) (*exec.Cmd, error) {
		executable, err := os.Executable()
		command := localcluster.NewValidatorCommand(executable, layout, index)
		command.Args[0] = "fedledger"
		return command, err
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Layout: layout, NewCommand: newCommand})
	requireNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster, layout, genesis
}

// removeLastHospital has hospitals 1 to 4 approve the removal of hospital 4.
func removeLastHospital(ctx context.Context, t *testing.T, layout localcluster.Layout) {
	proposal := governance.Proposal{ID: 1, Proposer: localcluster.GetHospitalName(1), Motion: governance.Motion{
		Change:            governance.Change{Kind: governance.RemoveHospital, Name: localcluster.GetHospitalName(4)},
		ExpiresUnixMillis: time.Now().Add(time.Hour).UnixMilli(),
	}}
	for index := 1; index <= 4; index++ {
		client, err := operator.NewClient(layout.GetValidatorDirectory(index), "")
		requireNoError(t, err)
		t.Cleanup(client.Close)
		if index == 1 {
			_, err = client.SubmitAction(ctx, &governance.Action{Propose: &proposal.Motion}, nil)
		} else {
			err = client.ApproveProposal(ctx, proposal.ID, new(proposal.ComputeDigest()))
		}
		requireNoError(t, err)
	}
}

func TestStandbyServesFiftyFirewalledRoundsAcrossAChangeOfValidators(t *testing.T) {
	t.Parallel()
	const roundCount, changeRound = 50, 25
	cluster, layout, founded := startStandbyCluster(t)
	cluster.GetProcess(0).Kill()
	ctx, cancel := context.WithTimeout(cluster.GetContext(), scriptTimeout)
	defer cancel()
	genesis, err := workstation.ParseGenesis([]byte(readFile(t, layout.GetGenesisPath())))
	requireNoError(t, err)
	var clients []*workstation.Client
	for index, hospital := range founded.Membership.Hospitals {
		key, err := workstation.LoadKey(layout.GetWorkstationDirectory(index))
		requireNoError(t, err)
		firewall := partition.Firewall{AllowedAddresses: hospital.ListAddresses(), DropsPackets: true}
		client, err := workstation.NewClient(workstation.Config{
			Genesis: genesis, Key: key, WrapRoundTripper: firewall.WrapRoundTripper,
		})
		requireNoError(t, err)
		t.Cleanup(client.Close)
		clients = append(clients, client)
	}
	for number := uint64(1); number <= roundCount; number++ {
		runInRound(ctx, t, clients, number, func(round *workstation.Round) error { return round.CheckIn(ctx, 1) })
		if number == changeRound {
			removeLastHospital(ctx, t, layout)
		}
		runInRound(ctx, t, clients, number, func(round *workstation.Round) error {
			unchanged, err := round.GetModel(ctx)
			if err == nil {
				_, err = round.Submit(ctx, unchanged)
			}
			return err
		})
		if number == changeRound {
			clients = clients[:4]
		}
	}
	epochs, err := trustfile.Directory(layout.GetValidatorDirectory(localcluster.GetStandbyIndex(0))).LoadEpochs()
	if err != nil || len(epochs) != 1 {
		t.Errorf("the standby has followed %d changes of validators (error %v), expected 1", len(epochs), err)
	}
}

// runInRound calls step for all clients at once, each with its view of round number.
func runInRound(
	ctx context.Context, t *testing.T, clients []*workstation.Client, number uint64,
	step func(*workstation.Round) error,
) {
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error {
			round, err := client.WaitForRound(ctx, number)
			if err != nil {
				return err
			}
			return step(round)
		})
	}
	requireNoError(t, group.Wait())
}

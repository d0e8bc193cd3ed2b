package injector

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/validator"
)

// A Byzantine validator appends its new actions to actionFileName as JSON lines, so they survive a kill.
const (
	actionFileName = "actions.jsonl"
	actionInterval = 100 * time.Millisecond
)

// RunByzantineValidator is the body of ByzantineCommand. It returns when ctx or standard input ends.
func RunByzantineValidator(ctx context.Context, layout localcluster.Layout, index int) error {
	directory := layout.GetValidatorDirectory(index)
	adversary, err := loadAdversary(layout, index)
	if err != nil {
		return err
	}
	configuration, err := config.Load(directory)
	if err != nil {
		return err
	}
	actionFile, err := os.OpenFile(filepath.Join(directory, actionFileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", configuration.ListenAddress)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(followControl(adversary.SetFaults)) }()
	go adversary.RunFlood(ctx)
	go func() {
		for monitor.Sleep(ctx, actionInterval) == nil {
			if actions := adversary.TakeActions(); len(actions) > 0 {
				if err := json.NewEncoder(actionFile).Encode(actions); err != nil {
					stop(err)
				}
			}
		}
	}()
	err = validator.Run(ctx, validator.Options{
		Directory: directory, Listener: adversary.WrapListener(listener), WrapHost: adversary.WrapHost,
		IsLightGateway: founding.IsLightGateway(directory), ReadSchedulerTimes: validator.ReadSchedulerTimes,
	})
	return errors.Join(err, context.Cause(ctx))
}

func loadAdversary(layout localcluster.Layout, index int) (*byzantine.Adversary, error) {
	genesis, err := layout.LoadGenesis()
	if err != nil {
		return nil, err
	}
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(layout.GetValidatorDirectory(index)))
	if err != nil {
		return nil, err
	}
	hospital, _ := localcluster.SplitIndex(index)
	workstationKeys := map[uint32]*identity.PrivateKey{}
	for id, workstation := range genesis.Membership.Workstations {
		if workstation.Hospital == localcluster.GetHospitalName(hospital) {
			if workstationKeys[uint32(id)], err = keyfile.LoadIdentity(layout.GetWorkstationDirectory(id)); err != nil {
				return nil, err
			}
		}
	}
	return byzantine.New(genesis, key, workstationKeys), nil
}

// ReadActions returns what the Byzantine behaviors of validator have done so far.
func (injector *Injector) ReadActions(validator int) (byzantine.Actions, error) {
	content, err := os.ReadFile(filepath.Join(injector.Layout.GetValidatorDirectory(validator), actionFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	total := byzantine.Actions{}
	// The last line may still be incomplete.
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var actions byzantine.Actions
		err = errors.Join(err, json.Unmarshal(line, &actions))
		for kind, counts := range actions {
			for counter, count := range counts {
				total.Add(kind, counter, count)
			}
		}
	}
	return total, err
}

package demo

import (
	"context"
	"encoding/json"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/transport"
)

// logPollInterval applies while validator 0 lacks a checkpoint that others have served to their workstations.
const logPollInterval = 200 * time.Millisecond

// findings is what the log states about the investigation of one round.
type findings struct {
	isComplete  bool
	guiltyNames []string
}

// waitForFindings reads the verified log as the auditor, until the investigation of round has ended.
func waitForFindings(ctx context.Context, layout localcluster.Layout, round uint64) (findings, error) {
	genesis, err := layout.LoadGenesis()
	if err != nil {
		return findings{}, err
	}
	key, err := keyfile.LoadIdentity(layout.GetAuditorDirectory())
	if err != nil {
		return findings{}, err
	}
	hospital := genesis.Membership.Hospitals[0]
	dialer := transport.Dialer{Key: key, SilenceTimeout: checkInTimeout}
	client := apiclient.New(genesis, dialer, hospital.Address, hospital.Key)
	defer client.Close()
	for {
		found, err := fetchFindings(ctx, client, round)
		if err != nil || found.isComplete {
			return found, err
		}
		time.Sleep(logPollInterval)
	}
}

func fetchFindings(ctx context.Context, client *apiclient.Client, round uint64) (found findings, err error) {
	_, head, err := client.GetCheckpoint(ctx)
	if err != nil {
		return found, err
	}
	entries, err := client.GetEntries(ctx, head)
	for _, text := range entries {
		// A verdict has all the fields that are read from the other type.
		var entry auditlog.Verdict
		if json.Unmarshal(text, &entry) != nil || entry.Round != round {
			continue
		}
		switch entry.Type {
		case auditlog.TypeInvestigationEnd:
			found.isComplete = true
		case auditlog.TypeVerdict:
			found.guiltyNames = append(found.guiltyNames, entry.Hospital)
		}
	}
	return found, err
}

package agent

// One process serves all studies of a workstation, because they share its privacy budget and its GPU.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/workstation"
)

// Options configures Run.
type Options struct {
	Directory Directory
	// Study is the only study to serve. If it is empty and StudyConfig has no command, those of config.toml are served.
	Study string
	// StudyConfig overrides config.toml with its fields that are not zero.
	StudyConfig
	// LastRound is the round after which Run returns. With 0 there is none. Each repeated round adds 1.
	LastRound uint64
	// Stdout receives the command's output. Stderr receives its errors and the agent's log, concurrently.
	Stdout, Stderr io.Writer
	// WrapRoundTripper is that of workstation.Config.
	WrapRoundTripper func(http.RoundTripper) http.RoundTripper

	// isDirectoryOwner is set by Run, which locks Directory.
	isDirectoryOwner bool
	// onTrustSaved, if not nil, follows each change of the study's trust.
	onTrustSaved func()
	// listen, if not nil, replaces the trainer's Unix socket in the directory of a study.
	listen func(Directory) net.Listener
}

// Run takes part in rounds until ctx ends, options.LastRound has ended or all studies have, and then returns nil.
// A standby gateway keeps it running after the studies.
func Run(ctx context.Context, options Options) error {
	options.isDirectoryOwner = true
	configuration, err := options.Directory.LoadConfig()
	if err != nil {
		return err
	}
	studies, err := configuration.selectStudies(options)
	if err != nil {
		return err
	}
	// The budget is read under the lock, because an agent that is stopping may still charge it.
	release, err := options.Directory.acquire()
	if err != nil {
		return err
	}
	defer release()
	shared, err := loadClientConfig(options, configuration)
	if err != nil {
		return err
	}
	heldKey := shared.Key.DeriveSecret(heldUpdateKeyLabel)
	if err := options.Directory.removeUnservedUpdates(studies, heldKey, shared.Logger); err != nil {
		shared.Logger.Warn("cannot remove the updates of a study that is not served", "error", err)
	}
	var slots *trainerSlots
	if len(studies) > configuration.MaxRunningTrainers {
		slots = newTrainerSlots(configuration.MaxRunningTrainers, configuration.AllowsTrainerOverlap)
	}
	var agents []*agent
	for index, study := range studies {
		study.onTrustSaved = func() { agents[index].shareGateways(agents) }
		agent, err := newAgent(study, shared)
		if err != nil {
			return err
		}
		defer agent.client.Close()
		agent.slots = slots
		agents = append(agents, agent)
	}
	for _, agent := range agents {
		agent.shareGateways(agents)
	}
	defer startStandbySupervisor(ctx, options, shared.Logger)()
	group, groupContext := errgroup.WithContext(ctx)
	for _, agent := range agents {
		group.Go(func() error { return agent.serveStudy(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	waitWhileStandbyRuns(ctx, options, shared.Logger)
	return nil
}

// serveStudy returns nil once ctx or the study has ended.
func (agent *agent) serveStudy(ctx context.Context) (err error) {
	if agent.Study != "" {
		release, err := agent.Directory.acquireStudy()
		if err != nil {
			return err
		}
		defer release()
	}
	agent.loadAdvanceResult() // A trainer may repeat its update as soon as the socket exists.
	if len(agent.Command) > 0 {
		agent.trainer, err = newCommandTrainer(agent.Options)
	} else {
		agent.trainer, err = newSocketTrainer(agent.Directory, agent.listen, agent.storedResult)
		agent.logger.Info("serving a trainer", "socket", agent.Directory.GetSocketPath())
	}
	if err != nil {
		return err
	}
	defer agent.trainer.close()
	defer agent.slots.withdraw(agent.Study)
	agent.loadHeldUpdate()
	if err := agent.runRounds(ctx); ctx.Err() == nil {
		return agent.Directory.saveConflict(err)
	}
	return nil
}

// FetchModel returns the verified global model of the latest round, which is at least minRound.
func FetchModel(ctx context.Context, directory Directory, minRound uint64) ([]byte, error) {
	options := Options{Directory: directory, Stderr: io.Discard}
	configuration, err := directory.LoadConfig()
	if err != nil {
		return nil, err
	}
	clientConfig, err := loadClientConfig(options, configuration)
	if err != nil {
		return nil, err
	}
	agent, err := newAgent(options, clientConfig)
	if err != nil {
		return nil, err
	}
	defer agent.client.Close()
	round, err := agent.client.WaitForRound(ctx, minRound)
	if err != nil {
		return nil, err
	}
	return round.GetModel(ctx)
}

// loadClientConfig returns what the clients of all studies share.
func loadClientConfig(options Options, configuration Config) (shared workstation.Config, err error) {
	directory := options.Directory
	logOptions := &slog.HandlerOptions{Level: configuration.LogLevel}
	shared = workstation.Config{
		WrapRoundTripper: options.WrapRoundTripper,

		Hospital:       configuration.Hospital,
		Address:        configuration.ValidatorAddress,
		BootstrapPeer:  configuration.BootstrapPeer,
		AllowedPrivacy: configuration.AllowedPrivacy,
		HospitalKey:    configuration.HospitalKey,
		Logger:         slog.New(slog.NewTextHandler(options.Stderr, logOptions)),
	}
	genesisFile, err := textfile.ReadFile(config.ResolvePath(string(directory), configuration.GenesisPath))
	if err != nil {
		return shared, fmt.Errorf("read genesis_path: %w", err)
	}
	var genesisErr, keyErr error
	shared.Genesis, genesisErr = workstation.ParseGenesis(genesisFile)
	shared.Key, keyErr = workstation.LoadKey(string(directory))
	shared.Accountant, err = directory.loadAccountant(configuration)
	return shared, errors.Join(genesisErr, keyErr, err)
}

// newAgent returns the agent of options.Study, whose Directory is that of the study.
func newAgent(options Options, clientConfig workstation.Config) (*agent, error) {
	root := options.Directory
	options.Directory = root.GetStudyDirectory(options.Study)
	clientConfig.Study = options.Study
	clientConfig.SaveTrust = options.saveTrust
	if options.isDirectoryOwner {
		clientConfig.DownloadDirectory = options.Directory.getDownloadsPath()
	}
	clientConfig.RelatedTrust = root.readLatestTrust(options.Study)
	if options.Study != "" {
		clientConfig.Logger = clientConfig.Logger.With("study", options.Study)
	}
	client, err := options.Directory.newClient(clientConfig)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", root.joinPath(config.FileName), err)
	}
	return &agent{
		Options: options, logger: clientConfig.Logger, client: client, ledgerID: clientConfig.Genesis.GetLedgerID(),
		heldKey: clientConfig.Key.DeriveSecret(heldUpdateKeyLabel),
	}, nil
}

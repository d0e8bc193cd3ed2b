package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/descriptors"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/light"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/trustfile"
	"tavora.example/fedledger/internal/validator/dashboard"
	"tavora.example/fedledger/internal/validator/heap"
	"tavora.example/fedledger/internal/validator/server"
	"tavora.example/fedledger/internal/validator/spool"
	"tavora.example/fedledger/internal/wire"
)

// maxWorkingSetBytes holds a round with 40 updates of 5,000,000 parameters. Further updates are spooled.
const maxWorkingSetBytes = 1_000_000_000

// Options selects a validator. Only Directory is required.
type Options struct {
	// Directory holds config.toml and keys/.
	Directory string
	// IsLightGateway runs a standby or the gateway of a member instead.
	IsLightGateway bool
	// Logger replaces the default, which writes to standard error at the configured level.
	Logger *slog.Logger
	// Listener replaces the socket at listen_address. Run closes it.
	Listener net.Listener
	// DashboardListener replaces the socket at dashboard_address.
	DashboardListener net.Listener
	// ProbeAddress, unless it is empty, is the host:port of the health checks without the dashboard.
	ProbeAddress string
	// WrapHost decorates the host that the validator's logic uses. A result that is a MessageObserver also sees
	// each incoming message.
	WrapHost func(host.Host) host.Host
	// ReadSchedulerTimes, if not nil, slows the run clock during an overload. Virtual time needs nil.
	ReadSchedulerTimes func() SchedulerTimes

	probeListener net.Listener
}

// MessageObserver is called on the event loop before a peer's message is handled.
type MessageObserver interface{ ObserveMessage(wire.Message) }

// Run runs a validator. It returns nil once ctx has ended and everything is closed. If the disk fails, it returns a
// *store.Failure, and the data directory stays locked until the process exits. After a store.ErrCorrupt, the next
// process refills the records from peers.
func Run(ctx context.Context, options Options) (err error) {
	if options.Listener != nil {
		defer func() { _ = options.Listener.Close() }()
	}
	settings, err := config.Load(options.Directory)
	if err != nil {
		return err
	}
	nodeConfig, err := LoadNodeConfig(options.Directory, settings)
	if err != nil {
		return err
	}
	// The lock is on the directory itself, so that 'encryption apply' finds it under any path.
	unlockKeys, err := durable.LockDirectory(config.GetKeyDirectory(options.Directory), durable.SharedLock)
	if err != nil {
		return fmt.Errorf("lock the key directory, which 'fedledger encryption apply' may be changing: %w", err)
	}
	defer unlockKeys()
	if nodeConfig.Logger = options.Logger; options.Logger == nil {
		nodeConfig.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: settings.LogLevel}))
	}
	nodeConfig.IsFirstStartForbidden = !config.IsFirstStartAllowed(options.Directory)
	if !nodeConfig.IsFirstStartForbidden {
		nodeConfig.ForbidFirstStart = func() error { return config.ForbidFirstStart(options.Directory) }
	}
	disk, err := openStore(config.ResolvePath(options.Directory, settings.DataDirectory), nodeConfig.Logger)
	if err != nil {
		return err
	}
	defer func() {
		// After corruption, Close reports whether the next start will quarantine the records.
		closeErr := disk.Close()
		if err == nil || errors.Is(err, store.ErrCorrupt) {
			err = closeErr
		}
	}()
	if settings.PprofAddress != "" {
		stopProfiler, err := startProfiler(settings.PprofAddress)
		if err != nil {
			return err
		}
		defer stopProfiler()
	}
	if options.Listener == nil {
		if options.Listener, err = net.Listen("tcp", settings.ListenAddress); err != nil {
			return fmt.Errorf("listen_address: %w", err)
		}
		defer func() { _ = options.Listener.Close() }()
	}
	if options.ProbeAddress != "" {
		if options.probeListener, err = net.Listen("tcp", options.ProbeAddress); err != nil {
			return fmt.Errorf("--probe-address: %w", err)
		}
		defer func() { _ = options.probeListener.Close() }()
	}
	return runNode(ctx, options, settings, nodeConfig, disk)
}

// LoadNodeConfig reads the keys, the genesis file and the initial model.
func LoadNodeConfig(directory string, settings config.Config) (loaded core.Config, err error) {
	if loaded.Key, err = keyfile.LoadIdentity(config.GetKeyDirectory(directory)); err != nil {
		return loaded, err
	}
	// A validator without a share key, as after a restore, announces a new one.
	if loaded.ShareKeys, err = keyfile.LoadShareKeys(config.GetKeyDirectory(directory)); err != nil &&
		!errors.Is(err, os.ErrNotExist) {
		return loaded, err
	}
	loaded.ShareKeyStore, loaded.ShareKeyLifetime = keyfile.ShareKeyStore(config.GetKeyDirectory(directory)),
		time.Duration(settings.ShareKeyLifetime)
	if loaded.BootstrapPeer, err = auditlog.ParseValidator(settings.BootstrapPeer); err != nil {
		return loaded, err
	}
	loaded.TimeoutFactor = settings.TimeoutFactor
	loaded.TrustStore = trustfile.Directory(directory)
	loaded.ReleaseStore = trustfile.Directory(directory)
	genesisPath := config.ResolvePath(directory, settings.GenesisPath)
	genesisFile, err := textfile.ReadFile(genesisPath)
	if err != nil {
		return loaded, fmt.Errorf("genesis_path ('fedledger genesis install' creates the file): %w", err)
	}
	if loaded.Genesis, err = membership.ParseGenesis(genesisFile); err != nil {
		return loaded, fmt.Errorf("%s: %w", genesisPath, err)
	}
	if settings.InitialModelPath != "" {
		if loaded.InitialModel, err = os.ReadFile(config.ResolvePath(directory,
			settings.InitialModelPath)); err != nil {
			return loaded, fmt.Errorf("initial_model_path: %w", err)
		}
	}
	return loaded, nil
}

// runNode connects a node to the event loop, the network and disk, and runs it until ctx ends or a part fails.
func runNode(
	ctx context.Context, options Options, settings config.Config, nodeConfig core.Config, disk *store.Disk,
) error {
	loop, logger := newEventLoop(context.WithoutCancel(ctx)), nodeConfig.Logger
	defer loop.stop(nil)
	shutdown := &shutdownDelay{
		directory: options.Directory, listenAddress: settings.ListenAddress,
		self: nodeConfig.Key.GetPublicKey(), logger: logger,
	}
	loop.goroutines.Go(func() { shutdown.stopLoopAfter(ctx, loop) })
	tasks := host.NewTaskMonitor(time.Now)
	keyStore := monitoredKeyStore{keyfile.ShareKeyStore(config.GetKeyDirectory(options.Directory)), tasks}
	keyStore.finishDeletions()
	nodeConfig.Tasks, nodeConfig.ShareKeyStore = tasks, keyStore
	var logic node.Core // Only the loop uses it.
	dataDirectory := config.ResolvePath(options.Directory, settings.DataDirectory)
	// Messages have their own spool, so that faulty members cannot use up the files for updates.
	messageSpool := spool.New(dataDirectory, descriptors.GetShares().MessageFiles, logger, tasks)
	starvation := &starvationMonitor{}
	meshConfig := transport.MeshConfig{
		Key: nodeConfig.Key, Logger: logger, TimeoutFactor: settings.TimeoutFactor, Limits: newLinkLimits(settings),
		IsStarved:    starvation.isSaturated, // The peers may be starved on the same machine.
		IsDialOnly:   options.IsLightGateway,
		NewSpoolFile: func() transport.SpoolFile { return messageSpool.NewFile(custody.MinFreeDiskBytes) },
	}
	if !options.IsLightGateway {
		meshConfig.HandleDepartureProof = func(proof []byte) {
			loop.post(classClient, func() { logic.(*node.Node).HandleDepartureProof(proof) })
		}
	}
	meshConfig.HandleRejection = func(key identity.PublicKey) {
		loop.post(classUrgent, func() { logic.HandlePeerRejection(key) })
	}
	mesh, err := loop.connectMesh(meshConfig,
		func(from identity.PublicKey, message wire.Message) {
			if observer, isObserver := nodeConfig.Host.(MessageObserver); isObserver {
				observer.ObserveMessage(message)
			}
			logic.HandleMessage(from, message)
		},
		func(key identity.PublicKey) { logic.HandlePeerConnected(key) },
		func(key identity.PublicKey, version int) { logic.HandlePeerVersion(key, version) })
	if err != nil {
		return err
	}
	defer mesh.Close()
	clients := &server.Server{
		Post: func(account any, event func()) { loop.postFrom(account, classClient, event) },
		OpenSession: func(key identity.PublicKey, reserve protocol.MemoryReserver) server.Session {
			opened := logic.OpenSession(key)
			opened.ReserveMemory = reserve
			return opened
		},
		GetEgressBytes: mesh.GetEgressBytes,
		Tasks:          tasks,
		GetChunkCount:  mesh.GetChunkCount,
		Timeouts:       server.GetDefaultTimeouts(),
		TimeoutFactor:  settings.TimeoutFactor,
		IsStarved:      starvation.isStarved,
	}
	acceptor := transport.NewAcceptor(transport.AcceptorConfig{
		Mesh: mesh, ServeClient: clients.ServeClient, Logger: logger, Tasks: tasks,
	})

	watch := &syncWatch{Store: disk}
	nodeConfig.Host, nodeConfig.Store = loop, watch
	nodeConfig.IsDiskStalled = watch.isStalled
	if options.WrapHost != nil {
		nodeConfig.Host = options.WrapHost(loop)
	}
	nodeConfig.RunClock = &starvation.clock
	if options.ReadSchedulerTimes != nil {
		loop.runGuarded(func() { starvation.sampleTimes(loop, options.ReadSchedulerTimes) })
	}
	nodeConfig.ReadCPUTimes = readCPUTimes
	nodeConfig.MeasureFreeDiskBytes = func() (uint64, error) {
		availableBytes, _, err := store.MeasureSpace(dataDirectory)
		return availableBytes, err
	}
	nodeConfig.Spool = spool.New(dataDirectory, descriptors.GetShares().SpoolFiles, logger, tasks)
	nodeConfig.WorkingSetBytes = min(maxWorkingSetBytes, heap.GetMaxReserveBytes())
	nodeConfig.ReportReadiness = func(isReady bool) {
		clients.ReportReadiness(isReady)
		acceptor.ReportReadiness(isReady)
	}
	reserves := core.Reserves{}
	nodeConfig.SetAccess = func(access *core.Access) {
		shutdown.recordAddress(access)
		acceptor.SetPolicy(newLimitPolicy(access, nodeConfig.Key.GetPublicKey()))
		acceptor.SetFormerKeys(access)
		acceptor.SetAccess(access.Peers, access.MaxBodyBytes, access.IsClient)
		// The peak of a round includes its garbage, whose pages would otherwise be faulted in again in each round.
		heap.Reserve(heap.AddGarbage(reserves.UpdateReserve(access, nodeConfig.WorkingSetBytes)))
		heap.KeepReserve(access.HasConsecutiveRounds())
	}
	if options.IsLightGateway {
		logic = light.New(nodeConfig, node.MessageTypes)
	} else {
		logic = node.New(nodeConfig)
	}
	// The closures and the dashboard would keep the model, and share keys after their deletion, in memory.
	nodeConfig.InitialModel = nil
	nodeConfig.ShareKeys = nil
	loop.post(classUrgent, func() {
		err := recordDataLoss(disk, dataDirectory)
		if err == nil {
			err = logic.Start()
		}
		if err != nil {
			loop.stop(fmt.Errorf("start validator: %w", err))
			return
		}
		logger.Info("validator started", "listen_address", options.Listener.Addr().String(),
			"key", nodeConfig.Key.GetPublicKey(), "ledger", nodeConfig.Genesis.ComputeLedgerID())
		loop.runGuarded(func() { heap.ReleaseWhenIdle(loop.ctx) })
		if full, hasLog := logic.(*node.Node); hasLog {
			scrubber := &scrubber{loop: loop, core: full, disk: disk, dataDirectory: dataDirectory, logger: logger}
			scrubber.tasks = tasks
			scrubber.openView = scrubber.openCurrentView
			loop.runGuarded(func() { scrubber.scrubPeriodically(time.Duration(settings.ScrubInterval)) })
		}
		loop.runGuarded(func() { loop.stop(acceptor.Serve(loop.ctx, options.Listener)) })
	})
	loop.start()
	inspect := func(visit func(*core.Inspection)) {
		loop.post(classClient, func() {
			inspection := logic.Inspect()
			inspection.Status.EgressBytes = mesh.GetEgressBytes()
			inspection.Status.FailingTasks = tasks.ListFailures()
			loop.runGuarded(func() { visit(inspection) })
		})
	}
	if options.probeListener != nil {
		defer startHTTPServer(options.probeListener, dashboard.NewProbeHandler(inspect))()
	}
	if settings.DashboardAddress != "" {
		stopDashboard := startDashboard(dashboard.Config{
			Address: settings.DashboardAddress, DataDirectory: dataDirectory, Inspect: inspect,
		}, nodeConfig, options.DashboardListener)
		defer stopDashboard()
	}

	select {
	case <-disk.GetFailureSignal():
	case <-loop.ctx.Done():
	}
	if failure := disk.GetFailure(); failure != nil {
		return failure // The loop and its workers may be blocked inside Pebble, so nothing waits for them.
	}
	loop.goroutines.Wait()
	if cause := context.Cause(loop.ctx); !errors.Is(cause, context.Cause(ctx)) {
		return cause
	}
	logger.Info("validator stopped")
	return nil
}

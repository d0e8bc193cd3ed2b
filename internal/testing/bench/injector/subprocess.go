package injector

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/bench/shaping"
)

// The hidden subcommands. Each reads its current state from standard input, as a series of JSON values.
const (
	// ProxyCommand takes proxySettings, inherits its listener, and reads lists of blocked addresses.
	ProxyCommand = "partition-proxy"
	// ByzantineCommand takes the consortium's directory and an index, and reads lists of fault kinds.
	ByzantineCommand = "byzantine-validator"
)

const (
	inheritedListenerDescriptor = 3
	proxyHeaderTimeout          = time.Minute
)

func newControl(command *exec.Cmd) (*json.Encoder, error) {
	input, err := command.StdinPipe()
	return json.NewEncoder(input), err
}

// followControl passes each value on standard input to apply, until the input ends.
func followControl[T any](apply func(T)) error {
	for decoder := json.NewDecoder(os.Stdin); ; {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		apply(value)
	}
}

// newCommand runs under the target's mutex, or before any fault.
func (target *target) newCommand() (command *exec.Cmd, err error) {
	options := target.injector.Options
	command = localcluster.NewValidatorCommand(options.ProductPath, options.Layout, target.index)
	if options.Scenario.MayHaveFault(target.index, scenario.ValidatorFaultKind.IsByzantine) {
		command = exec.Command(options.BenchPath, ByzantineCommand, options.Layout.Directory,
			strconv.Itoa(target.index))
		target.control, err = newControl(command)
	}
	// A validator and its standby share the hospital's proxy, and reach each other without it.
	hospital, _ := localcluster.SplitIndex(target.index)
	if site := target.injector.targets[hospital]; site.proxy != nil {
		local := strings.Join(options.Genesis.Membership.Hospitals[hospital].ListAddresses(), ",")
		command.Env = append(os.Environ(), "HTTPS_PROXY=http://"+site.proxyAddress, "NO_PROXY="+local, "no_proxy=")
	}
	return command, err
}

func (target *target) startProxy(fail func(error)) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	file, err := listener.File()
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	topology := target.injector.getTopology()
	target.gate.Address = topology.Addresses[target.index][0]
	target.gate.Network, err = shaping.Open(topology)
	if err != nil {
		return err
	}
	settings, err := json.Marshal(proxySettings{Topology: topology, Address: target.gate.Address})
	if err != nil {
		return err
	}
	command := exec.Command(target.injector.BenchPath, ProxyCommand, string(settings))
	command.ExtraFiles, command.Env = []*os.File{file}, append(os.Environ(), "GOMAXPROCS=2")
	if target.proxyControl, err = newControl(command); err != nil {
		return err
	}
	target.proxyAddress = listener.Addr().String()
	target.proxy, err = localcluster.StartProcess(command,
		filepath.Join(target.injector.Layout.GetValidatorDirectory(target.index), "proxy.log"), fail)
	return err
}

// RunProxy is the body of ProxyCommand. It returns when ctx or standard input ends.
func RunProxy(ctx context.Context, argument string) error {
	var settings proxySettings
	err := json.Unmarshal([]byte(argument), &settings)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(inheritedListenerDescriptor, "listener"))
	if err != nil {
		return err
	}
	proxy := &partition.Proxy{Destinations: slices.Concat(settings.Topology.Addresses...)}
	proxy.Address = settings.Address
	proxy.Network, err = shaping.Open(settings.Topology)
	if err != nil {
		return err
	}
	ended := make(chan error, 2)
	go func() { ended <- (&http.Server{Handler: proxy, ReadHeaderTimeout: proxyHeaderTimeout}).Serve(listener) }()
	go func() { ended <- followControl(proxy.SetBlocked) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return nil
	}
}

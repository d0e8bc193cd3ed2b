// Package namespaces runs a scenario with each hospital in its own Linux network namespace, so that real TCP flows
// compete in the kernel's queues and lose packets there. It needs root and iproute2.
package namespaces

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// maxHospitalCount follows from the addresses, which hold a hospital's index in one byte.
const maxHospitalCount = 256

// coreAddress is reachable from every hospital, and only through its link.
const coreAddress = "10.205.0.1"

// network connects each hospital through its own router to one core router. The queues are in the hospital's router,
// because the kernel limits what a socket may have in a queue of its own host.
type network struct {
	prefix     string
	namespaces []string
	tunnels    []*os.File
	// err is the first failure of runCommand, which then runs no further command.
	err error
}

func newNetwork(input *scenario.Scenario, congestionControl string) (*network, error) {
	if len(input.Hospitals) > maxHospitalCount {
		return nil, fmt.Errorf("the scenario has %d hospitals, expected at most %d",
			len(input.Hospitals), maxHospitalCount)
	}
	links := &network{prefix: fmt.Sprintf("fedledger-%d-", os.Getpid())}
	core := links.addNamespace(links.getCoreName())
	links.runCommand("ip -n %s address add %s/32 dev lo", core, coreAddress)
	for hospital := range input.Hospitals {
		site := links.addNamespace(links.getSiteName(hospital))
		router := links.addNamespace(site + "-router")
		links.connect(router, site, fmt.Sprint("lan", hospital), fmt.Sprint("10.203.", hospital), congestionControl)
		links.connect(core, router, fmt.Sprint("wan", hospital), fmt.Sprint("10.204.", hospital), congestionControl)
		links.runCommand("ip -n %s route add 10.203.%d.0/24 via 10.204.%[2]d.2", core, hospital)
		if link := input.FindLink(hospital); link != nil {
			links.shapeLink(router, hospital, link)
		}
	}
	if links.err != nil {
		return nil, errors.Join(links.err, links.deleteNamespaces())
	}
	return links, nil
}

// shapeLink puts both delays of link on the uplink, which gives the same round trips with half the copies.
func (links *network) shapeLink(router string, hospital int, link *scenario.Link) {
	uplink := fmt.Sprint("wan", hospital)
	if link.Delay > 0 {
		uplink = fmt.Sprint("delay", hospital)
		source := links.addTunnel(router, uplink)
		destination := links.addTunnel(links.getCoreName(), uplink)
		links.runCommand("ip -n %s route replace default dev %s", router, uplink)
		go copyWithDelay(destination, source, 2*link.Delay.GetDuration())
	}
	for _, device := range []string{fmt.Sprint("lan", hospital), uplink} {
		links.runCommand("tc -n %s qdisc add dev %s root tbf rate %gmbit burst 70kb latency %gs",
			router, device, link.MbitPerSecond, link.Queue)
	}
}

func (links *network) addTunnel(namespace, device string) *os.File {
	if links.err != nil {
		return nil
	}
	temporaryName := fmt.Sprint("delay-", os.Getpid())
	var tunnel *os.File
	if tunnel, links.err = openTunnel(temporaryName); links.err == nil {
		links.tunnels = append(links.tunnels, tunnel)
	}
	links.runCommand("ip link set %s netns %s name %s txqueuelen 10000 up", temporaryName, namespace, device)
	return tunnel
}

func getSiteAddress(hospital int) string { return fmt.Sprintf("10.203.%d.2", hospital) }

func (links *network) getCoreName() string { return links.prefix + "core" }

func (links *network) getSiteName(hospital int) string { return fmt.Sprint(links.prefix, hospital) }

func (links *network) addNamespace(name string) string {
	links.runCommand("ip netns add %s", name)
	if links.err == nil {
		links.namespaces = append(links.namespaces, name)
	}
	links.runCommand("ip -n %s link set lo up", name)
	links.runCommand("ip netns exec %s sysctl -w net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 "+
		"net.ipv4.conf.default.rp_filter=0", name)
	return name
}

// connect joins two namespaces by a pair of devices in subnet.0/24, and makes parent the default route of child.
func (links *network) connect(parent, child, device, subnet, congestionControl string) {
	links.runCommand("ip -n %s link add %s type veth peer name %[2]s netns %s", parent, device, child)
	for index, name := range []string{parent, child} {
		links.runCommand("ip -n %s address add %s.%d/24 dev %s", name, subnet, index+1, device)
		links.runCommand("ip -n %s link set %s up", name, device)
	}
	links.runCommand("ip -n %s route add default via %s.1 congctl %s", child, subnet, congestionControl)
}

func (links *network) runCommand(format string, values ...any) {
	if links.err == nil {
		links.err = runCommandLine(fmt.Sprintf(format, values...))
	}
}

func runCommandLine(line string) error {
	words := strings.Fields(line)
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, output)
	}
	return nil
}

func (links *network) deleteNamespaces() (err error) {
	for _, tunnel := range links.tunnels {
		err = errors.Join(err, tunnel.Close())
	}
	for _, name := range links.namespaces {
		err = errors.Join(err, runCommandLine("ip netns delete "+name))
	}
	return err
}

// newCommand returns a command in namespace. The end of ctx sends it SIGTERM, so that it stops its own children.
func newCommand(ctx context.Context, namespace string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "ip", slices.Concat([]string{"netns", "exec", namespace}, arguments)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

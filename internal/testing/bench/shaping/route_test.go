package shaping

import (
	"bytes"
	"crypto/rand"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// openNetworks returns two views of the same three links of 1 MB/s, as two processes have them.
func openNetworks(t *testing.T) (networks [2]*Network) {
	link := &scenario.Link{MbitPerSecond: 8, Delay: 0.01, Queue: 0.3}
	topology := Topology{
		StatePath: filepath.Join(t.TempDir(), "links"),
		Addresses: [][]string{{"a", "standby"}, {"b"}, {"c"}},
		Links:     []*scenario.Link{link, link, link},
	}
	for index := range networks {
		network, err := Open(topology)
		if err != nil {
			t.Fatal(err)
		}
		networks[index] = network
	}
	return networks
}

func TestRouteToTheOwnStandbyIsEmpty(t *testing.T) {
	if route := openNetworks(t)[0].GetRoute("a", "standby"); len(route) > 0 {
		t.Errorf("the route has %d hops, expected 0", len(route))
	}
}

func requireTransferTime(t *testing.T, route Route, sizeBytes int, expected time.Duration) {
	data := make([]byte, sizeBytes)
	_, _ = rand.Read(data)
	reader, destination := io.Pipe()
	startedAt := time.Now()
	go func() {
		writer := route.NewWriter(destination)
		_, _ = writer.Write(data)
		_ = writer.Close()
	}()
	received, _ := io.ReadAll(reader)
	if actual := time.Since(startedAt); !bytes.Equal(received, data) || (actual-expected).Abs() > expected/20 {
		t.Errorf("%d of %d bytes arrived after %v, expected all after %v", len(received), sizeBytes, actual, expected)
	}
}

func TestSendersOfTwoProcessesShareADownlink(t *testing.T) {
	networks := openNetworks(t)
	synctest.Test(t, func(t *testing.T) {
		var group sync.WaitGroup
		group.Go(func() { requireTransferTime(t, networks[0].GetRoute("a", "c"), 2e6, 4*time.Second) })
		group.Go(func() { requireTransferTime(t, networks[1].GetRoute("b", "c"), 2e6, 4*time.Second) })
		requireTransferTime(t, networks[0].GetRoute("c", "a"), 2e6, 2*time.Second)
		group.Wait()
	})
}

func TestSmallMessageWaitsBehindAFullQueue(t *testing.T) {
	network := openNetworks(t)[0]
	synctest.Test(t, func(t *testing.T) {
		requireTransferTime(t, network.GetRoute("a", "c"), 100, 20*time.Millisecond)
		var group sync.WaitGroup
		group.Go(func() { requireTransferTime(t, network.GetRoute("a", "b"), 2e6, 2*time.Second) })
		time.Sleep(time.Second)
		requireTransferTime(t, network.GetRoute("a", "a"), 100, 0)
		requireTransferTime(t, network.GetRoute("a", "c"), 100, 320*time.Millisecond)
		group.Wait()
	})
}

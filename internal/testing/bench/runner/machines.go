package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
)

// startDelay lets the start time reach a machine whose link has a full queue.
const startDelay = 3 * time.Second

// machineList holds the address of each machine's endpoint.
type machineList []string

func fetchPath(ctx context.Context, endpoint, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+endpoint+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("machine %s: %w", endpoint, err)
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("machine %s: status %d: %s", endpoint, response.StatusCode, content)
	}
	return content, err
}

// waitUntilReady also waits for a machine that does not listen yet.
func waitUntilReady(ctx context.Context, endpoint string) error {
	deadline := time.Now().Add(localcluster.ReadyTimeout)
	for {
		_, err := fetchPath(ctx, endpoint, readyPath)
		_, isUnreachable := errors.AsType[*net.OpError](err)
		if !isUnreachable || time.Now().After(deadline) || monitor.Sleep(ctx, exportRetryInterval) != nil {
			return err
		}
	}
}

// startRun gives all machines one start time, once each is ready.
func (machines machineList) startRun(ctx context.Context) error {
	waiting, waitContext := errgroup.WithContext(ctx)
	for _, endpoint := range machines {
		waiting.Go(func() error { return waitUntilReady(waitContext, endpoint) })
	}
	if err := waiting.Wait(); err != nil {
		return err
	}
	return machines.notifyAll(ctx, startPath+time.Now().Add(startDelay).UTC().Format(time.RFC3339Nano))
}

func (machines machineList) notifyAll(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, endpointTimeout)
	defer cancel()
	var group errgroup.Group
	for _, endpoint := range machines {
		group.Go(func() error {
			_, err := fetchPath(ctx, endpoint, path)
			return err
		})
	}
	return group.Wait()
}

// downloadParts returns one part for each machine. That of a machine which fails, or ends more than timeout after the
// first one, holds only the reason.
func (machines machineList) downloadParts(ctx context.Context, source *plan, timeout time.Duration) []*record.Part {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTimer := sync.OnceFunc(func() {
		time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no part within %v of the first machine's", timeout)) })
	})
	parts := make([]*record.Part, len(machines))
	var group sync.WaitGroup
	for index, endpoint := range machines {
		group.Go(func() {
			content, err := fetchPath(ctx, endpoint, partPath)
			if err == nil {
				parts[index], err = record.DecodePart(bytes.NewReader(content))
			}
			if err != nil {
				parts[index] = &record.Part{Ledger: source.genesis.ComputeLedgerID(), Failure: err.Error()}
			} else {
				startTimer()
			}
		})
	}
	group.Wait()
	return parts
}

package agent

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/ratednet"
)

// sharedDownlink limits the rate at which all connections of several agents receive.
type sharedDownlink struct {
	startedAt time.Time
	mutex     sync.Mutex
	queue     ratednet.Queue
}

type limitedRoundTripper struct {
	inner http.RoundTripper
	link  *sharedDownlink
}

func (limited limitedRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := limited.inner.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		response.Body = limitedConnection{response.Body.(io.ReadWriteCloser), limited.link}
	}
	return response, err
}

type limitedConnection struct {
	io.ReadWriteCloser
	link *sharedDownlink
}

func (connection limitedConnection) Read(buffer []byte) (int, error) {
	count, err := connection.ReadWriteCloser.Read(buffer)
	link := connection.link
	link.mutex.Lock()
	_, end := link.queue.EnqueueBytes(time.Since(link.startedAt), count)
	link.mutex.Unlock()
	time.Sleep(time.Until(link.startedAt.Add(end)))
	return count, err
}

// installFrozenModel replaces the model with one that also has a kept tensor of backboneBytes.
func (cluster *testCluster) installFrozenModel(backboneBytes int) {
	file, err := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "weight", DType: safetensors.F32, Shape: []int{2}, Data: make([]byte, 8)},
		{Name: "backbone", DType: "I8", Shape: []int{backboneBytes}, Data: make([]byte, backboneBytes)},
	}})
	requireNoError(cluster.t, err)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	requireNoError(cluster.t, err)
	file, err = manifest.Canonicalize(file)
	requireNoError(cluster.t, err)
	round := cluster.applyChangeWithFile(governance.NewModelChange(manifest, file), file)
	requireNoError(cluster.t, cluster.newOperator(0).WaitForRoundEnd(cluster.t.Context(), round))
}

// startAgentOnDownlink is startAgent for a workstation that receives through link.
func (cluster *testCluster) startAgentOnDownlink(index int, link *sharedDownlink) (stop func()) {
	options := Options{
		Directory: cluster.getDirectory(index), Stdout: io.Discard, Stderr: io.Discard,
		WrapRoundTripper: func(inner http.RoundTripper) http.RoundTripper {
			return limitedRoundTripper{cluster.firewalls[index].WrapRoundTripper(inner), link}
		},
		listen: cluster.newTrainerListener(index),
	}
	return cluster.startInBackground(func(ctx context.Context) error { return Run(ctx, options) })
}

func (cluster *testCluster) countReceipts(index int) (count int) {
	for record, err := range cluster.getDirectory(index).IterateRecords(0) {
		requireNoError(cluster.t, err)
		if record.Receipt != nil {
			count++
		}
	}
	return count
}

// describeMissingCredit returns the outcome of workstation index in round, which must have been published.
func (cluster *testCluster) describeMissingCredit(index int, round uint64) error {
	record := cluster.waitForResult(index, round)
	if !record.Result.IsPublished {
		cluster.t.Fatalf("round %d has the result %+v, expected a published model", round, record.Result)
	}
	return fmt.Errorf("workstation %d has no credit, and the outcome %q in round %d: %s",
		index, record.Outcome, round, record.Reason)
}

// checkFirstDownloads starts the agents of hospital 0 startInterval apart, and returns an error unless each earns a
// credit. One download takes 2 s of the submit_timeout of 4 s, and all of them together 8 s.
func checkFirstDownloads(t *testing.T, startInterval time.Duration) error {
	const agentCount, backboneBytes, timeout = 4, 4 << 20, 36 * time.Second
	cluster := newTestCluster(t, agentCount, 2*time.Second, 4*time.Second)
	cluster.installFrozenModel(backboneBytes)
	// These workstations of the other hospitals suffice to publish each round, so the model keeps changing.
	for _, index := range []int{agentCount, agentCount + 1, 2 * agentCount, 2*agentCount + 1, 3 * agentCount} {
		cluster.startTrainingAgent(index)
	}
	link := &sharedDownlink{startedAt: time.Now(), queue: ratednet.Queue{BytesPerSecond: backboneBytes / 2}}
	for index := range agentCount {
		cluster.startAgentOnDownlink(index, link)
		cluster.startTrainer(index)
		time.Sleep(startInterval)
	}
	for index := 0; index < agentCount; {
		if cluster.countReceipts(index) > 0 {
			index++
		} else if time.Since(link.startedAt) < timeout {
			time.Sleep(time.Second)
		} else {
			return cluster.describeMissingCredit(index, 5)
		}
	}
	return nil
}

func TestAgentsThatStartTogetherFinishTheirFirstDownload(t *testing.T) {
	t.Parallel()
	t.Run("staggered", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkFirstDownloads(t, 5*time.Second)) })
	})
	t.Run("simultaneous", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkFirstDownloads(t, 0)) })
	})
}

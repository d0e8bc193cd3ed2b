package agent

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ratednet"
)

func (link *sharedDownlink) getTotalBytes() int {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.queue.TotalBytes
}

// checkResumedDownload restarts an agent in the download of a model of about modelBytes.
func (cluster *testCluster) checkResumedDownload(modelBytes int) error {
	t := cluster.t
	link := &sharedDownlink{startedAt: time.Now(), queue: ratednet.Queue{BytesPerSecond: modelBytes / 4}}
	stopAgent := cluster.startAgentOnDownlink(0, link)
	stopTrainer := cluster.startTrainer(0)
	waitUntil(t, "3/4 of the model have arrived", func() bool { return link.getTotalBytes() > modelBytes*3/4 })
	stopTrainer()
	stopAgent()
	cluster.startAgentOnDownlink(0, link)
	_, _, err := cluster.newSocketClient(0).fetchTask(t.Context(), 0)
	requireNoError(t, err)
	if actual, limit := link.getTotalBytes(), modelBytes*3/2; actual > limit {
		return fmt.Errorf("the agent has received %d bytes, expected at most %d", actual, limit)
	}
	return nil
}

func TestRestartedAgentResumesItsDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const backboneBytes = 4 << 20
		cluster := newTestCluster(t, 1, 2*time.Second, 8*time.Second)
		cluster.installFrozenModel(backboneBytes)
		requireNoError(t, cluster.checkResumedDownload(backboneBytes))
	})
}

func TestRestartedAgentResumesAModelWithoutKeptTensors(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const parameterCount = 1 << 20
		cluster := &testCluster{t: t, trainerAddresses: map[int]string{}, extraZeroCount: parameterCount}
		cluster.foundConsortium(1, 10*time.Second, 10*time.Second, nil)
		knownissue.ExpectFailure(t, "the own gateway sends such a model in one response", func() error {
			return cluster.checkResumedDownload(4 * parameterCount)
		})
	})
}

package agent

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/ratednet"
)

func (link *sharedDownlink) getTotalBytes() int {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.queue.TotalBytes
}

func TestRestartedAgentResumesItsDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const backboneBytes = 4 << 20
		cluster := newTestCluster(t, 1, 2*time.Second, 8*time.Second)
		cluster.installFrozenModel(backboneBytes)
		link := &sharedDownlink{startedAt: time.Now(), queue: ratednet.Queue{BytesPerSecond: backboneBytes / 4}}
		stopAgent := cluster.startAgentOnDownlink(0, link)
		stopTrainer := cluster.startTrainer(0)
		waitUntil(t, "3/4 of the model have arrived", func() bool { return link.getTotalBytes() > backboneBytes*3/4 })
		stopTrainer()
		stopAgent()
		cluster.startAgentOnDownlink(0, link)
		_, _, err := cluster.newSocketClient(0).fetchTask(t.Context(), 0)
		requireNoError(t, err)
		if actual, limit := link.getTotalBytes(), backboneBytes*3/2; actual > limit {
			t.Errorf("the agent has received %d bytes, expected at most %d", actual, limit)
		}
	})
}

package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
)

// stallingDisk defers the completion of each job that syncs until *resumeAt. Timers and messages go on.
type stallingDisk struct {
	host.Host
	store.Store
	resumeAt  *time.Time
	hasSynced bool
}

func (disk *stallingDisk) WriteSynced(batch *store.Batch) {
	disk.hasSynced = true
	disk.Store.WriteSynced(batch)
}

func (disk *stallingDisk) WriteBlob(name string, parts ...[]byte) {
	disk.hasSynced = true
	disk.Store.WriteBlob(name, parts...)
}

func (disk *stallingDisk) Go(work func() func()) {
	disk.Host.Go(func() func() {
		disk.hasSynced = false
		completion := work()
		if !disk.hasSynced || completion == nil {
			return completion
		}
		return func() { suspendableHost{disk.Host, disk.resumeAt}.runWhenResumed(completion) }
	})
}

func newStallingCluster(t *testing.T) *outageCluster {
	cluster := newOutageCluster(t)
	for _, validator := range cluster.Validators[:outageTargetCount] {
		validator.AdjustConfig = func(config *core.Config) {
			disk := &stallingDisk{Host: config.Host, Store: config.Store, resumeAt: &cluster.resumeAt}
			config.Host = disk
			config.Store = disk
		}
		restartValidator(cluster.Cluster, validator.Index)
		cluster.WaitUntil("readiness", validator.Core.IsReady)
	}
	return cluster
}

// stallDisks blocks the syncs of f+1 validators for duration, from 5 s before deadline. It calls send 1 s before that.
func (cluster *outageCluster) stallDisks(deadline time.Time, duration time.Duration, send func()) {
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 5*time.Second)
	cluster.resumeAt = cluster.GetTime().Add(duration)
	cluster.RunAfter(4*time.Second, send)
	cluster.RunFor(duration)
}

func TestStalledDisksCostNoCredit(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{14 * time.Second, 20 * time.Second, 90 * time.Second, 5 * time.Minute} {
		t.Run("upload/duration="+duration.String(), func(t *testing.T) {
			cluster := newStallingCluster(t)
			expected, deadline := cluster.startUploads()
			cluster.stallDisks(deadline, duration, cluster.startActiveUploads)
			cluster.RequirePublished(expected...)
		})
		t.Run("check-in/duration="+duration.String(), func(t *testing.T) {
			cluster := newStallingCluster(t)
			cluster.CheckIn(cluster.Workstations[1])
			cluster.RunFor(100 * time.Millisecond)
			punctual := cluster.active[outageTargetCount]
			punctual.Prepare(punctual.Home)
			deadline := cluster.Validators[0].Node.Inspect().Deadline
			cluster.stallDisks(deadline, duration, func() { punctual.StartCheckIn(punctual.Home) })
			cluster.RequireSuccess(punctual)
		})
	}
}

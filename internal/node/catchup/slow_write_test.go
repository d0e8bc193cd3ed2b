package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const blobWriteDuration = 3 * time.Second

// slowBlobStore delays the completion of each job that writes a blob by blobWriteDuration.
type slowBlobStore struct {
	host.Host
	store.Store
	writeCount int
}

func (disk *slowBlobStore) WriteBlob(name string, parts ...[]byte) {
	disk.writeCount++
	disk.Store.WriteBlob(name, parts...)
}

func (disk *slowBlobStore) Go(work func() func()) {
	disk.Host.Go(func() func() {
		previousCount := disk.writeCount
		completion := work()
		if disk.writeCount == previousCount || completion == nil {
			return completion
		}
		return func() { disk.After(blobWriteDuration, completion) }
	})
}

func TestInitialModelIsNotFetchedWhileItIsWritten(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	validator := cluster.Validators[3]
	blobName := artifact.GetBlobName(cluster.Genesis.Model)
	validator.Stop()
	validator.Disk.DeleteBlob(blobName)
	validator.AdjustConfig = func(config *core.Config) {
		disk := &slowBlobStore{Host: config.Host, Store: config.Store}
		config.Host = disk
		config.Store = disk
	}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifactRequest {
			t.Errorf("validator %d asked validator %d for an artifact, expected no request", envelope.From, envelope.To)
		}
	}
	validator.Start()
	cluster.RunFor(2 * blobWriteDuration)
	if data, _ := validator.Disk.ReadBlob(blobName); wire.HashBytes(data) != cluster.Genesis.Model {
		t.Errorf("blob %s has %d bytes, expected the initial model", blobName, len(data))
	}
}

package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// All durations are on the simulated clock.
func TestArtifactsThatAllValidatorsLostDelayNoOther(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	var current wire.Digest
	for range 6 {
		current = cluster.RunRound(cluster.Workstations...).ModelDigest
	}
	cluster.RunFor(2 * time.Second)
	for _, validator := range cluster.Validators {
		validator.Stop()
		for _, name := range validator.Disk.ListBlobs("artifacts-v1") {
			if name != current.String() {
				validator.Disk.DeleteBlob("artifacts-v1/" + name)
			}
		}
	}
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	cluster.RunFor(30 * time.Second)
	var requested []wire.Digest
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 3 && envelope.Message.Kind == wire.KindArtifactRequest {
			requested = append(requested, nodetest.Decode[artifact.Request](envelope.Message.Header).Digest)
		}
		// Validator 3 cannot compute the next model, and so must fetch its aggregate.
		kind := envelope.Message.Kind
		envelope.IsDropped = envelope.To == 3 && (kind == wire.KindShardSum || kind == wire.KindStripeDigest)
	}
	cluster.RunFor(10 * time.Second)
	if count := len(requested); count == 0 || count > 21 {
		t.Errorf("validator 3 sent %d requests in 10s, expected 1 to 21", count)
	}
	current = cluster.RunRound(cluster.Workstations[:6]...).ModelDigest
	cluster.RunFor(3 * time.Second)
	if _, isStored := cluster.Validators[3].Disk.ReadBlob(artifact.GetBlobName(current)); !isStored {
		t.Errorf("validator 3 lacks the new model after %d requests", len(requested))
	}
}

func TestEachMissingArtifactIsRequestedOnce(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	for range 3 {
		cluster.RunRound(cluster.Workstations...)
	}
	cluster.RunFor(2 * time.Second)
	validator := cluster.Validators[3]
	validator.Stop()
	names := validator.Disk.ListBlobs("artifacts-v1")
	for _, name := range names {
		validator.Disk.DeleteBlob("artifacts-v1/" + name)
	}
	requestCounts := map[string]int{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifactRequest {
			requestCounts[nodetest.Decode[artifact.Request](envelope.Message.Header).Digest.String()]++
		}
	}
	validator.Start()
	cluster.RunFor(10 * time.Second)
	for name, count := range requestCounts {
		if count != 1 {
			t.Errorf("the validator sent %d requests for artifact %s, expected 1", count, name)
		}
	}
	if count := len(validator.Disk.ListBlobs("artifacts-v1")); count != len(names) {
		t.Errorf("the validator holds %d artifacts, expected %d", count, len(names))
	}
}

package catchup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// newLargeStudyCluster returns one whose studies have manifests of 11 MB in all, and the size of its snapshot.
func newLargeStudyCluster(t *testing.T) (*nodetest.Cluster, int) {
	cluster := nodetest.NewCluster(t, 4, 2, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
	})
	manifest := &model.Manifest{}
	for index := range 190 {
		manifest.Tensors = append(manifest.Tensors, model.TensorSpec{
			Name: fmt.Sprint(strings.Repeat("a", 960), index), DType: safetensors.F32, Shape: []int{1},
			Rule: model.Averaged,
		})
	}
	file := manifest.NewZeroFile()
	manifest, err := model.InferManifest(file, model.InferOptions{})
	cluster.RequireNoError(err)
	for index := range 60 {
		participants := []string{"hospital-0", "hospital-1", "hospital-2"}
		plan := membership.Plan{
			Name: fmt.Sprint("study-", index), CollusionLimit: 1, Participants: participants, Lead: participants[0],
		}
		change := governance.NewStudyChange(plan, manifest, file, map[string]string{"privacy": "exact"}, nil)
		cluster.ApproveUpload(change, file)
		cluster.WaitUntil("the study", func() bool { return len(cluster.GetSnapshot().Membership.Studies) > index })
	}
	cluster.RunRound(cluster.Workstations...)
	return cluster, cluster.Validators[0].Access.Context.EncodedSnapshot.GetSizeBytes()
}

// dropBlocks keeps the ledger's messages from lagging until that has left its round.
func dropBlocks(cluster *nodetest.Cluster, lagging *nodetest.Validator) {
	intercept, round := cluster.Intercept, lagging.Node.GetStatus().Round
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		intercept(envelope)
		if envelope.To == lagging.Index && envelope.Message.Kind.IsLedger() {
			envelope.IsDropped = lagging.Node == nil || lagging.Node.GetStatus().Round == round
		}
	}
}

// runUntilCaughtUp runs rounds without lagging's workstations, and returns an error unless it reaches one in time.
func runUntilCaughtUp(cluster *nodetest.Cluster, lagging *nodetest.Validator, timeout time.Duration) error {
	for end := cluster.Elapsed + timeout; cluster.Elapsed < end; {
		// The absent workstation makes each round last its check_in_timeout.
		result := cluster.RunRound(cluster.Workstations[:5]...)
		if status := lagging.Node.GetStatus(); status.IsReady && status.Round >= result.Round {
			return nil
		}
	}
	return fmt.Errorf("the validator is in round %d after %v, expected round %d",
		lagging.Node.GetStatus().Round, timeout, cluster.GetSnapshot().Domain.Round)
}

func TestSnapshotTransferRepeatsNoPart(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, answerBytes = 1_250_000, 5 << 20
	cluster, snapshotBytes := newLargeStudyCluster(t)
	lagging := cluster.Validators[3]
	lagging.Stop()
	for range 4 {
		cluster.RunRound(cluster.Workstations[:5]...)
	}
	downlink := cluster.LimitDownlink(wire.KindSnapshot, linkBytesPerSecond, lagging)
	lagging.Start()
	dropBlocks(cluster, lagging)
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, 10*time.Second))
	if actual := downlink.TotalBytes; actual == 0 || actual > snapshotBytes/100 {
		t.Errorf("after an outage the snapshot takes %d of %d bytes, expected at most 1%%", actual, snapshotBytes)
	}

	lagging.Stop()
	lagging.Disk = memorystore.New()
	downlink = cluster.LimitDownlink(wire.KindSnapshot, linkBytesPerSecond, lagging)
	lagging.Start()
	dropBlocks(cluster, lagging)
	cluster.WaitUntil("a stored part", func() bool { return len(lagging.Disk.ListBlobs("snapshot-parts-v1")) > 0 })
	cluster.RunFor(100 * time.Millisecond)
	lagging.Stop()
	cluster.RunRound(cluster.Workstations[:5]...)
	cluster.RunFor(5 * time.Second) // The link drains.
	lagging.Start()
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, 20*time.Second))
	if actual := downlink.TotalBytes; actual > snapshotBytes+answerBytes {
		t.Errorf("with a restart the snapshot takes %d of %d bytes, expected at most one answer of %d more",
			actual, snapshotBytes, answerBytes)
	}
	cluster.RunFor(time.Second)
	if names := lagging.Disk.ListBlobs("snapshot-parts-v1"); len(names) > 0 {
		t.Errorf("the disk holds the parts %v after the transfer, expected none", names)
	}

	// Validator 0 omits parts that were not stated as held, and the others state false digests of them.
	lagging.Stop()
	lagging.Disk = memorystore.New()
	lagging.Start()
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindSnapshot || envelope.From == 2 {
			return
		}
		header := nodetest.Decode[catchup.SnapshotHeader](envelope.Message.Header)
		if len(header.PartDigests) > 0 {
			header.PartDigests[0] ^= byte(envelope.From)
			body := wire.Encode(make([][]byte, len(header.PartDigests)/len(wire.Digest{})))
			envelope.Message = wire.NewMessage(wire.KindSnapshot, header).WithBody(body)
		}
	}
	dropBlocks(cluster, lagging)
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, 10*time.Second))
}

package recorder

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/logstore"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/nodetest"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

type storedValue struct {
	Key, Value []byte
	IsBlob     bool
}

type stop struct {
	Name               string
	Disks, SyncedDisks [][]int
	LogSize            int
}

type recording struct {
	Charter membership.Charter
	Values  []storedValue
	Stops   []stop
	Entries [][]byte
	indexes map[string]int
}

func (recording *recording) addValue(value storedValue) int {
	encoding := string(wire.Encode(value))
	if _, isKnown := recording.indexes[encoding]; !isKnown {
		recording.indexes[encoding] = len(recording.Values)
		recording.Values = append(recording.Values, value)
	}
	return recording.indexes[encoding]
}

func (recording *recording) addDisk(disk *store.Memory) (indexes []int) {
	disk.Scan(nil, []byte{255}, func(key, value []byte) bool {
		indexes = append(indexes, recording.addValue(storedValue{Key: key, Value: value}))
		return true
	})
	for _, directory := range []string{"artifacts-v1/", "custody-v1/"} {
		for _, name := range disk.ListBlobs(directory) {
			data, _ := disk.ReadBlob(directory + name)
			indexes = append(indexes, recording.addValue(storedValue{[]byte(directory + name), data, true}))
		}
	}
	return indexes
}

// addStop records the disks of cluster, if any has changed.
func (recording *recording) addStop(cluster *nodetest.Cluster) {
	status := cluster.Validators[1].Node.GetStatus()
	current := stop{Name: fmt.Sprintf("round=%d,%v", status.Round, status.Phase)}
	for _, validator := range cluster.Validators {
		synced := validator.Disk.Clone()
		synced.Crash()
		current.Disks = append(current.Disks, recording.addDisk(validator.Disk))
		current.SyncedDisks = append(current.SyncedDisks, recording.addDisk(synced))
		current.LogSize = max(current.LogSize, int(logstore.New(validator.Disk).GetCompleteSize()))
	}
	if count := len(recording.Stops); count == 0 || !reflect.DeepEqual(recording.Stops[count-1].Disks, current.Disks) {
		recording.Stops = append(recording.Stops, current)
	}
}

// Round 2 has two proposals, a revocation and a dropout, and ends the epoch; each state of its disks is recorded.
// Validator 0 then stops, and the others are recorded in the next round and three rounds later.
func TestRecordDisks(t *testing.T) {
	cluster := nodetest.NewCluster(t, 5, 3)
	recorded := &recording{Charter: cluster.Genesis.Charter, indexes: map[string]int{}}
	recorded.addStop(cluster)
	cluster.RunRound(cluster.Workstations...)
	isSampling := true
	var sample func()
	sample = func() {
		if isSampling {
			recorded.addStop(cluster)
			cluster.RunAfter(nodetest.Latency, sample)
		}
	}
	sample()
	submitAction := func(index int, action governance.Action) {
		validator := cluster.Validators[index]
		response := validator.Call(validator.Key, protocol.Request{Operation: protocol.SubmitAction, Action: &action})
		if response.Refusal != nil || response.Outcome.Refusal != "" {
			t.Fatalf("action %+v gets %+v", action, response)
		}
		cluster.RunFor(4 * nodetest.Latency)
	}
	propose := func(change governance.Change) {
		expiry := cluster.GetTime().Add(time.Hour).UnixMilli()
		submitAction(0, governance.Action{Propose: &governance.Motion{Change: change, ExpiresUnixMillis: expiry}})
	}
	propose(governance.Change{Kind: governance.SetQuota, Name: "hospital-1", Quota: 9})
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	submitAction(0, governance.Action{Revoke: []string{"workstation-0"}})
	propose(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-4"})
	for index := 1; index <= 3; index++ {
		submitAction(index, governance.Action{Approve: 2})
	}
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.RequirePublished(cluster.Workstations[1:]...)
	cluster.RunFor(time.Second)
	isSampling = false

	cluster.Validators[0].Stop()
	cluster.Validators[4].Stop()
	remaining := cluster.Workstations[3:12]
	for index := range 4 {
		cluster.CheckIn(remaining...)
		cluster.Mask(remaining...)
		cluster.Upload(remaining[:5]...)
		if index%3 == 0 {
			recorded.addStop(cluster)
		}
		cluster.Upload(remaining[5:]...)
		cluster.RequirePublished(remaining...)
	}
	recorded.addStop(cluster)
	recorded.Entries = logstore.New(cluster.Validators[1].Disk).ReadEntries(0, 1<<20)
	writeFixture(t, "disks.cbor.gz", recorded)
}

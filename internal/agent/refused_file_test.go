package agent

import (
	"encoding/binary"
	"strings"
	"testing"

	"tavora.example/fedledger/workstation"
)

func TestContentOfARefusedFileStaysOnTheWorkstation(t *testing.T) {
	const tensor = `{"dtype":"F32","shape":[2],"data_offsets":[0,8]}`
	for name, header := range map[string]string{
		"metadata":    `{"__metadata__":{"files":["patient-17"]},"weight":` + tensor + `}`,
		"tensor name": `{"weight":` + tensor + `,"patient-17":{"dtype":"F32","shape":[0],"data_offsets":[8,8]}}`,
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
				client, _ := startSocketTest(cluster)
				client.requireTask(t, 1)
				trained := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
				client.requireOutcome(t, 1, append(trained, make([]byte, 8)...), workstation.OutcomeRefused)
				cluster.waitForRecord(0, 1, workstation.OutcomeRefused, "patient-17")
				if state := cluster.waitForDashboard("/api/state", `"refused"`); strings.Contains(state, "patient-17") {
					t.Errorf("the dashboard quotes the trained file: %s", state)
				}
			})
		})
	}
}

func TestOversizedUpdateIsRefusedAndEndsTheTask(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		for _, trained := range [][]byte{make([]byte, 2<<20), encodeModel("", 1, 2)} {
			record := client.requireOutcome(t, 1, trained, workstation.OutcomeRefused)
			if !strings.Contains(record.Reason, "has 2097152 bytes") {
				t.Errorf("the reason is %q, expected the size of the first update", record.Reason)
			}
		}
		client.requireTask(t, 2)
		client.requireOutcome(t, 2, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	})
}

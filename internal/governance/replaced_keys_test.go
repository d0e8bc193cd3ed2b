package governance

import (
	"fmt"
	"testing"
)

func TestReplacedKeysOutlastTheRoundAndAreBounded(t *testing.T) {
	ledger := newTestLedger(t, 4)
	hospital := formatHospital(0)
	ledger.requireAccepted(0, newEnrollAction("scanner", "key-0"))
	previous := ledger.finishRound().State
	capacity := replacedKeysPerName * len(ledger.executor.GetOverview(hospital, 0, 0).Workstations)
	for index := range capacity + 1 {
		replacedKey := deriveKey(fmt.Sprint("key-", index))
		ledger.requireAccepted(0, newEnrollAction("scanner", fmt.Sprint("key-", index+1)))
		if previous.ReplacedKeys[hospital].ContainsKey(replacedKey) {
			t.Fatalf("replacement %d has changed the state of the round's snapshot", index)
		}
		previous = ledger.finishRound().State
		keys := ledger.executor.GetOverview(hospital, 0, 0).ReplacedKeys
		isTruncated := index == capacity
		if !keys.ContainsKey(replacedKey) || keys.IsTruncated != isTruncated ||
			keys.ContainsKey(deriveKey("key-0")) == isTruncated {
			t.Fatalf("replacement %d gives %+v, expected the latest %d keys", index, keys, capacity)
		}
	}
}

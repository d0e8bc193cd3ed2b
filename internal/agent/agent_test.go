package agent

import (
	"flag"
	"math"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/workstation"
)

var soakRoundCount = flag.Uint64("soak-rounds", 80, "the number of rounds of TestSoakKeepsResourcesFlat")

func TestRestartRecoversTheReceiptOfAnInterruptedRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		stopAgent := cluster.startAgent(0)
		// The other trainers keep round 1 open until the agent has stopped.
		var clients []*socketClient
		for index := range hospitalCount {
			if index > 0 {
				cluster.startAgent(index)
			}
			clients = append(clients, cluster.newSocketClient(index))
			clients[index].requireTask(t, 1)
		}
		receipt := clients[0].requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized).Receipt
		stopAgent()
		// This is the record that a crash between the upload and the receipt leaves.
		directory := cluster.getDirectory(0)
		record, err := directory.LoadRecord(1)
		requireNoError(t, err)
		record.Outcome, record.Receipt = workstation.OutcomeUnknown, nil
		requireNoError(t, directory.saveRecord(record))
		for _, client := range clients[1:] {
			client.requireOutcome(t, 1, encodeModel("", 3, 4), workstation.OutcomeFinalized)
		}

		cluster.startAgent(0)
		recovered := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Receipt
		genesisFile, err := os.ReadFile(cluster.layout.GetGenesisPath())
		requireNoError(t, err)
		genesis, err := workstation.ParseGenesis(genesisFile)
		requireNoError(t, err)
		if err := workstation.VerifyReceipt(genesis, recovered); err != nil || recovered.Entry != receipt.Entry {
			t.Errorf("recovered entry %s (error %v), expected %s", recovered.Entry, err, receipt.Entry)
		}
		cluster.newSocketClient(0).requireTask(t, 2)
	})
}

func TestRestartDuringTrainingCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		client, stopAgent := startSocketTest(cluster)
		client.requireTask(t, 1)
		stopAgent()
		cluster.startTrainingAgent(0)
		cluster.waitForRecord(0, 1, workstation.OutcomeLate, "interrupted")
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
	})
}

func TestValidatorOutagesDuringTraining(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.firewalls[0].AllowedAddresses = cluster.addresses // Only this workstation fails over.
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		for _, stop := range cluster.stopValidators {
			stop()
		}
		for index := range hospitalCount {
			cluster.startValidator(index)
		}
		client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)

		client.requireTask(t, 2)
		cluster.stopValidators[0]()
		client.requireOutcome(t, 2, encodeModel("", 3, 4), workstation.OutcomeFinalized)
	})
}

func TestMain(m *testing.M) {
	runtime.MemProfileRate = 4096
	transport.DialContext = dialMemoryOrTCP
	os.Exit(m.Run())
}

// estimateLiveHeapBytes sums the heap profile without Pebble's memtables and block cache. Those fill up to their
// configured sizes over hundreds of rounds, and are on the Go heap only without cgo. It also leaves out its own
// copy of the profile, which is a tenth of the heap if a collection happens to find it live.
func estimateLiveHeapBytes() int {
	// Each sync.Pool keeps its buffers through one collection.
	runtime.GC()
	runtime.GC()
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(records, false)
	totalBytes := 0.0
	for _, record := range records[:count] {
		isExcluded := false
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore && !isExcluded; {
			var frame runtime.Frame
			frame, hasMore = frames.Next()
			isExcluded = strings.HasSuffix(frame.Function, "pebble/v2/internal/manual.New") ||
				strings.HasSuffix(frame.Function, ".estimateLiveHeapBytes")
		}
		if !isExcluded {
			objectBytes := float64(record.InUseBytes()) / float64(record.InUseObjects())
			samplingProbability := -math.Expm1(-objectBytes / float64(runtime.MemProfileRate))
			totalBytes += float64(record.InUseBytes()) / samplingProbability
		}
	}
	return int(totalBytes)
}

// The figures cover this whole process, which holds the four validators too, so the test is not parallel.
func TestSoakKeepsResourcesFlat(t *testing.T) {
	cluster := newRealTimeCluster(t, longTimeout)
	client, _ := startSocketTest(cluster)
	type usage struct{ goroutineCount, descriptorCount, heapBytes int }
	// The minimum over a quarter of the rounds leaves out the work in progress.
	var minima [4]usage
	for round := uint64(1); round <= *soakRoundCount; round++ {
		client.requireTask(t, round)
		waitUntil(t, "the round waits only for workstation 0", func() bool { return cluster.hasOtherReceipts(round) })
		heapBytes := estimateLiveHeapBytes()
		handle, err := os.Open("/dev/fd")
		requireNoError(t, err)
		descriptors, err := handle.Readdirnames(0)
		requireNoError(t, err)
		requireNoError(t, handle.Close())
		current := usage{runtime.NumGoroutine(), len(descriptors), heapBytes}
		minimum := &minima[4*(round-1) / *soakRoundCount]
		if *minimum == (usage{}) {
			*minimum = current
		}
		*minimum = usage{
			min(minimum.goroutineCount, current.goroutineCount), min(minimum.descriptorCount, current.descriptorCount),
			min(minimum.heapBytes, current.heapBytes),
		}
		client.requireOutcome(t, round, encodeModel("", float64(round%8), 0), workstation.OutcomeFinalized)
	}
	t.Logf("minimum of each quarter: %+v", minima)
	// With 80 rounds, a leak of one goroutine or descriptor a round adds 40.
	if early, late := minima[1], minima[3]; early.heapBytes <= 0 || late.goroutineCount > early.goroutineCount+20 ||
		late.descriptorCount > early.descriptorCount+20 || late.heapBytes > early.heapBytes*5/4 {
		t.Errorf("usage grew from %+v to %+v", early, late)
	}
}

func TestRecordsOfAnotherLedgerAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory := newTestCluster(t, 1, longTimeout, longTimeout).getDirectory(0)
		requireNoError(t, os.Mkdir(directory.getRoundsPath(), 0o700))
		requireNoError(t, directory.saveRecord(&Record{Version: recordVersion, LedgerID: "other", Round: 7}))
		if err := Run(t.Context(), Options{Directory: directory, Stderr: t.Output()}); err == nil ||
			!strings.Contains(err.Error(), "records of ledger other") {
			t.Errorf("error is %v, expected it to name the other ledger", err)
		}
	})
}

func TestIterateRecordsReportsMissedRounds(t *testing.T) {
	directory := Directory(t.TempDir())
	requireNoError(t, os.Mkdir(directory.getRoundsPath(), 0o700))
	for _, round := range []uint64{3, 5} {
		requireNoError(t, directory.saveRecord(&Record{
			Version: recordVersion, Round: round, Outcome: workstation.OutcomeLate,
		}))
	}
	for maxCount, expected := range map[uint64]string{
		0: "late absent late", 1: "late", 2: "absent late", 3: "late absent late", 9: "late absent late",
	} {
		var outcomes []string
		for record, err := range directory.IterateRecords(maxCount) {
			requireNoError(t, err)
			outcomes = append(outcomes, string(record.Outcome))
		}
		if actual := strings.Join(outcomes, " "); actual != expected {
			t.Errorf("maxCount=%d: outcomes are %q, expected %q", maxCount, actual, expected)
		}
	}
}

func TestEstimateDeadline(t *testing.T) {
	for _, test := range []struct{ nowSeconds, periodSeconds, expectedSeconds int64 }{
		{1210, 0, 1480}, {1210, 600, 1770}, {1700, 600, 1970},
	} {
		actual := estimateDeadline(time.Unix(test.nowSeconds, 0), 300*time.Second,
			time.Duration(test.periodSeconds)*time.Second)
		if actual.Unix() != test.expectedSeconds {
			t.Errorf("%+v: deadline is %d", test, actual.Unix())
		}
	}
}

package agent

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// remoteDialCounter counts the connections to addresses other than ownAddresses.
type remoteDialCounter struct {
	inner        http.RoundTripper
	ownAddresses []string
	count        *atomic.Int32
}

func (counter remoteDialCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if !slices.Contains(counter.ownAddresses, request.URL.Host) {
		counter.count.Add(1)
	}
	return counter.inner.RoundTrip(request)
}

// startSlowStudies runs studyCount studies on workstations 1 to 3, whose rounds each take roundDuration.
func (cluster *studyCluster) startSlowStudies(studyCount int, roundDuration time.Duration) {
	var names []string
	for index := range studyCount {
		names = append(names, fmt.Sprint("other-", index))
		settings := map[string]string{"submit_timeout": (2 * roundDuration).String()}
		cluster.createStudy(membership.Plan{Name: names[index]}, settings, nil, 1, 2, 3)
	}
	for index := 1; index <= 3; index++ {
		cluster.appendConfig(index, "[studies."+strings.Join(names, "]\n[studies.")+"]\n")
		cluster.startStudyAgent(index, Options{})
		for _, name := range names {
			cluster.startStudyTrainer(index, name, func() { time.Sleep(roundDuration) })
		}
	}
	for _, name := range names {
		cluster.waitForCredits(1, name, 1)
	}
}

func TestWaitThroughOtherStudiesStaysAtTheOwnGatewayForOneCycle(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const otherStudyCount, roundDuration = 5, 20 * time.Second
		cluster := newStudyCluster(t)
		cluster.startSlowStudies(otherStudyCount, roundDuration)
		settings := map[string]string{"check_in_timeout": "3s", "submit_timeout": "3s"}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2)
		time.Sleep(2 * roundDuration) // A consent takes effect with the next round.
		genesisFile, err := os.ReadFile(cluster.layout.GetGenesisPath())
		requireNoError(t, err)
		genesis, err := workstation.ParseGenesis(genesisFile)
		requireNoError(t, err)
		key, err := workstation.LoadKey(cluster.layout.GetWorkstationDirectory(0))
		requireNoError(t, err)
		var remoteDialCount atomic.Int32
		var log bytes.Buffer
		client, err := workstation.NewClient(workstation.Config{
			Genesis: genesis, Key: key, Study: "lung", Logger: slog.New(slog.NewTextHandler(&log, nil)),
			WrapRoundTripper: func(inner http.RoundTripper) http.RoundTripper {
				return remoteDialCounter{inner, cluster.firewalls[0].AllowedAddresses, &remoteDialCount}
			},
		})
		requireNoError(t, err)
		defer client.Close()
		first, err := client.WaitForRound(t.Context(), 1)
		requireNoError(t, err)
		startedAt := time.Now()
		second, err := client.WaitForRound(t.Context(), first.GetNumber()+1)
		requireNoError(t, err)
		const cycleDuration = otherStudyCount * roundDuration
		if waited, count := time.Since(startedAt), remoteDialCount.Load(); waited < cycleDuration || count > 0 {
			t.Errorf("%d connections to other hospitals in a wait of %v, expected 0 in at least %v",
				count, waited, cycleDuration)
		}

		// To the client, a pause equals a gateway that proves the rounds of other studies and withholds those of lung.
		cluster.submitLeadChange("lung", governance.PauseTraining)
		remoteDialCount.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 2*cycleDuration)
		defer cancel()
		if _, err := client.WaitForRound(ctx, second.GetNumber()+1); err == nil || remoteDialCount.Load() == 0 {
			t.Errorf("error %v and %d remote connections after two cycles, expected a timeout and at least 1",
				err, remoteDialCount.Load())
		}
		if strings.Contains(log.String(), "validator is slow") {
			t.Errorf("the log reports a slow validator, expected none:\n%s", &log)
		}
	})
}

package fleet

import (
	"context"
	"sync"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// downloader gets the next model for one hospital, through its first workstation with a receipt of the last round.
// The others would only load the hospital's own network, and one machine cannot hold all of their models.
type downloader struct {
	selection sync.Once
	// selected is closed once simulated is set, and finished once the download has ended.
	selected, finished chan struct{}
	simulated          *member
	// verifiedAt is in Unix seconds, and 0 unless the download succeeded.
	verifiedAt float64
}

func newDownloaders(workstations []scenario.Workstation) map[int]*downloader {
	downloaders := map[int]*downloader{}
	for _, identity := range workstations {
		if downloaders[identity.Hospital] == nil {
			downloaders[identity.Hospital] = &downloader{selected: make(chan struct{}), finished: make(chan struct{})}
		}
	}
	return downloaders
}

// offer selects simulated unless another workstation is selected.
func (download *downloader) offer(simulated *member) {
	download.selection.Do(func() {
		download.simulated = simulated
		close(download.selected)
	})
}

func (download *downloader) run(ctx context.Context) {
	defer close(download.finished)
	select {
	case <-download.selected:
	case <-ctx.Done():
		return
	}
	simulated := download.simulated
	round, err := simulated.client.WaitForRound(ctx, uint64(simulated.fleet.Scenario.RoundCount+1))
	if err == nil {
		_, err = round.GetModel(ctx)
	}
	if err != nil {
		simulated.fleet.Logger.Warn("the model download failed", "workstation", simulated.Index, "error", err)
		return
	}
	download.verifiedAt = record.GetUnixSeconds(time.Now())
}

// DownloadModels makes one credited workstation of each hospital get the model that follows the last round. It may
// start before Run ends. The caller must cancel ctx, since a hospital may never get a receipt.
func (fleet *Fleet) DownloadModels(ctx context.Context) {
	var group sync.WaitGroup
	for _, download := range fleet.downloaders {
		group.Go(func() { download.run(ctx) })
	}
	group.Wait()
}

// WaitForModel waits until the download of hospital or ctx ends. Run must have returned.
func (fleet *Fleet) WaitForModel(ctx context.Context, hospital int) {
	if download := fleet.downloaders[hospital]; download != nil && download.simulated != nil {
		select {
		case <-download.finished:
		case <-ctx.Done():
		}
	}
}

// AddModelTimes sets ModelVerifiedAt in the events of Run. DownloadModels must have returned.
func (fleet *Fleet) AddModelTimes(events []record.Event) {
	verifiedTimes := map[int]float64{}
	for _, download := range fleet.downloaders {
		if download.simulated != nil {
			verifiedTimes[download.simulated.Index] = download.verifiedAt
		}
	}
	for index, event := range events {
		if event.Round == fleet.Scenario.RoundCount {
			events[index].ModelVerifiedAt = verifiedTimes[event.Workstation]
		}
	}
}

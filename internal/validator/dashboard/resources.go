package dashboard

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const (
	// MaxSyncTime bounds a healthy disk's sync. Every vote, acknowledgement and receipt waits for some.
	MaxSyncTime = 250 * time.Millisecond
	// maxStealRatio applies to the mean of a round, within which single stalls are much worse.
	maxStealRatio = 0.2
)

// Resource is a part of the machine that can be slow enough to cost its hospital credit.
type Resource struct {
	// Name is a metric label and a check of 'fedledger doctor'.
	Name string `json:"name"`
	// Detail states the measurement and its limit.
	Detail   string `json:"detail"`
	IsAtRisk bool   `json:"at_risk"`
	// Fix states the consequence and the remedy.
	Fix string `json:"-"`
}

// AssessResources grades the link as it is now, and the disk and the CPU over the last ended round, if status has one.
func AssessResources(status *protocol.Status) []Resource {
	link := status.Link
	resources := []Resource{
		assessLink("uplink", link.SendBytesPerSecond, link.RequiredSendBytesPerSecond, link.IsSendMeasured,
			"The validators wait only as long as the approved link rate needs, so the last updates of a round may "+
				"earn nothing until a quorum approves the true rate."),
		assessLink("downlink", link.ReceiveBytesPerSecond, link.RequiredReceiveBytesPerSecond, link.IsReceiveMeasured,
			"The shards of the last batches arrive too late to be acknowledged, and the validator may lag."),
	}
	if status.IsLightGateway {
		return resources[:1] // It receives no shards, syncs no blocks and does not measure steal.
	}
	last := findLastRound(status.Rounds)
	if last == nil {
		return resources
	}
	return append(resources, Resource{
		Name: "disk sync",
		Detail: fmt.Sprintf("%.1f ms on average in round %d, expected at most %d",
			1000*last.SyncTime.Seconds(), last.Round, MaxSyncTime.Milliseconds()),
		IsAtRisk: last.SyncTime > MaxSyncTime,
		Fix: "Check-ins and receipts wait for the disk. Move data_directory to a local SSD that no other heavy " +
			"writer uses.",
	}, Resource{
		Name: "CPU steal",
		Detail: fmt.Sprintf("%.0f%% in round %d, expected at most %.0f%%",
			100*last.StealRatio, last.Round, 100*maxStealRatio),
		IsAtRisk: last.StealRatio > maxStealRatio,
		Fix:      "The hypervisor withholds cores, so batches may miss the deadline. Get dedicated cores.",
	})
}

func assessLink(name string, bytesPerSecond, requiredBytesPerSecond uint64, isMeasured bool, effect string) Resource {
	const bytesPerMbit = 1e6 / 8
	origin := "assumed"
	if isMeasured {
		origin = "measured"
	}
	return Resource{
		Name: name,
		Detail: fmt.Sprintf("%.1f Mbit/s %s, expected at least %.1f",
			float64(bytesPerSecond)/bytesPerMbit, origin, float64(requiredBytesPerSecond)/bytesPerMbit),
		IsAtRisk: bytesPerSecond < requiredBytesPerSecond,
		Fix:      effect + " Limit other traffic on the link, or get a faster one.",
	}
}

// findLastRound returns nil unless this process knows the outcome of the previous round.
func findLastRound(rounds []protocol.RoundStatistics) *protocol.RoundStatistics {
	if len(rounds) < 2 || rounds[len(rounds)-2].Outcome == "" {
		return nil
	}
	if rounds[len(rounds)-2].Round+1 != rounds[len(rounds)-1].Round {
		return nil // The process has skipped the rounds between them.
	}
	return &rounds[len(rounds)-2]
}

func (sink metricSink) addResourceMetrics(status *protocol.Status) {
	addLink := func(direction string, bytesPerSecond, requiredBytesPerSecond uint64, isMeasured bool) {
		sink.addLabeledGauge("link_bytes_per_second", "Rate of the wide-area link that is left to this process.",
			"direction", direction, float64(bytesPerSecond))
		sink.addLabeledGauge("link_required_bytes_per_second", "The rate below which the link can cost credit.",
			"direction", direction, float64(requiredBytesPerSecond))
		sink.addLabeledGauge("link_measured", "1 if the rate is measured, 0 if it is assumed or configured.",
			"direction", direction, convertBool(isMeasured))
	}
	link := status.Link
	addLink("send", link.SendBytesPerSecond, link.RequiredSendBytesPerSecond, link.IsSendMeasured)
	addLink("receive", link.ReceiveBytesPerSecond, link.RequiredReceiveBytesPerSecond, link.IsReceiveMeasured)
	for _, resource := range AssessResources(status) {
		sink.addLabeledGauge("credit_at_risk", "1 if the resource is slow enough to cost this hospital credit.",
			"resource", resource.Name, convertBool(resource.IsAtRisk))
	}
}

package failover

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
)

// Forty copies of 400 MB take 4,740 s at 90% of 30 Mbit/s.
func TestBodyOfAModelGetsTheTimeOfTheApprovedLink(t *testing.T) {
	driver := newScriptedDriver(4)
	download := &Download{own: &membership.Hospital{Quota: 40, LinkMbitPerSecond: 30}, sizeBytes: 400e6}
	request := Request{Round: 1, Timeout: DownloadTimeout}
	started := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	started.runFor(10 * time.Second)
	download.RecordBodyStart(started.now, started.attempts[0])
	started.runFor(4801 * time.Second)
	started.requireSteps(t, "0@0s 1@1h20m10s")
}

func TestRequestAfterADownloadAvoidsAnIsolatedOwnGateway(t *testing.T) {
	isolated := reply{delay: latency, verdict: VerdictIsolated}
	for name, download := range map[string]reply{"failure": failure, "success": success} {
		driver := newScriptedDriver(4)
		driver.machine.isBreakerOpen[driver.order[0]] = true
		driver.behaviors[0] = behavior{isolated, download}
		driver.isDownload = true
		if attempts := driver.runOperation(time.Minute).attempts; attempts[0] != "0@10ms" {
			t.Fatalf("%s: the download has the attempts %v, expected the first at the own gateway", name, attempts)
		}
		driver.behaviors[0].attempt = noReply
		driver.isDownload = false
		if attempts := driver.runOperation(time.Minute).attempts; !slices.Equal(attempts, []string{"1@10ms"}) {
			t.Errorf("%s: the next request has the attempts %v, expected only 1@10ms", name, attempts)
		}
	}
}

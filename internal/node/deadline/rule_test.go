package deadline

import (
	"testing"
	"time"
)

func TestIsAwaited(t *testing.T) {
	const timeout, bound, second = 10 * time.Second, 26 * time.Second, time.Second
	const (
		missing = 1 << iota
		remote
		suspended
		drained
		busy
		waiting
		served
		primary
	)
	for name, test := range map[string]struct {
		flags           int
		silence, waited time.Duration
		expected        bool
	}{
		"nobody is missing":             {0, 0, 0, false},
		"undrained":                     {missing, 0, 0, true},
		"undrained for remote ones":     {remote, 0, 0, true},
		"suspended":                     {suspended | missing | remote, 0, 0, false},
		"drained":                       {missing | remote | drained, 0, 0, false},
		"silent after it was drained":   {missing | drained, second, 0, false},
		"just within its bound":         {missing, 0, bound - 1, true},
		"at its bound":                  {missing, 0, bound, false},
		"just within the timeout":       {missing, timeout - 1, 0, true},
		"silent before the deadline":    {missing, timeout, 0, false},
		"silent, only for remote ones":  {remote | served, timeout, 0, false},
		"busy while out of service":     {remote | busy, time.Hour, 0, true},
		"busy at its bound":             {missing | busy, 0, bound, false},
		"busy, but nobody is missing":   {busy, 0, 0, false},
		"waiting workstations":          {missing | waiting | drained, 0, 0, true},
		"waiting while out of service":  {missing | waiting, time.Hour, 0, true},
		"waiting at its bound":          {missing | waiting, 0, bound, false},
		"waiting, but all have come":    {remote | waiting | drained, 0, 0, false},
		"failed 15 s before":            {missing | served, 19 * second, 4 * second, true},
		"failed 15 s before, 5 s later": {missing | served, 20 * second, 5 * second, false},
		"failed 5 s before":             {missing | served, 14 * second, 9 * second, true},
		"failed 5 s before, 10 s later": {missing | served, 15 * second, timeout, false},
		"failed long before":            {missing | primary, time.Hour, 5*second - 1, true},
		"failed long before, 5 s later": {missing | primary, time.Hour, 5 * second, false},
		"failed long before, all came":  {remote | primary, time.Hour, 0, false},
		"failed 5 s after":              {missing | served, 9 * second, 14 * second, true},
	} {
		var failoverTime time.Duration
		if test.flags&primary != 0 {
			failoverTime = 5 * second
		}
		actual := isAwaited(gatewayState{
			hasMissingWorkstation: test.flags&missing != 0, mayServeRemote: test.flags&remote != 0,
			isSuspended: test.flags&suspended != 0, isDrained: test.flags&drained != 0,
			isBusy:                 test.flags&busy != 0,
			hasWaitingWorkstations: test.flags&waiting != 0, mayHaveLostRequests: test.flags&served != 0,
			silence: test.silence, waited: test.waited, silenceTimeout: timeout, restartTimeout: timeout, bound: bound,
			failoverTime: failoverTime,
		})
		if actual != test.expected {
			t.Errorf("%s: isAwaited is %t, expected %t", name, actual, test.expected)
		}
	}
}

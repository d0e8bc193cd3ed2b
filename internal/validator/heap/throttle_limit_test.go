package heap

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestThrottleLimitIsTheLeastOfTheGroupAndItsAncestors(t *testing.T) {
	root := fstest.MapFS{
		"sys/fs/cgroup/system.slice/memory.high":                 {Data: []byte("2000\n")},
		"sys/fs/cgroup/system.slice/small.service/memory.high":   {Data: []byte("1000\n")},
		"sys/fs/cgroup/system.slice/default.service/memory.high": {Data: []byte("max\n")},
	}
	for groups, expected := range map[string]uint64{
		"0::/system.slice/small.service\n":                 1000,
		"1:cpu:/other\n0::/system.slice/default.service\n": 2000,
		"0::/\n":                    math.MaxUint64,
		"10:memory:/system.slice\n": math.MaxUint64,
	} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(groups)}
		if actual, err := readThrottleLimit(root); err != nil || actual != expected {
			t.Errorf("groups %q give %d with error %v, expected %d", groups, actual, err, expected)
		}
	}
}

//go:build !linux

package heap

import "errors"

func adviseHugePages([]byte) {}

func readDataLimit() (uint64, error) { return 0, errors.ErrUnsupported }

//go:build !linux

package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func writeDirect(vfs.File, io.Reader, int64) (int64, error) { return 0, nil }

func setDirect(uintptr, bool) error { return errors.ErrUnsupported }

//go:build !linux

package namespaces

import (
	"errors"
	"os"
)

func openTunnel(string) (*os.File, error) { return nil, errors.ErrUnsupported }

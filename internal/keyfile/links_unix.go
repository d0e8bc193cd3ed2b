//go:build unix

package keyfile

import (
	"os"
	"syscall"
)

// hasHardLinks reports whether the file at path exists and has further names.
func hasHardLinks(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 1
}

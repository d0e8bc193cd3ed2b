package hugepage

import "golang.org/x/sys/unix"

// adviseHugePages is a hint, which a kernel without transparent huge pages refuses.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

package hugepage

import "golang.org/x/sys/unix"

func advise(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // a kernel without huge pages refuses
}

// convert populates unused addresses, and collapses used ones. A kernel before 6.1 refuses the latter, and does it in the background.
func convert(address, size uintptr) {
	for _, advice := range [...]uintptr{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, advice)
	}
}

package recovery

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
)

func TestStoredApprovalsNeedAListableDirectory(t *testing.T) {
	const unprivilegedUserID = 65534
	p := newParticipantsWithDirectories(t)[0]
	directory := filepath.Dir(p.settings.KeyFile)
	// Root can list every directory. The file system user ID belongs to one thread, and only root can change it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setupErr := errors.Join(os.Chmod(directory, 0o111), syscall.Setfsuid(unprivilegedUserID))
	_, listErr := p.listStoredApprovals(appliedInfix)
	if err := errors.Join(setupErr, syscall.Setfsuid(os.Geteuid()), os.Chmod(directory, 0o700)); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(listErr, fs.ErrPermission) {
		t.Errorf("listStoredApprovals = %v, expected %v", listErr, fs.ErrPermission)
	}
}

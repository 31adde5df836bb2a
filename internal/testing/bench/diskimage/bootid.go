package diskimage

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
)

// bootIDScript runs its arguments with the boot ID in the disk's directory $0, in its own mount namespace.
// It unmounts the other disks there, because their file systems would otherwise outlive a power loss.
const bootIDScript = `for disk in "${0%-*}"-*; do [ "$disk" = "$0" ] || umount --quiet "$disk/mount" "$disk/limited"; done
mount --bind "$0/` + bootIDFileName + `" /proc/sys/kernel/random/boot_id && exec "$@"`

const bootIDFileName = "boot-id"

// ChangeBootID makes the node's next start look like one after a reboot.
func (d *Image) ChangeBootID() error {
	var id [16]byte
	_, _ = rand.Read(id[:]) // It never returns an error.
	d.hasBootID = true
	return os.WriteFile(filepath.Join(d.directory, bootIDFileName), fmt.Appendf(nil, "%x-%x-%x-%x-%x\n", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), 0o600)
}

// GetCommandPrefix returns what must precede the node's command, so that it sees its boot ID.
func (d *Image) GetCommandPrefix() []string {
	if !d.hasBootID {
		return nil
	}
	return []string{"unshare", "--mount", "sh", "-c", bootIDScript, d.directory}
}

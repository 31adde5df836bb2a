package sim

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
)

// openCertificates returns the node's certified states. Its files survive crashes.
func (s *storage) openCertificates() checkpoint.CertificateStore {
	if s.certificateFiles == nil {
		s.certificateFiles = vfs.NewMem()
	}
	return certificates.Locate(s.certificateFiles, "/")
}

// selectCertificates returns shard.Config.Certificates, which is nil unless the run sets an interval.
func (s *storage) selectCertificates() checkpoint.CertificateStore {
	if s.node.world.tuning.CertificateInterval == 0 {
		return nil
	}
	return s.openCertificates()
}

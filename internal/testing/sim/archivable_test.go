package sim

import (
	"testing"
	"time"
)

func TestStuckReplicaHoldsBackArchivingOnlyWhileTheDiskHasRoom(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		leader := s.nodes[0]
		stallAndPay := func(stuck *node) (stuckIndex uint64) {
			stuck.storage.stalledUntil = s.now + time.Minute
			s.measureLongestWait(time.Second)
			s.runFor(time.Second)
			return stuck.getStatus(0).Applied
		}
		requireIndex := func(isDiskLow bool, expected uint64) {
			index := leader.process.set.GetArchivableIndex(0, isDiskLow)
			s.require(index == expected, "with isDiskLow = %t the archivable index is %d, expected %d", isDiskLow, index, expected)
		}
		requireIndex(false, stallAndPay(s.nodes[4]))
		requireIndex(true, leader.getStatus(0).Applied)
		requireIndex(true, stallAndPay(s.nodes[3]))
	})
}

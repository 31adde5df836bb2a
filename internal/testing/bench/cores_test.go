package bench

import (
	"fmt"
	"strings"
	"testing"
)

func TestCoresComeFromTheAffinityMask(t *testing.T) {
	mask := []int{2, 3, 5, 8, 9, 12, 13}
	assignment, err := divideCores(mask, 2, 3)
	if actual, expected := fmt.Sprint(assignment.generator, assignment.nodes), "[2] [[3 5] [8 9] [12 13]]"; err != nil || actual != expected {
		t.Errorf("cores = %s with error %v, expected %s", actual, err, expected)
	}
	for _, coresPerNode := range []int{-1, 2} {
		if _, err := divideCores(mask[1:], coresPerNode, 3); err == nil || !strings.Contains(err.Error(), "expected 0 to 1") {
			t.Errorf("%d cores for each node: error = %v, expected one that leaves the generator a core", coresPerNode, err)
		}
	}
}

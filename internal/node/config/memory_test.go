package config

import "testing"

func TestHeapLimitLeavesMemoryForTheRestOfTheProcess(t *testing.T) {
	for memoryMiB, expectedMiB := range map[int64]int64{1024: 768, 4096: 3072, 5120: 4096, 8192: 7168, 32768: 28672} {
		if limit := ComputeHeapLimit(memoryMiB << 20); limit != expectedMiB<<20 {
			t.Errorf("%d MiB give a limit of %d MiB, expected %d", memoryMiB, limit>>20, expectedMiB)
		}
	}
}

func TestMemorySizeIsBoundedByTheDetectedSize(t *testing.T) {
	detected := DetectMemorySize()
	for text, expected := range map[string]int64{"": detected, "4.5 GiB": min(9<<29, detected), "1024GiB": min(1<<40, detected)} {
		if size := (&Node{MemorySize: text}).GetMemoryBytes(); size != expected || size <= 0 {
			t.Errorf("memory_size = %q gives %d bytes, expected %d", text, size, expected)
		}
	}
	for text, isValid := range map[string]bool{"4GB": true, "4GiB": true, "256GB": true, "1024GiB": true, "1GiB": false, "3.9GB": false, "1025GiB": false, "8": false, "8G": false} {
		if err := checkNodeMemorySize(text); (err == nil) != isValid {
			t.Errorf("memory_size = %q gives the error %v", text, err)
		}
	}
}

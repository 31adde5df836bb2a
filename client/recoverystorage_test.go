package client_test

import (
	"maps"
	"testing"

	"github.com/cuvane/cuvane/client"
)

func TestClientReportsARecoveryBeforeItUsesItsLog(t *testing.T) {
	f := newFixture(t)
	f.setRecoveryTime(7)
	var connected *client.Client
	var reports []map[int]uint64
	config := f.config
	config.OnRecovery = func(times map[int]uint64) {
		if reports = append(reports, times); len(connected.GetRecoveryTimes()) != 0 {
			t.Error("the client names the recovery before OnRecovery has returned")
		}
	}
	connected = must(client.Connect(t.Context(), config))
	defer connected.Close()
	for range 2 {
		must(connected.FreezeBusiness(t.Context(), "acme"))
	}
	if times := connected.GetRecoveryTimes(); len(reports) != 1 || len(times) != 1 || !maps.Equal(reports[0], times) {
		t.Errorf("OnRecovery got %v, expected %v once", reports, times)
	}
}

func TestListOfBusinessesNamesTheRecovery(t *testing.T) {
	f := newFixture(t)
	f.setRecoveryTime(7)
	platform := f.getPlatform()
	for _, err := range platform.ListBusinesses().All(t.Context()) {
		must(0, err)
	}
	if times := platform.GetRecoveryTimes(); times[0] != 7 {
		t.Errorf("the recovery times are %v, expected 7 for shard 0", times)
	}
}

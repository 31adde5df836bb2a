package curve

func selectBackend() backend { return portableBackend{} }

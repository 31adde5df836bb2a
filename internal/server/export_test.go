package server

// The names that the external tests need.
var AppendSignedPayment = appendSignedPayment

const MaxLargeBodyBytes = maxLargeBodyBytes

// ListRoutes returns each route as its method and path.
func ListRoutes() (names []string) {
	for i := range routes {
		names = append(names, routes[i].method+" "+routes[i].path)
	}
	return names
}

func (s *Server) SetPaymentLimit(limit int) {
	gate := &s.gates[classPayment]
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.limit = limit
}

func (s *Server) GetLargeBodyBytes() int64 { return s.largeBodyBytes.Load() }

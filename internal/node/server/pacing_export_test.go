package server

const RotationShare = rotationShare

func (s *Server) FillRotations() (release func()) { return fillQueue(s.queues.rotations) }

func (s *Server) GetWaitingRotationCost() int { return s.queues.rotations.GetStatus().WaitingCost }

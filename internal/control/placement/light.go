package placement

// An instance with little state is light. It is cheap to copy, and may have one user who sends a few requests a minute.
// By a service's prices and patience it would never follow that user.

const (
	// lightBytes is the size of state below which an instance is light.
	lightBytes = 256 << 20
	// lightCopyPrice is the least that a copy costs, in seconds of waiting.
	lightCopyPrice = 0.25
	// A light instance's demand is believed on lightRequests, in any window of lightSeconds or more.
	lightRequests, lightSeconds = 5, 16
)

func (s *survey) isLight() bool { return s.Instance && s.StateBytes < lightBytes }

func (s *survey) enoughRequests(window int) float64 {
	if s.isLight() && windows[window] >= lightSeconds {
		return lightRequests
	}
	return enoughRequests
}

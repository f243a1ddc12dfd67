package placement

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// ReportInterval is how often a gateway with requests to report does so.
const ReportInterval = time.Second

// windows are the time constants, in seconds, over which demand is averaged.
var windows = [...]float64{4, 16, 64, 256, 1024, 4096}

// enoughRequests is how many a window must hold before its shares are believed.
const enoughRequests = 100

// Demand counts requests by the trip that they need. It is a rate, in requests a
// second, wherever it is not said to be a count.
type Demand struct {
	// Writes go to the primary, and wait for its quorum.
	Writes float64 `json:"writes,omitempty"`
	// PrimaryReads go to the primary, and CopyReads to the nearest full copy.
	PrimaryReads float64 `json:"primary_reads,omitempty"`
	CopyReads    float64 `json:"copy_reads,omitempty"`
}

// Total is all kinds together.
func (d Demand) Total() float64 { return d.Writes + d.PrimaryReads + d.CopyReads }

// trips is the kinds that need the primary.
func (d Demand) trips() float64 { return d.Writes + d.PrimaryReads }

// Plus returns the sum of two demands.
func (d Demand) Plus(o Demand) Demand {
	return Demand{d.Writes + o.Writes, d.PrimaryReads + o.PrimaryReads, d.CopyReads + o.CopyReads}
}

// Times returns d scaled by k.
func (d Demand) Times(k float64) Demand {
	return Demand{d.Writes * k, d.PrimaryReads * k, d.CopyReads * k}
}

// Count is the requests that a gateway took over some time.
type Count struct {
	Demand
	// Delay is the seconds that they waited in all, less the round trips of those that needed the primary.
	Delay float64 `json:"delay,omitempty"`
	// Streams is how many were open there at the time of the report.
	Streams int `json:"streams,omitempty"`
}

// History is a service's demand by site, averaged over windows from seconds to an
// hour. The zero History has seen none.
type History struct {
	began  time.Time
	sites  []series
	index  map[id.Site]int
	delays delays
	// requests counts all that it has seen, and last is when the latest was reported.
	requests float64
	last     time.Time
}

type series struct {
	site  id.Site
	at    time.Time
	rates [len(windows)]Demand
	// streams is that of the last report.
	streams int
}

// Add takes in the requests that one gateway counted over span, which ended now.
func (h *History) Add(now time.Time, site id.Site, span time.Duration, count Count) {
	if span <= 0 {
		return
	}
	if h.index == nil {
		h.began, h.index = now.Add(-span), map[id.Site]int{}
	}
	i, known := h.index[site]
	if !known {
		i = len(h.sites)
		h.index[site], h.sites = i, append(h.sites, series{site: site, at: now})
	}
	s := &h.sites[i]
	elapsed := max(0, now.Sub(s.at).Seconds())
	for w, tau := range windows {
		weight := -math.Expm1(-span.Seconds()/tau) / span.Seconds()
		s.rates[w] = s.rates[w].Times(math.Exp(-elapsed / tau)).Plus(count.Times(weight))
	}
	s.at, s.streams = now, count.Streams
	h.delays.add(now, count)
	if count.Total() > 0 {
		h.requests, h.last = h.requests+count.Total(), now
	}
}

// whyInDoubt is empty unless the rates may come from one short visit. They linger
// long after it, and the first request ever seen reads as one a second.
func (h *History) whyInDoubt(now time.Time) string {
	const fewRequests = enoughRequests / 5
	if h.requests < fewRequests || now.Sub(h.last) >= minWait {
		return "it pays only if more requests come"
	}
	return ""
}

// rates returns each site's demand in one window, in the network's order.
func (h *History) rates(now time.Time, network *Network, window int) []Demand {
	tau := windows[window]
	rates := make([]Demand, len(network.sites))
	for i := range h.sites {
		s := &h.sites[i]
		site, known := network.index[s.site]
		if !known {
			continue
		}
		// Until its next report is overdue, a site has not fallen silent.
		silence := max(0, now.Sub(s.at)-ReportInterval*3/2).Seconds()
		filled := -math.Expm1(-(s.at.Sub(h.began).Seconds() + silence) / tau)
		rates[site] = s.rates[window].Times(math.Exp(-silence/tau) / filled)
	}
	return rates
}

// present returns the demand in the shortest window, from least on, that holds
// enough requests. So a quiet service is judged over a longer time, and not by chance.
func (s *survey) present(least int) (rates []Demand, window int) {
	h, now, network := s.History, s.Now, s.Network
	age := now.Sub(h.began).Seconds()
	for window = least; ; window++ {
		rates = h.rates(now, network, window)
		if window == len(windows)-1 || sum(rates).Total()*min(age, windows[window]) >= s.enoughRequests(window) {
			return h.fade(now, network, window, rates), window
		}
	}
}

// average returns the demand in one window.
func (h *History) average(now time.Time, network *Network, window int) []Demand {
	return h.fade(now, network, window, h.rates(now, network, window))
}

// forecast extends each site's trend by lead. On a steady slope every window lags
// by its own time constant, so the gap between two of them gives the slope.
func (h *History) forecast(now time.Time, network *Network, least int, lead time.Duration) []Demand {
	// A trend is believed only so far, since a step looks like the start of a slope.
	const maxFall, maxRise, maxLeadInWindows = 0.25, 2, 12

	window := least
	for window < len(windows)-1 && windows[window]*maxLeadInWindows < lead.Seconds() {
		window++
	}
	rates := h.rates(now, network, window)
	if window == len(windows)-1 {
		return h.fade(now, network, window, rates)
	}
	reach := (windows[window] + lead.Seconds()) / (windows[window+1] - windows[window])
	for i, older := range h.rates(now, network, window+1) {
		if newer := rates[i].Total(); newer > 0 {
			rates[i] = rates[i].Times(min(max(1+reach*(1-older.Total()/newer), maxFall), maxRise))
		}
	}
	return h.fade(now, network, window, rates)
}

// fade scales a long window's rates down if a much shorter one has all but
// emptied, so that a service that has gone silent is not taken for a quiet one.
func (h *History) fade(now time.Time, network *Network, window int, rates []Demand) []Demand {
	const shorterBy, emptied = 2, 0.125
	total := sum(rates).Total()
	if window < shorterBy || total == 0 {
		return rates
	}
	if left := sum(h.rates(now, network, window-shorterBy)).Total() / total; left < emptied {
		for i := range rates {
			rates[i] = rates[i].Times(left)
		}
	}
	return rates
}

func sum(rates []Demand) (total Demand) {
	for _, d := range rates {
		total = total.Plus(d)
	}
	return total
}

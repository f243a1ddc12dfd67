package catalog

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Location is where a node is, in degrees, for maps and DNS. The zero Location is
// unknown. Placement goes by measured round trips, and never by this.
type Location struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

// ParseLocation reads a latitude and a longitude, such as "51.5,-0.1".
func ParseLocation(text string) (Location, error) {
	north, east, _ := strings.Cut(text, ",")
	lat, latErr := strconv.ParseFloat(strings.TrimSpace(north), 64)
	lon, lonErr := strconv.ParseFloat(strings.TrimSpace(east), 64)
	if latErr == nil && lonErr == nil && math.Abs(lat) <= 90 && math.Abs(lon) <= 180 {
		return Location{lat, lon}, nil
	}
	return Location{}, fmt.Errorf("%q is not a latitude and a longitude in degrees, such as 51.5,-0.1", text)
}

package spec

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

var sizeUnits = map[string]float64{
	"b":  1,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

// ParseSize reads a positive size with a unit, such as "512MiB" or "1.5 GB",
// and returns it in bytes.
func ParseSize(text string) (int64, error) {
	unit := strings.TrimLeft(text, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(text, unit), 64)
	bytes := number * sizeUnits[strings.ToLower(strings.TrimSpace(unit))]
	if err != nil || bytes < 1 || bytes > math.MaxInt64/4 {
		return 0, fmt.Errorf("%q is not a positive size with a unit, such as 512MiB or 20GiB", text)
	}
	return int64(bytes), nil
}

// FormatSize writes a number of bytes for people, such as "1.5GiB".
func FormatSize(bytes int64) string {
	size, units := float64(bytes), []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for size >= 1024 && len(units) > 1 {
		size, units = size/1024, units[1:]
	}
	return strings.TrimSuffix(strconv.FormatFloat(size, 'f', 1, 64), ".0") + units[0]
}

// parseDuration reads a positive duration in Go's syntax, or in whole days.
func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		duration = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || duration <= 0 {
		return 0, fmt.Errorf("%q is not a positive duration with a unit, such as 500ms, 15m or 24h", text)
	}
	return duration, nil
}

package exchange

import (
	"crypto/rand"
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// KeepOwnKeys is the least time for which the ledger remembers a write with a key from [OwnKey].
const KeepOwnKeys = 5 * time.Minute

const (
	ownKeyPrefix      = "driftwell."
	ownKeyRandomBytes = 12
)

// OwnKey returns a new ID for a write that came without one. version is any
// that is known to be committed, the later the better.
//
// The ledger keeps such IDs for minutes only. The version lets it tell one that
// it never saw from one that it may have forgotten, which it refuses with
// [StaleKey].
func OwnKey(incarnation id.Incarnation, version id.Version) string {
	var random [ownKeyRandomBytes]byte
	_, _ = rand.Read(random[:]) // never fails
	return ownKeyPrefix + strconv.FormatUint(uint64(incarnation), 10) +
		"." + strconv.FormatUint(uint64(version), 10) +
		"." + base64.RawURLEncoding.EncodeToString(random[:])
}

// ParseOwnKey returns what [OwnKey] was given. ok is false for any other key.
// A client may send an own key back after a 504, or make one up, so the values
// are not to be trusted beyond that client's own request.
func ParseOwnKey(key string) (incarnation id.Incarnation, version id.Version, ok bool) {
	rest, ok := strings.CutPrefix(key, ownKeyPrefix)
	if !ok {
		return 0, 0, false
	}
	first, rest, _ := strings.Cut(rest, ".")
	second, random, _ := strings.Cut(rest, ".")
	i, firstErr := strconv.ParseUint(first, 10, 64)
	v, secondErr := strconv.ParseUint(second, 10, 64)
	if firstErr != nil || secondErr != nil || len(random) != base64.RawURLEncoding.EncodedLen(ownKeyRandomBytes) {
		return 0, 0, false
	}
	return id.Incarnation(i), id.Version(v), true
}

package spec

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// The secrets with which a service's own store is entered. No container gets them.
const (
	ArchiveKeyIDSecret = "DRIFTWELL_ARCHIVE_ACCESS_KEY_ID"
	ArchiveKeySecret   = "DRIFTWELL_ARCHIVE_SECRET_ACCESS_KEY"
)

// OwnStoreSecrets is for a user whose service keeps its own store, and may have lost the secrets for it.
const OwnStoreSecrets = "Its store takes the secrets " + ArchiveKeyIDSecret + " and " + ArchiveKeySecret +
	". Set those if it lacks their latest values, or nothing is archived."

// Archive says where a service's history is kept, and for how long. The zero value leaves both to the cluster.
type Archive struct {
	None bool `json:"none,omitempty"`
	// Wanted says that the spec asks for an archive, which may then lie outside its sites.
	Wanted bool `json:"wanted,omitempty"`
	// To is s3://BUCKET, with any path. Endpoint and Region go with it.
	To       string        `json:"to,omitempty"`
	Endpoint string        `json:"endpoint,omitempty"`
	Region   string        `json:"region,omitempty"`
	Keep     time.Duration `json:"keep_ns,omitempty"`
}

var bucketPattern = regexp.MustCompile(`^s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[\w=-][\w.=-]{0,63}){0,8}$`)

func (a *Archive) read(v value) {
	if v.node.Kind != yaml.MappingNode {
		scalar(&a.None, func(text string) (bool, error) {
			_, err := oneOf(text, "a mapping such as {keep: 30d}, nor a word for no archive", "none")
			return true, err
		})(v)
		return
	}
	a.Wanted = true
	given := v.mapping(fields{
		"to": scalar(&a.To, ParseBucket), "endpoint": scalar(&a.Endpoint, ParseEndpoint),
		"region": scalar(&a.Region, parseName), "keep": duration(&a.Keep),
	})
	_, hasStore := given["to"]
	for _, key := range []string{"endpoint", "region"} {
		if at, ok := given[key]; ok && !hasStore {
			at.failf("it describes the store that `to` names, so give that too")
		}
	}
}

// Value returns the value of the key `archive`, for [WithKeys].
func (a Archive) Value() any {
	if a == (Archive{}) {
		return nil
	} else if a.None {
		return "none"
	}
	keys := map[string]string{"to": a.To, "endpoint": a.Endpoint, "region": a.Region}
	maps.DeleteFunc(keys, func(_, text string) bool { return text == "" })
	if a.Keep != 0 {
		keys["keep"] = FormatDuration(a.Keep)
	}
	return keys
}

// ParseBucket reads the address of an archive in an S3-compatible store.
func ParseBucket(text string) (string, error) {
	if text = strings.TrimSuffix(text, "/"); !bucketPattern.MatchString(text) {
		return "", fmt.Errorf("%q is not a bucket with an optional path, such as s3://bucket/shop", text)
	}
	return text, nil
}

// ParseEndpoint reads the URL of an S3-compatible store. The error does not show it, since it may hold a password.
func ParseEndpoint(text string) (string, error) {
	if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
		bare := parsed.Scheme + "://" + parsed.Host
		if isWeb := parsed.Scheme == "http" || parsed.Scheme == "https"; isWeb && bare == strings.TrimSuffix(text, "/") {
			return bare, nil
		}
	}
	return "", errors.New("it must be a URL with no path and no password, such as https://s3.example.com")
}

// ParseDuration reads a positive duration as a spec gives it, such as 90s or 30d.
func ParseDuration(text string) (time.Duration, error) { return parseDuration(text) }

// FormatDuration reverses [ParseDuration].
func FormatDuration(d time.Duration) string {
	if day := 24 * time.Hour; d > 0 && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

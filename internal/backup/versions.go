package backup

// In a bucket that keeps versions, a removal only hides an object behind a delete marker.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/driftwell/driftwell/internal/notify"
)

// ErrRetained reports that a bucket keeps removed objects, and does not let them be erased.
var ErrRetained = errors.New("the bucket keeps old versions of the removed objects, and does not let them be erased; " +
	"allow the listing and deleting of versions, or give it a lifecycle rule that expires noncurrent ones")

// EraseRemoved has nothing to do, since a directory keeps no removed file.
func (Directory) EraseRemoved(context.Context, string, func(string, time.Time) bool) error {
	return nil
}

func (b bucket) EraseRemoved(ctx context.Context, prefix string, chosen func(string, time.Time) bool) error {
	o := b.at(prefix)
	if strings.HasSuffix(prefix, "/") {
		o.key += "/"
	}
	versioning, err := o.client.GetBucketVersioning(ctx, o.bucket)
	if err == nil && versioning.Status == "" {
		return nil
	} else if err != nil && !isRefusal(err) {
		return o.failed(err)
	}
	isVersioned := err == nil || b.givesVersions.Load()
	err = o.eraseVersions(ctx, chosen)
	switch {
	case !isRefusal(err) || errors.Is(err, ErrRetained):
		return o.failed(err)
	case !isVersioned || minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented:
		return nil
	}
	return o.failed(fmt.Errorf("%w: %w", ErrRetained, err))
}

// isRefusal reports whether the store has answered, and another try would get the same answer.
func isRefusal(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	switch refusal.StatusCode {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusNotImplemented:
		return true
	}
	return false
}

// eraseVersions takes the object's key as a prefix. It erases delete markers last, and only those of keys that have
// no version left, since that would be the object again.
func (o object) eraseVersions(ctx context.Context, chosen func(name string, stored time.Time) bool) error {
	const maxHeld = 1 << 16
	for {
		var hidden, markers []minio.ObjectInfo
		kept := map[string]bool{}
		err := o.eachVersion(ctx, func(v minio.ObjectInfo) bool {
			switch {
			case v.IsDeleteMarker && len(markers) < maxHeld:
				markers = append(markers, v)
			case v.IsDeleteMarker || v.IsLatest:
			case chosen(strings.TrimPrefix(v.Key, o.key), v.LastModified):
				hidden = append(hidden, v)
			case len(kept) <= maxHeld:
				kept[v.Key] = true
			}
			return len(hidden) < maxHeld
		})
		if err != nil {
			return err
		}
		isLastRound := len(hidden) < maxHeld
		for _, marker := range markers {
			if isLastRound && len(kept) <= maxHeld && !kept[marker.Key] {
				hidden = append(hidden, marker)
			}
		}
		if err := o.removeVersions(ctx, hidden); err != nil || isLastRound {
			return err
		}
	}
}

func (o object) eachVersion(ctx context.Context, see func(minio.ObjectInfo) bool) error {
	const longestKey = 1024
	options := minio.ListObjectsOptions{Prefix: o.key, Recursive: true, WithVersions: true, MaxKeys: keysPerPage}
	for v := range o.client.ListObjectsIter(ctx, o.bucket, options) {
		if v.Err != nil {
			return v.Err
		}
		advance(ctx)
		// Without a version's ID, the request that erases it would remove the object itself.
		isVersion := v.VersionID != "" && strings.HasPrefix(v.Key, o.key) && max(len(v.Key), len(v.VersionID)) <= longestKey
		if isVersion && !see(minio.ObjectInfo{
			Key: v.Key, VersionID: v.VersionID, IsLatest: v.IsLatest, IsDeleteMarker: v.IsDeleteMarker,
			LastModified: v.LastModified,
		}) {
			return nil
		}
	}
	return context.Cause(ctx) // The client ends a listing early without saying so.
}

func (o object) removeVersions(ctx context.Context, versions []minio.ObjectInfo) error {
	for _, v := range versions {
		err := o.client.RemoveObject(ctx, o.bucket, v.Key, minio.RemoveObjectOptions{VersionID: v.VersionID})
		switch {
		case err == nil || isMissing(err):
			advance(ctx)
		case isRefusal(err):
			return fmt.Errorf("%w: %w", ErrRetained, err)
		default:
			return err
		}
	}
	return nil
}

func advance(ctx context.Context) {
	if progress := notify.Progress(ctx); progress != nil {
		progress()
	}
}

package objstore

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"cloud.google.com/go/auth/credentials"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	storage "google.golang.org/api/storage/v1"
)

// A gcsDriver speaks the JSON API of Google Cloud Storage.
type gcsDriver struct {
	objects *storage.ObjectsService
	bucket  string
}

func newGCSDrivers(ctx context.Context, cfg S3Config, at place) (drivers []driver, _ error) {
	tokens := newKeyring(googleToken)
	for _, endpoint := range at.endpoints {
		service, err := storage.NewService(ctx,
			option.WithHTTPClient(cfg.httpClient(endpoint, tokens)), option.WithEndpoint(strings.TrimRight(endpoint, "/")+"/storage/v1/"))
		if err != nil {
			return nil, fmt.Errorf("objstore: %w", err)
		}
		drivers = append(drivers, &gcsDriver{objects: service.Objects, bucket: at.bucket})
	}
	return drivers, nil
}

// googleToken looks for the Application Default Credentials anew each time, since those would hand out their last token again.
func googleToken(ctx context.Context) (string, time.Time, error) {
	found, err := credentials.DetectDefault(&credentials.DetectOptions{
		Scopes: []string{storage.DevstorageReadWriteScope}, Client: &http.Client{Timeout: keyRequestTimeout},
	})
	if err != nil {
		return "", time.Time{}, finalError{err}
	}
	token, err := found.Token(ctx)
	if err != nil {
		return "", time.Time{}, err
	}
	return token.Value, token.Expiry, nil
}

func (*gcsDriver) checksum(data []byte) []byte { return crc32c(data) }

func (d *gcsDriver) put(ctx context.Context, name string, data, checksum []byte) error {
	sum := base64.StdEncoding.EncodeToString(checksum)
	call := d.objects.Insert(d.bucket, &storage.Object{Name: name, Crc32c: sum}).Fields("crc32c,etag").Context(ctx)
	// Without chunks it is one request.
	call.Media(bytes.NewReader(data), googleapi.ChunkSize(0), googleapi.ContentType("application/octet-stream"))
	// Google takes one write a second to a name, and all nodes' probes share a few. So a probe
	// writes only if its object is absent, and any answer about that object will do.
	isProbe := IsProbe(name)
	if isProbe {
		call.IfGenerationMatch(0)
	}
	stored, err := call.Do()
	if isProbe && (gcsStatus(err) == http.StatusPreconditionFailed || isHotObject(err)) {
		return nil
	}
	if err != nil {
		return classifyGCS(err)
	}
	noteDateOf(ctx, stored.Header)
	return checkStored(sum, stored.Crc32c, stored.Etag != "")
}

func (d *gcsDriver) get(ctx context.Context, name string, r Range) (download, error) {
	call := d.objects.Get(d.bucket, name).Context(ctx)
	call.Header().Set("Range", r.header())
	reply, err := call.Download() //nolint:bodyclose // the caller closes it
	if err != nil {
		return download{}, d.classifyFor(ctx, name, err)
	}
	return download{body: reply.Body, length: reply.ContentLength, contentRange: reply.Header.Get("Content-Range")}, nil
}

func (d *gcsDriver) deleteOne(ctx context.Context, name string) error {
	return d.classifyFor(ctx, name, d.objects.Delete(d.bucket, name).Context(ctx).Do())
}

func (d *gcsDriver) list(ctx context.Context, prefix string, token *string) (page, error) {
	call := d.objects.List(d.bucket).Prefix(prefix)
	if token != nil {
		call.PageToken(*token)
	}
	if start := ListStart(ctx); start != nil {
		call.StartOffset(*start)
	}
	listed, err := sendGCSListing(ctx, call)
	if err != nil {
		return page{}, err
	}
	found := page{next: listed.NextPageToken}
	for _, o := range listed.Items {
		found.objects = append(found.objects, Object{Name: o.Name, Size: int64(o.Size)})
	}
	return found, nil
}

func sendGCSListing(ctx context.Context, call *storage.ObjectsListCall) (*storage.Objects, error) {
	listed, err := call.Fields("kind,nextPageToken,items(name,size)").Context(ctx).Do()
	if err != nil {
		return nil, classifyGCS(err)
	}
	// Any other JSON object would pass for an empty listing.
	if listed.Kind != "storage#objects" {
		return nil, errUnendedListing
	}
	return listed, nil
}

// classifyFor is classifyGCS for a request about one object. Only its wording tells the 404 of a missing
// object from that of a missing bucket or a stray proxy. So with any other wording, a listing decides.
func (d *gcsDriver) classifyFor(ctx context.Context, name string, err error) error {
	refusal, answered := errors.AsType[*googleapi.Error](err)
	if !answered || refusal.Code != http.StatusNotFound {
		return classifyGCS(err)
	}
	if strings.Contains(refusal.Body, "No such object") {
		noteDateOf(ctx, refusal.Header)
		return finalError{ErrNotFound}
	}
	listed, listErr := sendGCSListing(ctx, d.objects.List(d.bucket).Prefix(name).MaxResults(1))
	if listErr != nil {
		return listErr
	}
	// A name sorts before all others that begin with it.
	present := len(listed.Items) > 0 && listed.Items[0].Name == name
	undecided := len(listed.Items) == 0 && listed.NextPageToken != ""
	if present || undecided {
		return err
	}
	noteDateOf(ctx, listed.Header)
	return finalError{ErrNotFound}
}

// gcsStatus is 0 for anything but a refusal.
func gcsStatus(err error) int {
	if refusal, answered := errors.AsType[*googleapi.Error](err); answered {
		return refusal.Code
	}
	return 0
}

// isHotObject reports whether a write came too soon after another to its name, as a hedge may. That says nothing of the bucket.
func isHotObject(err error) bool {
	return gcsStatus(err) == http.StatusTooManyRequests && strings.Contains(err.Error(), "rate limit for object mutation")
}

func classifyGCS(err error) error {
	switch status := gcsStatus(err); {
	case status == http.StatusRequestedRangeNotSatisfiable:
		return finalError{ErrRange}
	case status == http.StatusTooManyRequests && !isHotObject(err):
		return fmt.Errorf("%w: %w", errBusy, err)
	case status == http.StatusBadRequest && strings.Contains(err.Error(), "CRC32C"):
		return err // the body was damaged on its way
	default:
		return byStatus(status, err)
	}
}

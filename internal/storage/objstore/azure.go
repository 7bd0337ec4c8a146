package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	azpolicy "github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
)

// azureKeyVariable holds an account's key, as for Azure's own command line. Without it, DefaultAzureCredential is asked.
const azureKeyVariable = "AZURE_STORAGE_KEY"

// Such an account lists folders as if they were objects, and sorts "/" before every other character.
var errHierarchical = errors.New("objstore: the storage account has a hierarchical namespace, whose listings are not in name order; use one without")

// An azureDriver speaks to a container of Azure Blob Storage.
type azureDriver struct{ container *container.Client }

func newAzureDrivers(cfg S3Config, at place) (drivers []driver, _ error) {
	tokens := newKeyring(azureToken)
	for _, endpoint := range at.endpoints {
		client, err := newContainerClient(cfg, at, endpoint, tokens)
		if err != nil {
			return nil, fmt.Errorf("objstore: %w", err)
		}
		drivers = append(drivers, &azureDriver{client})
	}
	return drivers, nil
}

func newContainerClient(cfg S3Config, at place, endpoint string, tokens *keyring[string]) (*container.Client, error) {
	address := strings.TrimRight(endpoint, "/") + "/" + at.bucket
	var options container.ClientOptions
	options.Retry.MaxRetries = -1
	accountKey := os.Getenv(azureKeyVariable)
	if accountKey == "" {
		options.Transport = cfg.httpClient(endpoint, tokens)
		return container.NewClientWithNoCredential(address, &options)
	}
	key, err := container.NewSharedKeyCredential(at.account, accountKey)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", azureKeyVariable, err)
	}
	options.Transport = cfg.httpClient(endpoint, nil)
	return container.NewClientWithSharedKeyCredential(address, key, &options)
}

func azureToken(ctx context.Context) (string, time.Time, error) {
	chain, err := azidentity.NewDefaultAzureCredential(nil)
	if err != nil {
		return "", time.Time{}, finalError{err}
	}
	token, err := chain.GetToken(ctx, azpolicy.TokenRequestOptions{Scopes: []string{"https://storage.azure.com/.default"}})
	return token.Token, token.ExpiresOn, err
}

func (*azureDriver) checksum(data []byte) []byte {
	sum := md5.Sum(data)
	return sum[:]
}

func (d *azureDriver) put(ctx context.Context, name string, data, checksum []byte) error {
	stored, err := d.container.NewBlockBlobClient(name).Upload(ctx, streaming.NopCloser(bytes.NewReader(data)),
		&blockblob.UploadOptions{TransactionalValidation: blob.TransferValidationTypeMD5(checksum)})
	if err != nil {
		return classifyAzure(ctx, err)
	}
	noteDate(ctx, valueOr(stored.Date, time.Time{}))
	return checkStored(hex.EncodeToString(checksum), hex.EncodeToString(stored.ContentMD5), stored.ETag != nil)
}

func (d *azureDriver) get(ctx context.Context, name string, r Range) (download, error) {
	reply, err := d.container.NewBlobClient(name).DownloadStream(ctx,
		&blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: r.Offset, Count: r.Length}})
	if err != nil {
		return download{}, classifyAzure(ctx, err)
	}
	return download{body: reply.Body, length: valueOr(reply.ContentLength, -1), contentRange: valueOr(reply.ContentRange, "")}, nil
}

func (d *azureDriver) deleteOne(ctx context.Context, name string) error {
	_, err := d.container.NewBlobClient(name).Delete(ctx, nil)
	return classifyAzure(ctx, err)
}

func (d *azureDriver) list(ctx context.Context, prefix string, token *string) (page, error) {
	listed, err := d.container.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{
		Prefix: &prefix, Marker: token, StartFrom: ListStart(ctx), ResponseFormat: container.StorageResponseFormatXML,
	}).NextPage(ctx)
	if err != nil {
		return page{}, classifyAzure(ctx, err)
	}
	// The last page has an empty marker. The SDK takes an empty body for an empty listing.
	if listed.NextMarker == nil || listed.Segment == nil {
		return page{}, errUnendedListing
	}
	found := page{next: *listed.NextMarker}
	for _, item := range listed.Segment.BlobItems {
		properties := valueOr(item.Properties, container.BlobProperties{})
		if properties.ResourceType != nil {
			return page{}, finalError{errHierarchical}
		}
		found.objects = append(found.objects, Object{Name: valueOr(item.Name, ""), Size: valueOr(properties.ContentLength, 0)})
	}
	return found, nil
}

func classifyAzure(ctx context.Context, err error) error {
	refusal, answered := errors.AsType[*azcore.ResponseError](err)
	if !answered {
		return err
	}
	// The SDK's own text is a dozen lines.
	err = fmt.Errorf("status %d, %s, for request %s", refusal.StatusCode, refusal.ErrorCode, refusal.RawResponse.Header.Get("X-Ms-Request-Id"))
	switch bloberror.Code(refusal.ErrorCode) {
	case bloberror.BlobNotFound: // and no other 404
		noteDateOf(ctx, refusal.RawResponse.Header)
		return finalError{ErrNotFound}
	case bloberror.InvalidRange:
		return finalError{ErrRange}
	case bloberror.ServerBusy:
		return fmt.Errorf("%w: %w", errBusy, err)
	case bloberror.MD5Mismatch:
		return err
	default:
		return byStatus(refusal.StatusCode, err)
	}
}

func valueOr[T any](p *T, otherwise T) T {
	if p == nil {
		return otherwise
	}
	return *p
}

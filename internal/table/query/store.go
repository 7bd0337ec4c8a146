package query

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// storeSettings are what the catalog says of a table's store.
type storeSettings struct {
	Endpoint  string `json:"s3.endpoint"`
	Region    string `json:"client.region"`
	AccessKey string `json:"s3.access-key-id"`
	SecretKey string `json:"s3.secret-access-key"`
	Token     string `json:"s3.session-token"`
	ExpiresMs int64  `json:"s3.session-token-expires-at-ms,string"`
}

// A storeID has lasting keys, or else the location of the one table that its keys can read.
type storeID struct {
	endpoint, region, bucket string
	accessKey, secretKey     string
	location                 string
}

// store returns a client for the files of the table that was loaded from path.
func (c *restCatalog) store(ctx context.Context, path, bucket, location string, s storeSettings) (objstore.Store, error) {
	if c.relay != nil {
		return relayedStore{relay: c.relay, location: location}, nil
	}
	id := storeID{endpoint: s.Endpoint, region: s.Region, bucket: bucket}
	cfg := objstore.S3Config{Endpoints: strings.Fields(s.Endpoint), Bucket: bucket, Region: s.Region}
	if c.transport.DialTLSContext != nil {
		cfg.DialTLS = c.dialStore
	}
	if s.Token == "" {
		id.accessKey, id.secretKey = s.AccessKey, s.SecretKey
		cfg.AccessKey, cfg.SecretKey = s.AccessKey, s.SecretKey
	} else {
		id.location = location
		cfg.Renew = func(ctx context.Context) (objstore.Keys, error) { return c.renew(ctx, path, location) }
	}
	if store, kept := c.stores.Get(id); kept {
		return store, nil
	}
	store, err := objstore.NewS3(ctx, cfg)
	if err != nil {
		return nil, err
	}
	c.stores.Add(id, store)
	return store, nil
}

// dialStore trusts the system's authorities too: a catalog with a private one
// may well keep its files in Amazon S3.
func (c *restCatalog) dialStore(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := c.transport.DialTLSContext(ctx, network, address)
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return new(tls.Dialer).DialContext(ctx, network, address)
	}
	return conn, err
}

func (c *restCatalog) renew(ctx context.Context, path, location string) (objstore.Keys, error) {
	var reply struct {
		Credentials []struct {
			Prefix string
			Config storeSettings
		} `json:"storage-credentials"`
	}
	if err := c.get(ctx, path+"/credentials", &reply); err != nil {
		return objstore.Keys{}, err
	}
	for _, offer := range reply.Credentials {
		if s := offer.Config; offer.Prefix == location {
			return objstore.Keys{AccessKey: s.AccessKey, SecretKey: s.SecretKey, Token: s.Token, Expires: time.UnixMilli(s.ExpiresMs)}, nil
		}
	}
	return objstore.Keys{}, errors.New("the topic was deleted, and its name is now another's")
}

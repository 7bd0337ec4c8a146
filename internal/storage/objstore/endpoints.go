package objstore

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	maxIdleConns = 512              // for each endpoint
	idleTimeout  = 15 * time.Second // S3 drops idle connections after about 20 s
	dialTimeout  = 3 * time.Second
)

// An endpoint is one address of the store. All of them answer for every object.
type endpoint struct {
	client driver
	standing
}

// tuneTransport fits a transport to many small requests that race each other.
func (cfg S3Config) tuneTransport(t *http.Transport) {
	t.DialContext = (&net.Dialer{Timeout: dialTimeout}).DialContext
	t.DialTLSContext = cfg.DialTLS
	t.MaxIdleConns, t.MaxIdleConnsPerHost, t.MaxConnsPerHost = 0, maxIdleConns, 0
	t.IdleConnTimeout = idleTimeout
	t.DisableCompression = true
	// Each cancelled attempt costs a connection. With a ticket, the next needs no certificates.
	t.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	// A hedge must not share a connection with the request that it doubts.
	t.TLSClientConfig.NextProtos = nil
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
}

// URLs returns where requests for the bucket go.
func (cfg S3Config) URLs(ctx context.Context) ([]string, error) {
	at, err := cfg.place()
	if err != nil || len(at.endpoints) > 0 {
		return at.endpoints, err
	}
	return amazonURLs(ctx, cfg)
}

func newEndpoints(ctx context.Context, cfg S3Config) (endpoints []*endpoint, _ error) {
	at, err := cfg.place()
	if cfg.AccessKey != "" {
		err = cfg.NeedsS3("TARN_S3_ACCESS_KEY")
	}
	if err != nil {
		return nil, err
	}
	var drivers []driver
	switch at.maker {
	case google:
		drivers, err = newGCSDrivers(ctx, cfg, at)
	case azure:
		drivers, err = newAzureDrivers(cfg, at)
	case amazon:
		drivers, err = newS3Drivers(ctx, cfg, at)
	}
	for _, d := range drivers {
		endpoints = append(endpoints, &endpoint{client: d})
	}
	return endpoints, err
}

package main

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// These guards look only at flags. They come before any connection, and resolve no name.

// ownStoresBucket is the default on a store of the operator's own, where nobody else can have the name.
const ownStoresBucket = "tarn"

var errNoBucket = errors.New("give --s3-bucket or TARN_S3_BUCKET: there is no default on Amazon S3, where any name may be somebody else's bucket")

// AfterApply is called by the parser.
func (f *storeFlags) AfterApply() error {
	onAmazon := len(f.S3Endpoint) == 0 || slices.ContainsFunc(f.S3Endpoint, isAmazon)
	if f.S3Bucket == "" && !onAmazon {
		f.S3Bucket = ownStoresBucket
	}
	return nil
}

func isAmazon(endpoint string) bool {
	host := hostOf(endpoint)
	return slices.ContainsFunc([]string{".amazonaws.com", ".amazonaws.com.cn", ".api.aws"}, func(domain string) bool {
		return strings.HasSuffix(host, domain)
	})
}

// hostOf returns nothing for what is no URL.
func hostOf(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
}

// refusePlain keeps a secured node from sending events, keys and password hashes over the network in the clear.
func (f secureFlags) refusePlain(addresses ...string) error {
	if f.TLSCert == "" || f.Insecure {
		return nil
	}
	for _, address := range addresses {
		isPlain := strings.HasPrefix(strings.ToLower(address), "http://")
		if isPlain && !isLoopback(hostOf(address)) {
			return fmt.Errorf("refusing to reach %s, beyond loopback, without TLS from a secured node; use https://, or else --insecure. See docs/operate/security.md", address)
		}
	}
	return nil
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

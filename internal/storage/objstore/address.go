package objstore

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// addresses returns those of the bucket. Amazon's buckets have one name in all the world.
func (cfg S3Config) addresses() []string {
	if len(cfg.Endpoints) == 0 {
		return []string{"s3://" + cfg.Bucket}
	}
	var all []string
	for _, endpoint := range slices.Concat(cfg.Endpoints, cfg.Aliases) {
		// The scheme is left out, since a store that gains TLS is the same store.
		place := strings.ToLower(strings.TrimRight(endpoint, "/"))
		for scheme, defaultPort := range map[string]string{"http://": ":80", "https://": ":443"} {
			if rest, found := strings.CutPrefix(place, scheme); found {
				place = strings.TrimSuffix(rest, defaultPort)
			}
		}
		all = append(all, place+"/"+cfg.Bucket)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// At returns cfg for the bucket at one of Store.Addresses, once for each scheme that this may have.
// Keys that cfg sends only over TLS are never sent without.
func (cfg S3Config) At(address string) []S3Config {
	isPlain := slices.ContainsFunc(cfg.Endpoints, func(endpoint string) bool { return strings.HasPrefix(endpoint, "http://") })
	place, bucket := path.Split(address)
	cfg.Bucket = bucket
	cfg.Aliases = nil
	cfg.Endpoints = nil
	if place == "s3://" {
		return []S3Config{cfg}
	}
	secure, plain := cfg, cfg
	secure.Endpoints = []string{"https://" + strings.TrimSuffix(place, "/")}
	plain.Endpoints = []string{"http://" + strings.TrimSuffix(place, "/")}
	if isPlain {
		return []S3Config{secure, plain}
	}
	return []S3Config{secure}
}

// Addresses implements Store.
func (s *S3) Addresses() []string { return s.addresses }

// Addresses implements Store. No two have the same.
func (m *Memory) Addresses() []string { return []string{fmt.Sprintf("memory:%p", m)} }

// Addresses implements Store.
func (f *Faulty) Addresses() []string { return f.inner.Addresses() }

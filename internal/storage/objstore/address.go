package objstore

import (
	"fmt"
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

// Addresses implements Store.
func (s *S3) Addresses() []string { return s.addresses }

// Addresses implements Store. No two have the same.
func (m *Memory) Addresses() []string { return []string{fmt.Sprintf("memory:%p", m)} }

// Addresses implements Store.
func (f *Faulty) Addresses() []string { return f.inner.Addresses() }

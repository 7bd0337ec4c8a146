package objstore_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/storage/objstore/storetest"
)

func standIn(nodes int, changes ...func(*s3.Config)) storetest.Backend {
	return storetest.Backend{Open: func(t *testing.T, reg prometheus.Registerer) objstore.Store {
		store, err := objstore.NewS3(t.Context(), objstore.S3Config{
			Endpoints: s3test.Start(t, nodes, changes...).URLs, Bucket: s3test.Bucket,
			AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey, Registerer: reg,
		})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}}
}

func inMemory(open func() objstore.Store) storetest.Backend {
	return storetest.Backend{Open: func(*testing.T, prometheus.Registerer) objstore.Store { return open() }}
}

// test/outside runs it on the emulators of Google's and Azure's stores.
func TestStoreContract(t *testing.T) {
	for name, backend := range map[string]storetest.Backend{
		"memory":                    inMemory(func() objstore.Store { return objstore.NewMemory() }),
		"faulty-idle":               inMemory(func() objstore.Store { return objstore.NewFaulty(objstore.NewMemory(), 1) }),
		"s3":                        standIn(1),
		"s3-three-nodes-in-a-storm": standIn(3, func(c *s3.Config) { c.Profile = "storm" }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storetest.Run(t, backend)
		})
	}
}

package iceberg_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	ice "github.com/apache/iceberg-go"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/latest"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const (
	proxyURL    = "https://proxy.test/tarn"
	duckDBAgent = "duckdb/v1.5.5(linux_amd64)"
)

// A linkBroker is behind a proxy that gives its URL.
type linkBroker struct {
	*tabletest.World
	t      *testing.T
	routes *gate.Router
}

func newLinkBroker(t *testing.T, w *tabletest.World, cfg gate.Config) linkBroker {
	loader := live.New(live.Config{
		Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics, MemoryBytes: 64 << 20, Logger: w.Logger,
	})
	b := linkBroker{w, t, gate.New(cfg)}
	iceberg.Mount(b.routes, iceberg.Config{Topics: w.Topics, Tables: loader, Links: loader, Logger: w.Logger})
	return b
}

// get takes the names and values of headers in turn.
func (b linkBroker) get(status int, url string, headers ...string) []byte {
	b.t.Helper()
	request := httptest.NewRequest(http.MethodGet, strings.TrimPrefix(url, proxyURL), nil)
	request.Header.Set(gate.BaseURLHeader, proxyURL)
	request.Header.Set("User-Agent", duckDBAgent)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response := httptest.NewRecorder()
	b.routes.ServeHTTP(response, request)
	if response.Code != status {
		b.t.Fatalf("%s: got %d %.200s, want %d", url, response.Code, response.Body, status)
	}
	return response.Body.Bytes()
}

func (b linkBroker) listURL(table string, headers ...string) string {
	var answer struct {
		Metadata struct {
			Snapshots []struct {
				List string `json:"manifest-list"`
			}
		}
	}
	b.Must(json.Unmarshal(b.get(http.StatusOK, "/v1/namespaces/latest/tables/"+table, headers...), &answer))
	return answer.Metadata.Snapshots[0].List
}

// read follows a link or an address in the bucket, and checks the size that was given for it.
func (b linkBroker) read(url string, size int64) (data []byte) {
	if object, stored := strings.CutPrefix(url, "s3://"+tabletest.Bucket+"/"); stored {
		var err error
		data, err = b.Store.Get(b.t.Context(), object, objstore.Whole)
		b.Must(err)
	} else {
		data = b.get(http.StatusOK, url)
	}
	if size > 0 && int64(len(data)) != size {
		b.t.Errorf("%s has %d bytes, not %d", url, len(data), size)
	}
	return data
}

// scan returns the addresses of a snapshot's files, and all their bytes.
func (b linkBroker) scan(listURL string) (urls []string, all []byte) {
	manifests, err := ice.ReadManifestList(bytes.NewReader(b.read(listURL, 0)))
	b.Must(err)
	for _, m := range manifests {
		entries, err := ice.ReadManifest(m, bytes.NewReader(b.read(m.FilePath(), m.Length())), true)
		b.Must(err)
		for _, e := range entries {
			urls = append(urls, e.DataFile().FilePath())
			all = append(all, b.read(e.DataFile().FilePath(), e.DataFile().FileSizeBytes())...)
		}
	}
	return urls, all
}

// createKept makes a topic of two rows, and keeps its extracts until they have those.
func createKept(t *testing.T, w *tabletest.World, name string) *topic.Topic {
	x, err := w.Topics.Create(t.Context(), topic.Spec{Name: name, Partitions: 2, Config: topic.Config{topic.TableLatest: "true"}})
	w.Must(err)
	w.Record = func() (key, value []byte) { return []byte(rand.Text()), []byte(name) }
	w.Produce(x)
	w.Propose(x)
	w.Commit(x)
	ctx, ready := context.WithCancel(t.Context())
	defer ready()
	latest.New(latest.Config{
		Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Topics: w.Topics, Index: index.NewReader(w.Store, 1<<20), MemoryBytes: 1 << 20,
		Owns: func(of *topic.Topic) bool { return of.ID == x.ID }, Ready: func(topic.ID) { ready() }, Logger: w.Logger,
	}).Run(ctx)
	return x
}

func TestLinksGiveTheStoredFilesAtAnyBroker(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	asked, other := newLinkBroker(t, w, gate.Config{}), newLinkBroker(t, w, gate.Config{})
	createKept(t, w, "x")

	link := asked.listURL("x")
	stored := asked.listURL("x", "User-Agent", "PyIceberg")
	if behindUnknownProxy := asked.listURL("x", gate.BaseURLHeader, ""); behindUnknownProxy != stored || !strings.HasPrefix(stored, "s3://") {
		t.Fatalf("those who can follow no link get %s and %s", stored, behindUnknownProxy)
	}
	_, want := asked.scan(stored)
	for _, b := range []linkBroker{asked, other} {
		urls, got := b.scan(link)
		if !bytes.Equal(got, want) || len(urls) != 1 || strings.Count(strings.Join(urls, " "), proxyURL) != 1 {
			t.Errorf("the link leads to other files: %v", urls)
		}
	}

	base := strings.Join(strings.Split(link, "/")[:8], "/")
	// A link with too small a size must not cut the file short for others.
	urls, _ := other.scan(link)
	cold := newLinkBroker(t, w, gate.Config{})
	cold.get(http.StatusOK, base+"/5/"+path.Base(urls[0]))
	if _, got := cold.scan(link); !bytes.Equal(got, want) {
		t.Error("a wrong link has spoilt the file")
	}
	for _, bad := range []string{"/1/list.avro", "/x/tail.avro", "/-5/a.parquet", "/5/a.parquet", "/5/data%2Fa.parquet", "/99999999999/a.parquet", "/5"} {
		asked.get(http.StatusNotFound, base+bad)
	}
}

func TestAPassOpensOnlyItsTopicsRowsForAnHour(t *testing.T) {
	w, users := tabletest.New(t, time.Hour), gatetest.New(t)
	now := time.Now()
	b := newLinkBroker(t, w, gate.Config{Access: users.Registry, Now: func() time.Time { return now }})
	mine, theirs := createKept(t, w, "mine"), createKept(t, w, "theirs")
	me, them := users.Add("me", access.Read, "mine"), users.Add("them", access.Read, "theirs")
	myFiles, _ := b.scan(b.listURL("mine", "Authorization", me))
	theirFiles, _ := b.scan(b.listURL("theirs", "Authorization", them))
	passIn := func(link string) string { return strings.Split(link, "/")[7] }
	myPass := passIn(myFiles[0])

	b.get(http.StatusUnauthorized, strings.Replace(theirFiles[0], passIn(theirFiles[0]), myPass, 1))
	b.get(http.StatusUnauthorized, "/v1/config", "Authorization", "Bearer "+myPass)

	b.get(http.StatusUnauthorized, strings.Replace(myFiles[0], myPass, "guess", 1), "Authorization", me)
	b.get(http.StatusNotFound, strings.Replace(myFiles[0], path.Base(myFiles[0]), path.Base(theirFiles[0]), 1))

	w.Must(users.AddACLs(t.Context(), access.ACL{
		Principal: access.UserPrefix + "them", Host: access.Wildcard, Permission: access.Deny,
		Operation: access.Read, Kind: access.TopicKind, Pattern: access.Literal, Name: "theirs",
	}))
	b.get(http.StatusForbidden, theirFiles[0])
	w.Must(w.Topics.Delete(t.Context(), theirs.ID))
	w.Must(w.Topics.Delete(t.Context(), mine.ID))
	b.get(http.StatusForbidden, theirFiles[0])
	b.get(http.StatusOK, myFiles[0])

	now = now.Add(time.Hour)
	b.get(http.StatusUnauthorized, myFiles[0])
}

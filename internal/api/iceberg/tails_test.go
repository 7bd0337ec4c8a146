package iceberg_test

import (
	"bytes"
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
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const (
	proxyURL    = "https://proxy.test/tarn"
	duckDBAgent = "duckdb/v1.5.5(linux_amd64)"
)

// A tailBroker is behind a proxy that gives its URL.
type tailBroker struct {
	*tabletest.World
	t      *testing.T
	routes *gate.Router
}

func newTailBroker(t *testing.T, w *tabletest.World, cfg gate.Config) tailBroker {
	loader := live.New(live.Config{
		Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics, MemoryBytes: 64 << 20, Logger: w.Logger,
	})
	b := tailBroker{w, t, gate.New(cfg)}
	iceberg.Mount(b.routes, iceberg.Config{Topics: w.Topics, Tables: loader, Tails: loader, Logger: w.Logger})
	return b
}

// get takes the names and values of headers in turn.
func (b tailBroker) get(status int, url string, headers ...string) []byte {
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

func (b tailBroker) listURL(table string, headers ...string) string {
	var answer struct {
		Metadata struct {
			Snapshots []struct {
				List string `json:"manifest-list"`
			}
		}
	}
	b.Must(json.Unmarshal(b.get(http.StatusOK, "/v1/namespaces/live/tables/"+table, headers...), &answer))
	return answer.Metadata.Snapshots[0].List
}

// read follows a link or an address in the bucket, and checks the size that was given for it.
func (b tailBroker) read(url string, size int64) (data []byte) {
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
func (b tailBroker) scan(listURL string) (urls []string, all []byte) {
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

func TestLinksGiveTheStoredFilesAtAnyBroker(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	asked, other := newTailBroker(t, w, gate.Config{}), newTailBroker(t, w, gate.Config{})
	x := w.Create("x", 2)
	w.Produce(x)
	w.Propose(x)
	w.Commit(x)
	w.Produce(x)
	w.Propose(x)
	w.Produce(x)

	link := asked.listURL("x")
	stored := asked.listURL("x", "User-Agent", "PyIceberg")
	if behindUnknownProxy := asked.listURL("x", gate.BaseURLHeader, ""); behindUnknownProxy != stored || !strings.HasPrefix(stored, "s3://") {
		t.Fatalf("those who can follow no link get %s and %s", stored, behindUnknownProxy)
	}
	_, want := asked.scan(stored)
	for _, b := range []tailBroker{asked, other} {
		urls, got := b.scan(link)
		if !bytes.Equal(got, want) || len(urls) != 3 || strings.Count(strings.Join(urls, " "), proxyURL) != 1 {
			t.Errorf("the link leads to other files: %v", urls)
		}
	}

	base := strings.Join(strings.Split(link, "/")[:8], "/")
	for _, bad := range []string{"/1/list.avro", "/x/tail.avro", "/-5/a.parquet", "/5/a.parquet", "/5/data%2Fa.parquet", "/99999999999/a.parquet", "/5"} {
		asked.get(http.StatusNotFound, base+bad)
	}
}

func TestAPassOpensOnlyItsTopicsTailForAnHour(t *testing.T) {
	w, users := tabletest.New(t, time.Hour), gatetest.New(t)
	now := time.Now()
	b := newTailBroker(t, w, gate.Config{Access: users.Registry, Now: func() time.Time { return now }})
	mine, theirs := w.Create("mine", 1), w.Create("theirs", 1)
	w.Produce(mine, theirs)
	me, them := users.Add("me", access.Read, "mine"), users.Add("them", access.Read, "theirs")
	myFiles, _ := b.scan(b.listURL("mine", "Authorization", me))
	theirFiles, _ := b.scan(b.listURL("theirs", "Authorization", them))
	passIn := func(link string) string { return strings.Split(link, "/")[7] }
	myPass := passIn(myFiles[0])

	b.get(http.StatusUnauthorized, strings.Replace(theirFiles[0], passIn(theirFiles[0]), myPass, 1))
	b.get(http.StatusUnauthorized, "/v1/config", "Authorization", "Bearer "+myPass)

	recent := "/v1/tails/" + theirs.ID.String() + "/" + path.Base(theirFiles[0])
	b.get(http.StatusOK, recent, "Authorization", them)
	b.get(http.StatusForbidden, recent, "Authorization", me)
	b.get(http.StatusNotFound, "/v1/tails/"+mine.ID.String()+"/"+path.Base(theirFiles[0]), "Authorization", me)

	w.Must(users.AddACLs(t.Context(), access.ACL{
		Principal: access.UserPrefix + "them", Host: access.Wildcard, Permission: access.Deny,
		Operation: access.Read, Kind: access.TopicKind, Pattern: access.Literal, Name: "theirs",
	}))
	b.get(http.StatusNotFound, theirFiles[0])
	w.Must(w.Topics.Delete(t.Context(), theirs.ID))
	w.Must(w.Topics.Delete(t.Context(), mine.ID))
	b.get(http.StatusNotFound, theirFiles[0])
	b.get(http.StatusOK, myFiles[0])

	now = now.Add(time.Hour)
	b.get(http.StatusUnauthorized, myFiles[0])
}

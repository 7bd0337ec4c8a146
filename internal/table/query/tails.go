package query

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// tailTimeout is about what the store would take, so a broker that has stalled at most doubles a read.
const tailTimeout = 200 * time.Millisecond

// tailObject finds the topic's id and the name in an object of a union read.
var tailObject = regexp.MustCompile(`^tables/([0-9a-f-]+)/(?:live|latest)/([\w.-]+)$`)

// A tailStore first asks the catalog for the objects of a union read, since the broker that wrote them may still have them.
type tailStore struct {
	objstore.Store
	catalog  *restCatalog
	patience time.Duration
}

func (s tailStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if match := tailObject.FindStringSubmatch(name); match != nil {
		data, ok := s.fromBroker(ctx, match[1]+"/"+match[2], r)
		if ok {
			return data, nil
		}
	}
	return s.Store.Get(ctx, name, r)
}

func (s tailStore) fromBroker(ctx context.Context, path string, r objstore.Range) (data []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	request, err := s.catalog.newRequest(ctx, "/v1/tails/"+path)
	if err != nil {
		return nil, false
	}
	wanted := http.StatusOK
	if r != objstore.Whole {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1))
		wanted = http.StatusPartialContent
	}
	response, err := s.catalog.transport.RoundTrip(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	data, err = io.ReadAll(response.Body)
	complete := r == objstore.Whole || int64(len(data)) == r.Length
	return data, err == nil && response.StatusCode == wanted && complete
}

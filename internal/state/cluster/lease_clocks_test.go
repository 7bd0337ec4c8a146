package cluster

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// countsAfterARestore is the verdict on a PUT, during which the node is frozen and a restore lists the bucket.
// No virtual time passes in put, since a frozen machine's clocks stand still.
func (s leaseScene) countsAfterARestore(put func(context.Context) error) error {
	succeeded(0, s.put())
	err := s.Leased(s.t.Context(), put)
	if err == nil {
		return errors.New("an object that the restore has missed counts as stored")
	}
	if !errors.Is(err, ErrMismatch) {
		s.t.Fatal(err)
	}
	return nil
}

// The server falls behind only once the restore has begun, or answers none of its requests.
func TestAFrozenNodesPutDoesNotCountThoughAStoreServerIsTenSecondsBehind(t *testing.T) {
	const logObject = chain.LogObjectFolder + "late"
	for folder, put := range map[string]func(leaseScene) error{
		chain.OffsetRecordFolder: func(s leaseScene) error { return s.PutOffsetRecord(s.t.Context(), s.link, 100, []byte("some commits")) },
		chain.LogObjectFolder: func(s leaseScene) error {
			return s.PutLogObject(s.t.Context(), 100, []string{logObject}, func(ctx context.Context) error {
				return s.Leased(ctx, func(ctx context.Context) error {
					return objstore.Create(ctx, s.link, logObject, []byte("some changes"))
				})
			})
		},
	} {
		// The node may be frozen before its link lands, or after.
		for _, linkIsLate := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				s := newLeaseScene(t)
				succeeded(0, s.keysChain.Renew(t.Context()))
				succeeded(0, s.put())
				thawed := make(chan struct{})
				s.link.SetFaults(objstore.Faults{})
				s.link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
					if strings.HasPrefix(call.Name, folder) || linkIsLate && strings.HasPrefix(call.Name, chain.Folder) {
						<-thawed
					}
					return do()
				})
				outcome := make(chan error)
				go func() { outcome <- put(s) }()
				synctest.Wait()

				succeeded(FenceKeys(t.Context(), s.bucket, s.beginRestore().Identity().Epoch))
				s.bucket.MoveClock(LeaseWait - 10*time.Second)
				close(thawed)
				if err := <-outcome; !errors.Is(err, ErrMismatch) {
					t.Errorf("an object in %s that the restore has missed gets %v", folder, err)
				}
			})
		}
	}
}

func TestARestoreWaitsOutAFrozenNodesLeaseOnAStoreServerThatIsBehind(t *testing.T) {
	for _, behind := range []time.Duration{10 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := newLeaseScene(t)
			var clock sync.Mutex
			s.link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				clock.Lock()
				defer clock.Unlock()
				if strings.HasSuffix(call.Name, "9") {
					s.bucket.MoveClock(-behind)
					defer s.bucket.MoveClock(behind)
				}
				return do()
			})
			s.link.SetFaults(objstore.Faults{})

			// No time can pass while the node is frozen, so the restore's wait is taken first.
			began := time.Now()
			succeeded(0, Epoch{store: s.link, markedAt: began}.AwaitLeases(t.Context(), slog.New(slog.DiscardHandler)))
			waits := time.Since(began)

			err := s.countsAfterARestore(func(ctx context.Context) error {
				s.beginRestore()
				s.bucket.MoveClock(max(waits, behind))
				return s.link.Put(ctx, "log/9", nil)
			})
			if err != nil {
				t.Errorf("with a server %v behind: %v", behind, err)
			}
		})
	}
}

// A pipeListener serves connections that stay within a bubble.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.conns)
	return nil
}

// datingStore takes any PUT, and calls meanwhile during the upload of a segment. That returns how long the node was frozen.
func datingStore(t *testing.T, byStart bool, meanwhile func() time.Duration) objstore.Store {
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		date := time.Now()
		var frozen time.Duration
		if strings.Contains(r.URL.Path, "log/") {
			frozen = meanwhile()
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if !byStart {
			date = time.Now().Add(frozen)
		}
		w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"tag"`)
	})}
	listener := pipeListener{conns: make(chan net.Conn, 16)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return succeeded(objstore.NewS3(t.Context(), objstore.S3Config{
		Endpoints: []string{"https://localhost"}, Bucket: "bucket", AccessKey: "access", SecretKey: "secret",
		DialTLS: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			listener.conns <- far
			return near, nil
		},
	}))
}

func TestAFrozenNodesPutDoesNotCountThoughTheStoreDatesItsStart(t *testing.T) {
	for _, byStart := range []bool{true, false} {
		for _, age := range []time.Duration{0, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				s := newLeaseScene(t)
				store := datingStore(t, byStart, func() time.Duration {
					s.beginRestore()
					s.bucket.MoveClock(LeaseWait)
					return LeaseWait
				})
				go store.ProveDates(t.Context())
				time.Sleep(age)
				if err := s.countsAfterARestore(func(ctx context.Context) error { return store.Put(ctx, "log/late", []byte("events")) }); err != nil {
					t.Errorf("in a node that is %v old, with dates of the start (%t): %v", age, byStart, err)
				}
			})
		}
	}
}

func TestAStoreThatDatesTheEndOfAPutIsSparedTheLeaseCheckAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		store := datingStore(t, false, func() time.Duration { return 0 })
		store.ProveDates(t.Context())
		succeeded(0, s.put())
		s.link.SetHook(func(context.Context, objstore.Call, func() error) error {
			return errors.New("the node has checked its lease")
		})
		if err := s.PutLeased(t.Context(), store, "log/next", nil); err != nil {
			t.Error(err)
		}
	})
}

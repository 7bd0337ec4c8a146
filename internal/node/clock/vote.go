package clock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// self is the name of the node's own vote, and of its machine.
const self = "own"

// errNoClock is a witness that answers, and tells no time. Unlike a silent one, it
// is not on the far side of a cut, where it might disagree.
var errNoClock = errors.New("it answers, but tells no time")

// A Witness is another process's clock.
type Witness struct {
	Name string
	// Machine is the same for witnesses that are known to share a clock.
	Machine string
	// Store is set if it is the object store.
	Store bool
	// Ask returns its time, cut to the second.
	Ask func(context.Context) (time.Time, error)
}

func (w Witness) isRemote() bool { return w.Machine != self }

// HTTP returns the witness that is a server's Date header. Any reply has one,
// so no credentials are needed. dialTLS may be nil.
func HTTP(address string, dialTLS dialFunc) Witness {
	return through(&http.Transport{DisableKeepAlives: true, DialTLSContext: dialTLS}, address)
}

// Store is HTTP for the object store, which may be reachable only through a proxy.
func Store(address string, dialTLS dialFunc) Witness {
	w := through(&http.Transport{DisableKeepAlives: true, DialTLSContext: dialTLS, Proxy: http.ProxyFromEnvironment}, address)
	w.Store = true
	return w
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func through(transport *http.Transport, address string) Witness {
	return Witness{Name: address, Machine: machineOf(address), Ask: func(ctx context.Context) (time.Time, error) {
		var answered atomic.Bool
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(true) }})
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, address, nil)
		if err != nil {
			return time.Time{}, err
		}
		reply, err := transport.RoundTrip(request)
		if err != nil && answered.Load() && ctx.Err() == nil {
			return time.Time{}, errNoClock // it speaks something else
		} else if err != nil {
			return time.Time{}, err
		}
		reply.Body.Close()
		if reply.StatusCode >= http.StatusInternalServerError && isProxied(transport, request) {
			// It may be the proxy's own reply, by the clock of a machine that is cut off.
			return time.Time{}, errors.New(reply.Status)
		}
		told, err := http.ParseTime(reply.Header.Get("Date"))
		if err != nil {
			return time.Time{}, errNoClock
		}
		return told, nil
	}}
}

func isProxied(transport *http.Transport, request *http.Request) bool {
	if transport.Proxy == nil {
		return false
	}
	proxy, _ := transport.Proxy(request) // the request would have failed
	return proxy != nil
}

// machineOf returns the host of a URL, or self if that is this machine.
func machineOf(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return address
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxRoundTrip)
	defer cancel()
	// If either fails, the host passes for another machine, and the majority alone must do.
	theirs, _ := net.DefaultResolver.LookupIP(ctx, "ip", parsed.Hostname())
	ours, _ := net.InterfaceAddrs()
	for _, ip := range theirs {
		isOurs := func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		}
		if ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(ours, isOurs) {
			return self
		}
	}
	return parsed.Hostname()
}

// A vote is how far a clock is ahead of the node's own.
type vote struct {
	Witness
	ahead time.Duration
}

func (v vote) String() string { return fmt.Sprintf("%s: %v", v.Name, v.ahead.Round(time.Second)) }

// canvass returns the votes of the node and of the witnesses that answer in time, and
// the witnesses that may have a clock, whether they answer or not.
// Once most of all the clocks agree, it gives the rest only a moment more.
func (c *Clock) canvass(ctx context.Context, from fix) (votes []vote, clocks []Witness) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, maxRoundTrip)
	defer cancel()
	type answer struct {
		vote
		err error
	}
	answers := make(chan answer, len(c.cfg.Witnesses))
	for _, w := range c.cfg.Witnesses {
		asking.Go(func() {
			told, err := w.Ask(ctx)
			took := time.Since(from.at) // a paused process can have an answer from long ago
			if took > maxRoundTrip {
				err = context.DeadlineExceeded
			}
			answers <- answer{vote{w, told.Add(time.Second/2 - took/2).Sub(from.own)}, err}
		})
	}
	votes = []vote{{Witness: Witness{Name: self, Machine: self}}}
	clocks = slices.Clone(c.cfg.Witnesses)
	for range c.cfg.Witnesses {
		switch a := <-answers; {
		case a.err == nil:
			votes = append(votes, a.vote)
		case errors.Is(a.err, errNoClock):
			clocks = slices.DeleteFunc(clocks, func(w Witness) bool { return w.Name == a.Name })
		}
		if offset, ok := decide(votes, clocks); ok && isMajority(supporters(votes, offset), clocks) {
			defer time.AfterFunc(retryEvery, cancel).Stop()
		}
	}
	return votes, clocks
}

// decide returns what to add to the node's own clock: nothing if enough votes agree
// with it, since it is the finest, and otherwise their median if enough agree with that.
//
// The processes of one machine share a clock, and when the machine is cut off they
// are all who answer. So a majority of the answers proves nothing.
func decide(votes []vote, all []Witness) (offset time.Duration, ok bool) {
	aheads := make([]time.Duration, len(votes))
	for i, v := range votes {
		aheads[i] = v.ahead
	}
	slices.Sort(aheads)
	oneMachine := !slices.ContainsFunc(all, Witness.isRemote)
	for _, offset := range []time.Duration{0, aheads[len(aheads)/2]} {
		agreed := supporters(votes, offset)
		if isMajority(agreed, all) && (oneMachine || spansMachines(agreed)) {
			return offset, true
		}
		// Some catalogs tell no time, and would leave a majority out of reach for good. A remote
		// member could be a container on this machine, but a store is hardly ever one.
		remoteStore := slices.ContainsFunc(agreed, func(v vote) bool { return v.Store && v.isRemote() })
		if remoteStore && len(agreed) == len(votes) {
			return offset, true
		}
	}
	return 0, false
}

// isMajority counts the node's own clock among all, and wants two votes at least.
func isMajority(agreed []vote, all []Witness) bool {
	return len(agreed) >= 2 && 2*len(agreed) > 1+len(all)
}

func spansMachines(votes []vote) bool {
	return slices.ContainsFunc(votes, func(v vote) bool { return v.Machine != votes[0].Machine })
}

func supporters(votes []vote, offset time.Duration) []vote {
	return slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return (v.ahead - offset).Abs() > tolerance })
}

// Package admission answers one question for the Kafka server: may this client use more?
//
// A broker serves many clients, and one of them must not harm the others. So it is shared among
// tenants: a tenant is all connections of one user, or in an open cluster those of one client id on
// one host. Opening more connections gets a tenant no more. The answer is nearly always "yes" or
// "wait", and a connection that waits is not read, so its client is slowed by TCP.
//
// A broker has one [Controller], and each connection a [Conn]. These are the checks, in the order in
// which a request meets them:
//
//	Is there a place for another connection?   Controller.Accept, BeginLogin  places.go
//	Whose connection is it?                    Conn.Join                      tenant.go
//	Is the client over a quota?                Conn.AwaitUnmuted, Charge      quota.go, meters.go
//	Are the processors crowded?                Conn.PassTurnstile             pressure.go
//	Has the tenant many slow admin requests?   Conn.AwaitChange               changes.go
//	Is there memory for the request?           Conn.Reserve, Hold             conn.go, budget.go
//	Does it decompress to far too much?        Conn.MayInflate                inflate.go
//
// Memory is counted in one of two ways. What is about to be allocated is reserved from a [Budget] first,
// and the client waits for it. What is allocated already, or may be kept for as long as the client likes,
// is held in its connection's name. Waiting would not free that, so if it comes to too much, the tenant
// that holds the most loses connections (package shed).
//
// Whoever is slowed or cut off is named in metrics and in the log (offenders.go).
//
// The package knows nothing of Kafka's requests or of sockets: its caller says what each thing costs.
// Whether the broker as a whole can store more events is another question, which package intake answers.
// See journal/policy-out-of-the-connection.md.
package admission

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/api/shed"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// Config is what a Controller needs. A limit of zero takes the default: kafka.Limits explains each.
type Config struct {
	Connections     int
	RequestBytes    int
	ResponseBytes   int
	ConnectionBytes int
	// ConnCost is the least that one connection holds.
	ConnCost int

	Quotas     *quota.Registry
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Controller shares one broker among its clients. It is safe for concurrent use.
type Controller struct {
	quotas   *quota.Registry
	connCost int

	places          chan struct{} // one for each open connection
	unauthenticated unauthenticatedConns

	budgets [purposes]*Budget
	held    *shed.Pool[Name]

	tenants   tenants
	meters    meters
	pressure  pressure
	offenders *offenders
}

// New returns a Controller. It starts no goroutine.
func New(cfg Config) *Controller {
	connections := cmp.Or(cfg.Connections, 100_000)
	eighth := cmp.Or(cfg.RequestBytes, 1<<30) / 8
	replies := cmp.Or(cfg.ResponseBytes, 512<<20)
	a := &Controller{
		quotas:    cfg.Quotas,
		connCost:  cfg.ConnCost,
		places:    make(chan struct{}, connections),
		offenders: newOffenders(cfg.Logger, cfg.Registerer),
		budgets: [purposes]*Budget{
			Produced: newBudget(Produced, 4*eighth, eighth/2, largeBytes),
			// Each reservation here begins as the largest, so its size says nothing of its client.
			Inflated: newBudget(Inflated, 3*eighth, 3*eighth/4, MaxInflatedBytes),
			Control:  newBudget(Control, eighth/4, eighth/16, largeBytes),
			Working:  newBudget(Working, eighth/4*3, eighth/16*3, largeBytes),
			Revoking: newBudget(Revoking, ListingBytes, 0, ListingBytes),
			Replies:  newBudget(Replies, replies, replies/4, largeBytes),
		},
	}
	a.held = &shed.Pool[Name]{
		Bytes: cmp.Or(cfg.ConnectionBytes, 1<<30),
		// Some places are kept free, or a newcomer would be refused before it could displace anybody.
		Conns:    connections - connections/32,
		Shedding: a.shedding,
	}
	a.pressure.began = time.Now()
	return a
}

// Budgets returns all budgets, indexed by their Purpose.
func (a *Controller) Budgets() []*Budget { return a.budgets[:] }

// Held returns how many bytes all connections hold, outside the budgets.
func (a *Controller) Held() int64 { return a.held.Held() }

// HeldLimit returns the most that they may hold before some are closed.
func (a *Controller) HeldLimit() int { return a.held.Bytes }

// Short reports whether any request is waiting for the memory of a frame or a reply.
func (a *Controller) Short() bool {
	return a.budgets[Produced].Short() || a.budgets[Control].Short() || a.budgets[Replies].Short()
}

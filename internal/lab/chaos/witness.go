package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/node/login"
)

// The promises that Larkfield's traffic does not put to the test.
const (
	Registry    verify.Promise = "registry"     // every broker knows a confirmed schema, under one id and one version
	CommitFence verify.Promise = "commit-fence" // no earlier or refused commit replaces an acknowledged one
	LateCommit  verify.Promise = "late-commit"  // nor across a deletion of the group; and one that a proxy held back counts as its answer says
	Generation  verify.Promise = "generation"   // a generation is handed out once, and an old one cannot commit
	FreshTopic  verify.Promise = "fresh-topic"  // a topic that is made again holds what was sent to it, and nothing older
	SQL         verify.Promise = "sql"          // tarn sql shows each acknowledged event in the columns of its own schema
	TrueAnswer  verify.Promise = "true-answer"  // a batch that is sent once is stored once, and never if it was said not to be
	Rights      verify.Promise = "rights"       // every broker obeys an acknowledged change of users or ACLs in time
)

const (
	witnessEvery = 200 * time.Millisecond
	// witnessTimeout is short, so that many requests are given up on and land later.
	witnessTimeout = 3 * time.Second
	// lastRounds is how many rounds each witness must complete once the faults have ended.
	lastRounds    = 4
	setUpAttempts = 5
)

// A witness is a slow client that knows exactly what it may be told. It asks
// one thing at a time, of any broker. An error from a round is one that a fault
// can explain; a wrong answer goes to the checker.
type witness struct {
	promise verify.Promise
	round   func(context.Context) error
}

// stand is what witnesses share.
type stand struct {
	brokers     []up.Node
	wire        wire.Config
	login       login.Login   // of a secured cluster's first user
	dial        wire.DialFunc // beneath TLS
	http        *http.Client
	checker     *verify.Checker
	environment []string   // for commands
	evolving    *evolution // nil without the witness of SQL

	mu     sync.Mutex
	rounds map[verify.Promise]int // that were completed
}

func newStand(info up.Info, dial wire.DialFunc, onViolation func(verify.Violation)) *stand {
	s := &stand{
		brokers: info.Role(up.Broker), login: info.Security.Login, dial: dial, rounds: map[verify.Promise]int{},
		checker: verify.New(verify.Config{OnViolation: onViolation}),
		http:    &http.Client{Timeout: witnessTimeout, Transport: &http.Transport{DisableKeepAlives: true}},
	}
	if info.Secured() {
		s.http.Transport, s.environment = info.HTTPClient().Transport, info.Environment()
	}
	s.wire = wire.Config{
		Seeds: info.Kafka, Dial: s.login.Over(dial), ClientID: "witness", Timeout: witnessTimeout,
		OnMalformed: func(err error) { s.checker.Violate(verify.WellFormed, "%v", err) },
	}
	return s
}

// call returns the witnesses. That of SQL needs the tarn program, with tarn-sql beside it.
func (s *stand) call(ctx context.Context, sqlProgram string) (all []witness, err error) {
	for _, topic := range []string{committedTopic, evolvingTopic, answeredTopic} {
		// "Exists" answers an earlier attempt, on a machine that was too busy to reply in time.
		for attempt := 0; attempt < setUpAttempts && (attempt == 0 || err != nil); attempt++ {
			if err = s.create(ctx, topic); errors.Is(err, kerr.TopicAlreadyExists) {
				err = nil
			}
		}
		if err != nil {
			return nil, fmt.Errorf("creating topic %s: %w", topic, err)
		}
	}
	registry := newRegistryHistory(s)
	for i := range 2 {
		name := fmt.Sprint("witness-", i)
		all = append(all,
			witness{Registry, registry.round},
			witness{CommitFence, newCommitter(s, name).round},
			witness{FreshTopic, (&recreator{stand: s, name: name}).round})
	}
	// A login cannot be held back together with a request.
	if s.login == (login.Login{}) {
		for i := range latecomers {
			all = append(all, witness{LateCommit, newLatecomer(s, fmt.Sprint("witness-late-", i)).round})
		}
	}
	all = append(all, witness{Generation, (&joiner{stand: s}).round})
	answered := newAnswers(s)
	all = append(all, witness{TrueAnswer, answered.read})
	for range senders {
		all = append(all, witness{"", (&sender{answers: answered}).round})
	}
	if s.login != (login.Login{}) {
		users := &rights{stand: s}
		all = append(all, witness{"", users.change}, witness{Rights, users.judge}, witness{Rights, users.judge})
	}
	if sqlProgram != "" {
		s.evolving = newEvolution(s, sqlProgram)
		all = append(all, witness{"", s.evolving.write}, witness{SQL, s.evolving.query})
	}
	return all, nil
}

// as reaches a secured cluster as another user.
func (s *stand) as(user, password string) wire.Config {
	config := s.wire
	config.Dial = login.Login{CA: s.login.CA, User: user, Password: password}.Over(s.dial)
	return config
}

func (s *stand) anyBroker() up.Node { return s.brokers[rand.IntN(len(s.brokers))] }

// watch returns when ctx ends.
func (s *stand) watch(ctx context.Context, witnesses []witness) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, w := range witnesses {
		all.Go(func() {
			for sleep(ctx, witnessEvery) {
				_ = s.hear(ctx, w) // faults are expected
			}
		})
	}
}

// conclude is for a healed cluster, in which every witness must get its answers.
func (s *stand) conclude(ctx context.Context, witnesses []witness) {
	bounded, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	var all sync.WaitGroup
	for _, w := range witnesses {
		all.Go(func() {
			var failure error
			for done := 0; done < lastRounds; {
				if err := s.hear(bounded, w); err == nil {
					done++
				} else if bounded.Err() == nil {
					failure = err
				}
				if !sleep(bounded, witnessEvery) {
					s.checker.Violate(verify.Recovers, "the witness of %q kept failing after the faults had ended: %v", w.promise, failure)
					return
				}
			}
		})
	}
	all.Wait()
	if s.evolving != nil {
		s.evolving.awaitNames(ctx)
	}
}

// testify adds what the witnesses found to a report.
func (s *stand) testify(r *Report) {
	found := s.checker.Verdict()
	r.Witnessed = s.rounds
	r.Violations += found.Violations
	r.Examples = append(r.Examples, found.Examples...)
	for promise, count := range found.ByPromise {
		r.ByPromise[promise] += count
	}
}

func (s *stand) hear(ctx context.Context, w witness) error {
	err := w.round(ctx)
	if err == nil && w.promise != "" {
		s.tally(w.promise)
	}
	return err
}

func (s *stand) tally(what verify.Promise) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds[what]++
}

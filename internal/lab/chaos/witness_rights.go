package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/up"
)

const (
	// rightsLease is the longest that any broker may take to obey a change.
	rightsLease = 30 * time.Second
	// rightsLast lets a fault fall between a grant and its end.
	rightsLast = 5 * time.Second
	// userEvery bounds the connections that are held, one for each unjudged user and broker.
	userEvery = 750 * time.Millisecond
)

// A user, whose password is its name, is given the right to see one topic, and
// most lose it again. No name is used twice, so a change whose outcome is
// unknown only ends that user's part.
type user struct {
	name    string
	clients []*wire.Client // by broker, with connections from before the last change
	changed time.Time      // when that was acknowledged
	revoked string         // how, if the right is gone
}

// rights holds each broker to the users and ACLs that were acknowledged.
type rights struct {
	*stand
	made    int
	granted []*user // oldest first

	mu      sync.Mutex
	settled []*user // that will not change again, oldest first
	judged  []user
}

// change takes the right of an older user, or else makes a new one. A round
// counts once a user has had its last change, so that judge gets something to do.
func (r *rights) change(ctx context.Context) error {
	if len(r.granted) == 0 || time.Since(r.granted[0].changed) < rightsLast {
		return cmp.Or(r.grant(ctx), errors.New("no user is old enough"))
	}
	u := r.granted[0]
	r.granted = r.granted[1:]
	if err := r.revoke(ctx, u); err != nil {
		u.hangUp()
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settled = append(r.settled, u)
	return nil
}

func (r *rights) grant(ctx context.Context) error {
	sleep(ctx, userEvery)
	r.made++
	u := &user{name: fmt.Sprint("witness-", r.made)}
	if err := r.setPassword(ctx, u.name, u.name); err != nil {
		return err
	}
	if err := r.addACL(ctx, u.name, kmsg.ACLPermissionTypeAllow); err != nil {
		return err
	}
	u.clients, u.changed = r.clientsOf(u.name), time.Now()
	r.granted = append(r.granted, u)
	r.askEverywhere(ctx, u)
	return nil
}

func (r *rights) revoke(ctx context.Context, u *user) (err error) {
	r.askEverywhere(ctx, u) // to have connections that may see the topic
	switch rand.IntN(5) {
	case 0:
		return nil
	case 1:
		u.revoked, err = "its ACL was deleted", r.deleteACLs(ctx, u.name)
	case 2:
		u.revoked, err = "it was denied", r.addACL(ctx, u.name, kmsg.ACLPermissionTypeDeny)
	case 3:
		u.revoked, err = "it was deleted", r.deleteUser(ctx, u.name)
	case 4:
		u.revoked, err = "its password was changed", r.setPassword(ctx, u.name, "another")
	}
	u.changed = time.Now()
	return err
}

// judge tries each user just when every broker must have heard of its last
// change, and between times any earlier one, since no change may be undone.
func (r *rights) judge(ctx context.Context) error {
	u := r.due()
	if u == nil {
		return errors.New("no change is old enough")
	}
	defer u.hangUp()
	return r.askEverywhere(ctx, u)
}

func (r *rights) due() *user {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.settled) > 0 && time.Since(r.settled[0].changed) > rightsLease {
		u := r.settled[0]
		r.settled, r.judged = r.settled[1:], append(r.judged, *u)
		return u
	}
	if len(r.judged) == 0 {
		return nil
	}
	again := r.judged[rand.IntN(len(r.judged))]
	again.clients = r.clientsOf(again.name)
	return &again
}

func (r *rights) clientsOf(name string) (clients []*wire.Client) {
	for range r.brokers {
		clients = append(clients, r.as(name, name).Client())
	}
	return clients
}

// askEverywhere fails unless some broker gave a clear answer.
func (r *rights) askEverywhere(ctx context.Context, u *user) error {
	age, errs := time.Since(u.changed), make([]error, len(r.brokers))
	var each sync.WaitGroup
	for i, broker := range r.brokers {
		each.Go(func() {
			errs[i] = see(ctx, u.clients[i], broker)
			if wrong := u.contradicts(errs[i], age); wrong != "" {
				r.checker.Violate(Rights, "%s, %v after the last change to %s, %s", broker.Name, age.Round(time.Millisecond), u.name, wrong)
			}
		})
	}
	each.Wait()
	if slices.ContainsFunc(errs, func(err error) bool {
		return err == nil || errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.SaslAuthenticationFailed)
	}) {
		return nil
	}
	return errors.Join(errs...)
}

// contradicts says what is wrong with the answer to a request that was sent some time after u's last change.
func (u *user) contradicts(answer error, age time.Duration) string {
	switch late := age > rightsLease; {
	case u.revoked != "" && late && answer == nil:
		return "served it although " + u.revoked
	case u.revoked == "" && errors.Is(answer, kerr.SaslAuthenticationFailed):
		return "refused its password"
	case u.revoked == "" && late && errors.Is(answer, kerr.TopicAuthorizationFailed):
		return "denied it what it was granted"
	}
	return ""
}

func (u *user) hangUp() {
	for _, client := range u.clients {
		client.Close()
	}
}

// see asks for the topic's metadata, which a broker can answer without the catalog or the store.
func see(ctx context.Context, client *wire.Client, broker up.Node) error {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: new(committedTopic)}}
	reply, err := wire.Ask[*kmsg.MetadataResponse](ctx, client, broker.Address, request, 0)
	if err != nil || len(reply.Topics) != 1 {
		return errors.Join(errIncomplete, err)
	}
	return kerr.ErrorForCode(reply.Topics[0].ErrorCode)
}

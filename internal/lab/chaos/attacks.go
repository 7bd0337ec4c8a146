package chaos

import (
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/lab/attack"
)

const (
	// attackerUser is who attacks a secured cluster. It may read and write its own topics.
	attackerUser  = "attacker"
	longestAttack = 20 * time.Second
)

// attacks are faults in which a client behaves badly at one broker. They are drawn only
// when they are asked for by name, or all together as allAttacks.
var attacks = []kind{
	attacking("unread-replies", attack.UnreadReplies),
	attacking("empty-lists", attack.EmptyLists),
	attacking("wide-polls", attack.WidePolls),
	attacking("hollow-produce", attack.HollowProduce),
	attacking("request-flood", attack.RequestFlood),
	attacking("idle-crowd", attack.IdleCrowd),
	attacking("slow-bodies", attack.SlowBodies),
	attacking("nested-bodies", attack.NestedBodies),
	attacking("compressed-batches", attack.CompressedBatches),
	attacking("large-schemas", attack.LargeSchemas),
	attacking("schema-per-event", attack.SchemaPerEvent),
	attacking("dear-schemas", attack.DearSchemas),
	attacking("unknown-groups", attack.UnknownGroups),
	attacking("endless-subjects", inOwnShare(attack.EndlessSubjects)),
	attacking("endless-topics", inOwnShare(attack.EndlessTopics)),
	attacking("endless-groups", inOwnShare(attack.EndlessGroups)),
	attacking("wide-tables", inOwnShare(attack.WideTables)),
	attacking("heavy-members", inOwnShare(attack.HeavyMembers)),
	attacking("made-up-producers", inOwnShare(attack.MadeUpProducers)),
	poisoning("endless-nulls", attack.EndlessNulls),
	poisoning("wide-nulls", attack.WideNulls),
	poisoning("empty-objects", attack.EmptyObjects),
	poisoning("empty-messages", attack.EmptyMessages),
	poisoning("abandoned-loads", attack.AbandonedLoads),
}

const allAttacks Kind = "attacks"

func attackKinds() []Kind {
	names := []Kind{allAttacks}
	for _, k := range attacks {
		names = append(names, k.name)
	}
	return names
}

// attacking makes a fault of an attack, which gets a topic of its own.
func attacking(name Kind, run attack.Attack) kind {
	return kind{name: name, weight: 1, roles: brokers, longest: longestAttack, cause: func(n *nemesis, f running) error {
		target := attack.Target{Kafka: f.node.Address, HTTP: f.node.HTTP, Topic: attackerTopic(name)}
		if err := n.equip(f.ctx, &target); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(f.ctx, f.length)
		defer cancel()
		return run(ctx, target)
	}}
}

// inOwnShare makes an attack do nothing in an open cluster, where no client has a share
// of its own, and the room that it took would be everybody's.
func inOwnShare(run attack.Attack) attack.Attack {
	return func(ctx context.Context, target attack.Target) error {
		if target.Login.User == "" {
			return nil
		}
		return run(ctx, target)
	}
}

func attackerTopic(name Kind) string { return attackerUser + "-" + string(name) }

// poisoning is attacking for an attack that leaves the compactors minutes of work.
// It is undone as an operator would, by deleting the topic.
func poisoning(name Kind, run attack.Attack) kind {
	k := attacking(name, run)
	poison := k.cause
	k.cause = func(n *nemesis, f running) error {
		return errors.Join(poison(n, f), n.deleteTopic(f.ctx, attackerTopic(name)))
	}
	return k
}

// deleteTopic goes on even if ctx has ended.
func (n *nemesis) deleteTopic(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clientTimeout)
	defer cancel()
	admin, err := n.kafkaAdmin()
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.DeleteTopic(ctx, name)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		return nil // the same attack at another broker ended first
	}
	return err
}

func (n *nemesis) kafkaAdmin() (*kadm.Client, error) {
	info := n.cluster.Info()
	return kadm.NewOptClient(append(info.Security.Login.Options(), kgo.SeedBrokers(info.Kafka...))...)
}

// equip makes the attacker's topic and, in a secured cluster, its user.
func (n *nemesis) equip(ctx context.Context, target *attack.Target) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	admin, err := n.kafkaAdmin()
	if err != nil {
		return err
	}
	defer admin.Close()
	if _, err := admin.CreateTopic(ctx, 1, -1, nil, target.Topic); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return err
	}
	if !n.config.Cluster.Secure {
		return nil
	}
	target.Login = n.cluster.Info().Security.Login
	target.Login.User = attackerUser
	// With a fixed salt, setting it again does not end the connections of an attack that is under way.
	salt := []byte(attackerUser)
	salted, err := pbkdf2.Key(sha256.New, target.Login.Password, salt, 4096, sha256.Size)
	if err != nil {
		return err
	}
	user := kadm.UpsertSCRAM{User: attackerUser, Mechanism: kadm.ScramSha256, Iterations: 4096, Salt: salt, SaltedPassword: salted}
	if _, err := admin.AlterUserSCRAMs(ctx, nil, []kadm.UpsertSCRAM{user}); err != nil {
		return err
	}
	rights := kadm.NewACLs().Allow("User:"+attackerUser).Topics(target.Topic).
		ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpRead, kadm.OpWrite)
	if _, err := admin.CreateACLs(ctx, rights); err != nil {
		return err
	}
	own := target.Topic + "-"
	hoarding := kadm.NewACLs().Allow("User:"+attackerUser).Topics(own).Groups(own).
		ResourcePatternType(kadm.ACLPatternPrefixed).Operations(kadm.OpRead, kadm.OpWrite, kadm.OpCreate)
	_, err = admin.CreateACLs(ctx, hoarding)
	return err
}

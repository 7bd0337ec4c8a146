package schemas

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func expectCode(t *testing.T, err error, code int, reason string) {
	t.Helper()
	if failure, ok := errors.AsType[*sr.ResponseError](err); !ok || failure.ErrorCode != code || !strings.Contains(failure.Message, reason) {
		t.Errorf("got %v, want code %d and %q", err, code, reason)
	}
}

func TestFranzGoManagesSubjects(t *testing.T) {
	t.Parallel()
	s := start(t, harness.Options{Brokers: 1})
	ctx, r := t.Context(), s.registry
	money, err := r.CreateSchema(ctx, "common/money.proto", sr.Schema{Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; message Money { int64 cents = 1; }`})
	harness.Must(t, err)
	order := func(fields string) sr.Schema {
		return sr.Schema{
			Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; import "money.proto"; message Order { ` + fields + ` }`,
			References: []sr.SchemaReference{{Name: "money.proto", Subject: money.Subject, Version: 1}},
		}
	}
	first, err := r.CreateSchema(ctx, "orders-value", order("Money total = 1;"))
	harness.Must(t, err)
	found, err := r.LookupSchema(ctx, "orders-value", order("Money  total = 1; // respelled\n"))
	harness.Must(t, err)
	byID, err := r.SchemaByID(ctx, first.ID)
	harness.Must(t, err)
	users, err := r.SchemaReferences(ctx, money.Subject, 1)
	harness.Must(t, err)
	if found.ID != first.ID || byID.Type != sr.TypeProtobuf || !slices.Equal(byID.References, order("").References) || len(users) != 1 || users[0].ID != first.ID {
		t.Errorf("registered %+v\nfound %+v\nby id %+v\nusers %+v", first, found, byID, users)
	}

	verdict, err := r.CheckCompatibility(sr.WithParams(ctx, sr.Verbose), "orders-value", -1, order("string total = 1;"))
	if harness.Must(t, err); verdict.Is || len(verdict.Messages) != 1 {
		t.Errorf("a change of type: %+v", verdict)
	}
	_, err = r.CreateSchema(ctx, "orders-value", order("string total = 1;"))
	expectCode(t, err, 40901, "Order.total")
	harness.Must(t, r.SetCompatibility(ctx, sr.SetCompatibility{Level: sr.CompatNone}, "orders-value")[0].Err)
	if got := r.Compatibility(ctx, sr.GlobalSubject, "orders-value"); got[0].Level != sr.CompatBackward || got[1].Level != sr.CompatNone {
		t.Errorf("levels %+v", got)
	}
	_, err = r.CreateSchema(ctx, "orders-value", order("string total = 1;"))
	harness.Must(t, err)
	_, err = r.CreateSchema(ctx, "orders-value", order("Absent parent = 2;"))
	expectCode(t, err, 42201, "Absent")
	harness.Must(t, r.ResetCompatibility(ctx, "orders-value")[0].Err)

	_, err = r.DeleteSubject(ctx, money.Subject, sr.SoftDelete)
	expectCode(t, err, 42206, "references")
	for _, how := range []sr.DeleteHow{sr.SoftDelete, sr.HardDelete} {
		if versions, err := r.DeleteSubject(ctx, "orders-value", how); err != nil || !slices.Equal(versions, []int{1, 2}) {
			t.Errorf("deleted %v, %v", versions, err)
		}
	}
	if all, err := r.AllSchemas(ctx); err != nil || len(all) != 1 || all[0].ID != money.ID {
		t.Errorf("left: %+v, %v", all, err)
	}
}

func TestWhatOneBrokerConfirmsEveryBrokerHasThroughCrashes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const brokers, each = 3, 20
	s := start(t, harness.Options{Brokers: brokers, Catalogs: 3})
	var clients []*sr.Client
	for i := range brokers {
		clients = append(clients, newRegistry(t, s.Node(fmt.Sprint("broker-", i)).HTTP))
	}
	// retry passes only over outages: any other refusal is a wrong answer.
	retry := func(call func() error) (err error) {
		harness.Eventually(t, func() error {
			err = call()
			if failure, ok := errors.AsType[*sr.ResponseError](err); ok && failure.StatusCode < 500 {
				return nil
			}
			return err
		})
		return err
	}
	var confirmed sync.Map // id -> text
	progress := make(chan struct{}, brokers*each)
	var wg sync.WaitGroup
	defer wg.Wait()
	for b := range brokers {
		wg.Go(func() {
			for i := range each {
				schema := sr.Schema{Schema: fmt.Sprintf(`{"type":"record","name":"R","fields":[{"name":"f%d_%d","type":"int","default":0}]}`, b, i)}
				var id int
				var seen sr.SubjectSchema
				err := retry(func() (err error) {
					id, err = clients[b].RegisterSchema(t.Context(), "s-value", schema, -1, -1)
					return err
				})
				err = errors.Join(err, retry(func() (err error) {
					seen, err = clients[(b+1)%brokers].LookupSchema(t.Context(), "s-value", schema)
					return err
				}))
				if _, taken := confirmed.LoadOrStore(id, schema.Schema); err != nil || taken || seen.ID != id {
					t.Errorf("%s got id %d (taken: %v), and the next broker says %d, %v", schema.Schema, id, taken, seen.ID, err)
				}
				progress <- struct{}{}
			}
		})
	}
	for _, node := range []string{"catalog-0", "broker-1", "catalog-1", "catalog-2", "broker-0"} {
		for range 8 {
			<-progress
		}
		s.Kill(node)
		s.Restart(node)
	}
	wg.Wait()

	s.KillAll()
	s.StartAgain()
	all, err := newRegistry(t, s.Info().Registry).Schemas(t.Context(), "s-value")
	if harness.Must(t, err); len(all) != brokers*each {
		t.Errorf("%d versions, want %d", len(all), brokers*each)
	}
	for _, v := range all {
		if text, _ := confirmed.Load(v.ID); text != v.Schema.Schema {
			t.Errorf("id %d was confirmed as %v, and is now %s", v.ID, text, v.Schema.Schema)
		}
	}
}

func TestPythonsSerializersRoundTripAndFillColumns(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	s := start(t, harness.Options{})
	topics := []string{"in_avro", "in_json", "in_protobuf"}
	for _, topic := range topics {
		s.CreateTopic(topic, 1)
	}
	python := filepath.Join(harness.Root(t), ".tools/clients/bin/python")
	harness.Output(t, exec.CommandContext(t.Context(), python, "serializers.py", strings.Join(s.Info().Kafka, ","), s.Info().Registry))
	for _, topic := range topics {
		s.expect("SELECT city, total.cents, _kafka_value IS NULL FROM "+topic+" ORDER BY _kafka_offset", "Oslo,100,true", "São Paulo,-7,true")
	}
}

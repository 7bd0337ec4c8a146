package schema

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// shredOrder returns the layout that one value leaves the table orders with, and the value's _kafka_error.
func shredOrder(r *Registry, layout shred.Layout, value []byte) (_ shred.Layout, unfit string) {
	layout, _ = foldOrders(r, layout, value)
	tree := must(column.NewTree(layout.Columns()))
	shredder := must(shred.NewShredder(layout, tree, column.NewVectors(tree)))
	return layout, string(shredder.Shred(value).Unfit)
}

func framed(id ID, body ...byte) []byte { return append([]byte{0, 0, 0, 0, byte(id)}, body...) }

func TestASchemaOfAnotherTopicGivesAnErrorUntilItIsRegisteredForThisOne(t *testing.T) {
	for _, subject := range []string{"tips-value", "tips-key", "tips-shop.Tip", "orders-eu-value", "orders-key"} {
		r := registryWithOrders()
		must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "tips", Partitions: 1}))
		value := framed(must(r.Register(ctx, subject, record("tip_cents"))).ID, 2)
		layout, unfit := shredOrder(r, shred.Layout{Extra: true}, value)
		if slices.Contains(columnNames(layout), "tip_cents") || !strings.Contains(unfit, "another topic") {
			t.Errorf("%s gives the columns %v and the error %q", subject, columnNames(layout), unfit)
		}
		if again, _ := shredOrder(r, layout, value); again.Version != layout.Version {
			t.Errorf("%s: the same value changes the layout again", subject)
		}

		must(r.Register(ctx, "orders-value", record("tip_cents")))
		layout, unfit = shredOrder(r, layout, value)
		if !slices.Contains(columnNames(layout), "tip_cents") || unfit != "" || layout.Foreign != nil {
			t.Errorf("%s, once registered, gives the columns %v and the error %q", subject, columnNames(layout), unfit)
		}
	}
}

func TestASubjectThatIsNamedAfterItsRecordTypesAnyTopic(t *testing.T) {
	r := registryWithOrders()
	must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "R", Partitions: 1}))
	must(r.Register(ctx, "tips-value", record("cents")))
	value := framed(must(r.Register(ctx, "R", record("cents"))).ID, 2)
	layout, unfit := shredOrder(r, shred.Layout{Extra: true}, value)
	if !slices.Equal(columnNames(layout), []string{"cents"}) || unfit != "" {
		t.Errorf("got the columns %v and the error %q", columnNames(layout), unfit)
	}

	must(r.DeleteSubject(ctx, "R", false))
	must(r.DeleteSubject(ctx, "R", true))
	if _, unfit := shredOrder(r, layout, value); unfit != "" {
		t.Errorf("once its subject is deleted, the value has the error %q", unfit)
	}
}

func TestABinaryValueThatNamesNoSchemaOfTheRegistryHasNoError(t *testing.T) {
	if layout, unfit := shredOrder(registryWithOrders(), shred.Layout{Extra: true}, framed(9, 2)); unfit != "" || layout.Version != 0 {
		t.Errorf("got the layout %d and the error %q", layout.Version, unfit)
	}
}

func TestNoVersionIsTriedOnAValueWithoutAnID(t *testing.T) {
	r := registryWithOrders()
	must(r.Register(ctx, "orders-value", record("a")))
	layout, filled := foldOrders(r, shred.Layout{Extra: true}, []byte{2})
	if _, unfit := shredOrder(r, layout, []byte{2}); len(filled) > 0 || !strings.Contains(unfit, topic.TableValueSchemaID) {
		t.Errorf("the value fills %v, and has the error %q", filled, unfit)
	}
}

func TestDeletingTheVersionThatRenamedAFieldReturnsItsName(t *testing.T) {
	r := registryWithOrders()
	must(r.Register(ctx, "orders-value", renamed(1)))
	mistake := must(r.Register(ctx, "orders-value", renamed(2)))
	value := []byte{0, 0, 0, 0, byte(mistake.ID), 14}
	layout, filled := foldOrders(r, shred.Layout{Extra: true}, value)
	if got := strings.Join(filled, " "); got != "n1_int n2" {
		t.Errorf("the value fills %s", got)
	}
	must(r.DeleteVersion(ctx, "orders-value", mistake.Version, false))
	_, filled = foldOrders(r, layout, value)
	if got := strings.Join(filled, " "); got != "n1 n2_int" {
		t.Errorf("once the mistake is deleted, the value fills %s", got)
	}
}

func TestKeySchemasGiveTheirTableOneColumnAndARefillEach(t *testing.T) {
	r := registryWithOrders()
	layout := shred.Layout{Extra: true}
	for i, key := range []Draft{record("id"), record("id", "shard?")} {
		must(r.Register(ctx, "orders-key", key))
		layout, _ = foldOrders(r, layout, []byte("text"))
		if !slices.Equal(columnNames(layout), []string{shred.KeyColumn}) || len(layout.Keys) != i+1 || layout.Version != i+1 || layout.Refilled() != i+1 || len(layout.Refills) != i+1 {
			t.Errorf("after version %d the layout is %+v", i+1, layout)
		}
	}
}

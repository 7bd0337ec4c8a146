package schema

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func orderIn(namespace, fields string) Draft {
	return Draft{Text: fmt.Sprintf(`{"type":"record","name":"Order","namespace":%q,"fields":[%s]}`, namespace, fields)}
}

const priceField = `{"name":"price","type":"int"}`

func TestADeletedVersionInAnotherNamespaceFollowsALaterRename(t *testing.T) {
	r := registryWithOrders()
	oldest := framed(must(r.Register(ctx, "orders-value", orderIn("one", priceField))).ID, 2)
	must(r.Register(ctx, "orders-value", orderIn("two", priceField)))
	layout, _ := foldOrders(r, shred.Layout{Extra: true}, oldest)

	must(r.DeleteVersion(ctx, "orders-value", 1, false))
	must(r.Register(ctx, "orders-value", orderIn("two", `{"name":"amount","type":"int","aliases":["price"]}`)))
	if _, filled := foldOrders(r, layout, oldest); !slices.Contains(filled, "amount") {
		t.Errorf("a row of the deleted version has only %v", filled)
	}
}

func TestVersionsOfARecordsSubjectKeepTheirOrderWhateverTheirIDs(t *testing.T) {
	r := registryWithOrders()
	later := orderIn("shop", priceField+`,{"name":"n","type":"int","default":9}`)
	must(r.Register(ctx, "staging-value", later))
	older := framed(must(r.Register(ctx, "orders-shop.Order", orderIn("shop", priceField))).ID, 2)
	newer := framed(must(r.Register(ctx, "orders-shop.Order", later)).ID, 2, 2)

	layout, _ := foldOrders(r, shred.Layout{Extra: true}, older)
	layout, _ = foldOrders(r, layout, newer)
	if _, filled := foldOrders(r, layout, older); !slices.Contains(filled, "n") {
		t.Errorf("a row of the first version lacks the second's default, and has only %v", filled)
	}
}

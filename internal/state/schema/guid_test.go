package schema

import (
	"crypto/md5"
	"testing"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestASchemaIsFoundByTheGUIDThatConfluentsRegistryGivesIt(t *testing.T) {
	r := New(newConfig())
	part := record("a")
	whole := Draft{
		Text: `["null","R"]`, References: []Reference{{Name: "R", Subject: "part", Version: 1}},
		Metadata: &Metadata{Tags: map[string][]string{"a": {"PII"}}, Properties: map[string]string{"q": "2", "p": "1"}},
	}
	ids := map[string]ID{
		part.Text: must(r.Register(ctx, "part", part)).ID,
	}
	ids[whole.Text+"Rpart\x00\x00\x00\x01\x01aPIIp1q2"] = must(r.Register(ctx, "whole", whole)).ID
	for hashed, id := range ids {
		if found := must(r.Latest(ctx)).ByGUID(md5.Sum([]byte(hashed))); found == nil || found.ID != id {
			t.Errorf("the GUID of %q finds %+v", hashed, found)
		}
	}
}

func TestEventsOfOneTableMayNameASchemaByBothItsGUIDs(t *testing.T) {
	for _, subject := range []string{"orders-value", "R"} {
		r := registryWithOrders()
		guids := []uuid.UUID{md5.Sum([]byte(record("a").Text)), must(r.Register(ctx, subject, record("a"))).GUID}
		must(0, r.Sync(ctx))
		layout, unfit := shred.Layout{Extra: true}, 0
		for range 3 {
			tree := must(column.NewTree(layout.Columns()))
			shredder, survey := must(shred.NewShredder(layout, tree, column.NewVectors(tree))), new(shred.Survey)
			shredder.Survey(survey)
			unfit = 0
			for _, guid := range guids {
				if shredder.ShredNamed([]byte{2}, append([]byte{1}, guid[:]...)).Shape == nil {
					unfit++
				}
			}
			layout = must(r.Evolve("orders", layout, survey.Schemas()))
		}
		if unfit > 0 || layout.Version != 1 {
			t.Errorf("%s: %d events are not typed, under layout %d", subject, unfit, layout.Version)
		}
	}
}

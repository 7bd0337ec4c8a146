package topic

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// alike draws names of which many differ only in case, in punctuation, or by a table's suffix.
var alike = rapid.StringMatching(`[aA][._-]b([_-][23])?`)

func TestANameMeansOneTopicForAsLongAsThatExists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			_, nodes := twoRegistries()
			r := nodes[0]
			for range 12 {
				name := alike.Draw(t, "name")
				switch _, err := r.Create(ctx, Spec{Name: name, Partitions: 1}); {
				case errors.Is(err, ErrExists):
					must(0, r.Delete(ctx, r.Current().ByName(name).ID))
				case err != nil && !errors.Is(err, ErrInvalidName):
					t.Fatal(err)
				}

				set, meant := r.Current(), map[string]*Topic{}
				for _, topic := range set.All() {
					for _, name := range []string{topic.Name, topic.Table} {
						other := meant[strings.ToLower(name)]
						if set.ByTable(name) != topic || other != nil && other != topic {
							t.Fatalf("%s does not mean %s alone", name, topic.Name)
						}
						meant[strings.ToLower(name)] = topic
					}
				}
			}
		})
	})
}

func TestOnlyANameThatAlreadyMeansATableIsRefused(t *testing.T) {
	_, nodes := twoRegistries()
	first := must(nodes[0].Create(ctx, Spec{Name: "order-events", Partitions: 1}))
	for name, want := range map[string]error{
		"order-events":    ErrExists,
		"order_events":    ErrInvalidName,
		"Order_Events":    ErrInvalidName,
		"ORDER-EVENTS":    ErrInvalidName,
		first.longTable(): ErrInvalidName,
		"order.events":    nil,
	} {
		if _, err := nodes[1].Create(ctx, Spec{Name: name, Partitions: 1}); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

func TestTopicsThatAnEarlierReleaseLetCollideAreNeverConfused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// That release kept only the tables' names apart.
		var items []catalog.Item
		var tables []string
		for i, name := range rapid.SliceOfNDistinct(alike, 2, 8, rapid.ID).Draw(t, "names") {
			table := tableBase(name)
			for n := '2'; slices.Contains(tables, table); n++ {
				table = tableBase(name) + "_" + string(n)
			}
			tables = append(tables, table)
			stored := &Topic{Name: name, ID: uuid.New(), Table: table, Partitions: 1, Spans: []Span{{Cell(i), 1}}}
			items = append(items, catalog.Item{Key: namePrefix + name, Value: topicFormat.Marshal(stored)})
		}

		set, meant := must(NewSet(items)), map[string]*Topic{}
		for _, topic := range set.All() {
			if listed := set.TableOf(topic); set.ByTable(listed) != topic {
				t.Fatalf("%s is listed as %s, which does not load it", topic.Name, listed)
			}
			for _, name := range []string{topic.Name, topic.Table, set.TableOf(topic)} {
				found := set.ByTable(name)
				if found == nil && slices.Contains(set.Rivals(name), topic) {
					continue
				}
				if other := meant[strings.ToLower(name)]; found != topic || other != nil && other != topic {
					t.Fatalf("%s does not mean %s alone", name, topic.Name)
				}
				meant[strings.ToLower(name)] = topic
			}
		}
	})
}

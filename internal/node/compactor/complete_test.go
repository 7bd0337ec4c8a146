package compactor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const fiveAndAHalf = "\x00\x00\x00\x00\x00\x00\x16\x40"

func inShop(t *testing.T, name string, test func(x *shop)) {
	t.Run(name, func(t *testing.T) { play(t, 1, func(s *scene) { test(s.shop()) }) })
}

func (x *shop) setColumns(to string) { x.set(topic.TableColumns, to) }

func (x *shop) set(name, to string) {
	x.must(x.topics.Configure(x.t.Context(), x.orders.ID, func(c topic.Config) error {
		c[name] = to
		return nil
	}))
	x.load("live")
}

func (x *shop) fold(values ...string) {
	x.t.Helper()
	for _, value := range values {
		x.sendThrice(value)
	}
	x.settle()
}

func nullable(name string) string { return avroField(name, `["null","int"],"default":null`) }

// manyEmpties has more members without a type than a layout notes.
func manyEmpties() string {
	var members []string
	for i := range 300 {
		members = append(members, fmt.Sprintf(`"e%d":[]`, i))
	}
	return strings.Join(members, ",")
}

func TestANewColumnWaitsForOlderRowsThatHaveItsValues(t *testing.T) {
	inShop(t, "a key that looked like data", func(x *shop) {
		const event = `{"status":{"ok":1,"404":1}}`
		x.fold(event)
		for range 3 {
			x.sendThrice(event)
		}
		x.want("status.404", column.Double, 12)
	})
	for name, older := range map[string]string{"inference was off": `{"tip":5}`, "among too many to note": `{` + manyEmpties() + `,"tip":5}`} {
		inShop(t, name, func(x *shop) {
			x.fold(`{"total":1}`)
			x.setColumns(topic.ColumnsSchema)
			x.fold(older)
			x.setColumns(topic.ColumnsAuto)
			x.sendThrice(`{"tip":5}`)
			x.want("tip", column.Double, 6)
		})
	}
	inShop(t, "an earlier release noted nothing", func(x *shop) {
		x.fold(`{"total":1,"404":1}`)
		x.asOfFirstEdition()
		for range 3 {
			x.sendThrice(`{"404":1}`)
		}
		x.want("404", column.Double, 12)
	})
	inShop(t, "plain values were kept whole", func(x *shop) {
		x.fold(`{"total":1}`)
		x.setColumns(topic.ColumnsNone)
		x.fold(`{"tip":5}`)
		x.setColumns(topic.ColumnsAuto)
		x.sendThrice(`{"tip":5}`)
		x.want("tip", column.Double, 6)
	})
	inShop(t, "Avro was kept whole", func(x *shop) {
		x.add(shred.Avro, avroRecord("R", nullable("total")))
		x.fold("\x00\x00\x00\x00\x01\x00")
		x.setColumns(topic.ColumnsNone)
		time.Sleep(2 * time.Minute)
		x.add(shred.Avro, avroRecord("R", nullable("total"), nullable("tip")))
		x.fold("\x00\x00\x00\x00\x02\x00\x02\x0a")
		x.setColumns(topic.ColumnsAuto)
		x.want("tip", column.Int, 3)
	})
}

func TestAWhollyNewFieldHasItsNameAtOnceAmongLeftovers(t *testing.T) {
	atOnce := func(x *shop, name, event string) {
		x.t.Helper()
		x.sendThrice(event)
		if c := x.count("live", name); c.values != 3 {
			x.t.Errorf("%s has %+v", name, c)
		}
	}
	inShop(t, "of all sorts", func(x *shop) {
		x.fold(`{"total":1,"tags":[],"at":{"x":1,"1043":{}},"":1}`, "no JSON")
		atOnce(x, "tip", `{"tip":1}`)
		atOnce(x, "at.y", `{"at":{"y":1}}`)
		x.add(shred.Avro, avroRecord("R", nullable("total")))
		x.settle()
		x.add(shred.Avro, avroRecord("R", nullable("total"), nullable("note")))
		atOnce(x, "note", "\x00\x00\x00\x00\x02\x00\x02\x0a")
	})
	inShop(t, "after an upgrade", func(x *shop) {
		x.fold(`{"total":1,"tags":[]}`)
		x.asOfFirstEdition()
		x.settle()
		atOnce(x, "tip", `{"tip":1}`)
	})
}

func TestRowsWithoutASchemaIDCatchUpOnceTheirVersionIsFarBack(t *testing.T) {
	play(t, 1, func(s *scene) {
		x := s.shop()
		fields := []string{avroField("price", `"long"`)}
		x.add(shred.Avro, avroRecord("R", fields...))
		x.fold("\x0a")
		x.set(topic.TableValueSchemaID, "1")
		x.want("price", column.Long, 3)
		for _, name := range []string{"a", "b", "c"} {
			fields = append(fields, nullable(name))
			x.add(shred.Avro, avroRecord("R", fields...))
		}
		fields[0] = avroField("price", `"double"`)
		x.add(shred.Avro, avroRecord("R", fields...))
		since := time.Now().Add(time.Second).Truncate(time.Second)
		x.set(topic.TableValueSchemaID, "1,5@"+since.Format(time.RFC3339))
		time.Sleep(time.Until(since))
		x.sendThrice(fiveAndAHalf + "\x00\x00\x00")
		x.want("price", column.Double, 6)
	})
}

func TestRowsWithoutASchemaIDCatchUpOnceTheirVersionIsDeleted(t *testing.T) {
	play(t, 1, func(s *scene) {
		x := s.shop()
		x.add(shred.Avro, avroRecord("R", avroField("price", `"long"`)))
		x.set(topic.TableValueSchemaID, "1")
		x.fold("\x0a")
		x.want("price", column.Long, 3)
		x.add(shred.Avro, avroRecord("R", avroField("price", `"long"`), nullable("a")))
		_, err := x.registry.DeleteVersion(s.t.Context(), "orders-value", 1, false)
		x.must(err)
		x.add(shred.Avro, avroRecord("R", avroField("price", `"double"`), nullable("a")))
		since := time.Now().Add(time.Second).Truncate(time.Second)
		x.set(topic.TableValueSchemaID, "1,3@"+since.Format(time.RFC3339))
		time.Sleep(time.Until(since))
		x.sendThrice(fiveAndAHalf + "\x00")
		x.want("price", column.Double, 6)
	})
}

func TestABackfillEndsThoughNewValuesAreKeptWhole(t *testing.T) {
	play(t, 1, func(s *scene) {
		x := s.shop()
		x.add(shred.Avro, avroRecord("R", avroField("price", `"long"`)))
		x.fold("\x00\x00\x00\x00\x01\x0a")
		x.add(shred.Avro, avroRecord("R", avroField("price", `"double"`), avroField("qty", `"int","default":1`)))
		const event = "\x00\x00\x00\x00\x02" + fiveAndAHalf + "\x04"
		x.sendThrice(event)
		x.load("live")
		x.setColumns(topic.ColumnsNone)
		x.want("price", column.Double, 6)
		x.want("qty", column.Int, 6)

		// Later values fill no column, and make no name unavailable.
		time.Sleep(2 * time.Minute)
		x.sendThrice(event)
		x.settle(func() {
			if c := x.count("live", "qty"); c != (count{column.Int, 9, 6, 0}) {
				s.t.Fatalf("qty has %+v", c)
			}
		})
		x.setColumns(topic.ColumnsAuto)
		if c := x.count("live", "qty"); c.kind != "" {
			s.t.Fatalf("before its backfill, qty has %+v", c)
		}
		x.settle()
		x.want("qty", column.Int, 9)
	})
}

func TestAValueThatALaterSchemaAllowsOutgrowsAGuessedType(t *testing.T) {
	for name, c := range map[string]struct {
		first, declared, later, column string
		guessed, wanted                column.Kind
	}{
		"a wide integer": {"12", `{"type":"integer"}`, "9007199254740993", "n", column.Double, column.Long},
		"a fraction":     {"1700000000000", `{"type":"number"}`, "1700000000000.25", "n", column.Long, column.Double},
		"in a list":      {"[1700000000000]", `{"type":"array","items":{"type":"number"}}`, "[0.5]", "n.element", column.Long, column.Double},
		"any type":       {"true", `{}`, `{"a":1}`, "n", column.Boolean, column.String},
	} {
		for _, upgraded := range []bool{false, true} {
			inShop(t, fmt.Sprint(name, ", upgraded ", upgraded), func(x *shop) {
				x.fold(`{"n":` + c.first + `}`)
				x.add(shred.JSON, `{"type":"object","properties":{"n":`+c.declared+`}}`)
				x.want(c.column, c.guessed, 3)
				if upgraded { // the values are folded under plans that do not tell what they allow
					x.forgetLaterMembers(shred.Edition)
				}
				x.fold(`{"n":`+c.later+`}`, "\x00\x00\x00\x00\x01"+`{"n":`+c.later+`}`)
				if upgraded {
					x.asOfFirstEdition()
				}
				x.want(c.column, c.wanted, 9)
			})
		}
	}
	inShop(t, "a value that it forbids moves no name", func(x *shop) {
		x.fold(`{"n":12}`)
		x.add(shred.JSON, `{"type":"object","properties":{"n":{"type":"integer"}}}`)
		x.fold(`{"n":"twelve"}`)
		if c := x.count("tables", "n"); c != (count{column.Double, 6, 3, 3}) {
			x.t.Errorf("n has %+v", c)
		}
	})
}

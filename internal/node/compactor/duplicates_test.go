package compactor

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestAStructThatLosesItsNameKeepsItsMembersApart(t *testing.T) {
	customer := func(items string) string {
		return avroRecord("Customer", avroField("codes", `{"type":"array","items":`+items+`}`))
	}
	play(t, 1, func(s *scene) {
		x := s.shop()
		x.add(shred.Avro, avroRecord("Order", avroField("customer", customer(`"int"`))))
		x.sendThrice("\x00\x00\x00\x00\x01\x02\x0e\x00")
		x.settle()
		for _, kind := range []string{customer(`"boolean"`), customer(`"string"`), `"string"`} {
			x.add(shred.Avro, avroRecord("Order", avroField("customer", kind)))
			x.settle()
		}
		x.want("customer_struct.codes.element", column.String, 3)
		x.want("customer_struct.codes_list", column.List, 0)
	})
}

// That commit is what repairs a schema which engines refuse.
func TestAnIdleTableOfAnEarlierEditionIsCommittedAgain(t *testing.T) {
	play(t, 1, func(s *scene) {
		x := s.shop()
		x.sendThrice(`{"total":1}`)
		x.settle()
		x.compactor.stop()
		x.asOfFirstEdition()
		before, _ := x.load("tables")
		s.start("y")
		x.want("total", column.Double, 3)
		if after, _ := x.load("tables"); after.SchemaID == before.SchemaID {
			s.t.Error("the table has kept the earlier release's schema")
		}
	})
}

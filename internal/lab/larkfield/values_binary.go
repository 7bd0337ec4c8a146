package larkfield

import (
	"encoding/binary"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// serviceCall is one hop of a request between two services, as in
// schemas/service_call.proto.
func serviceCall(s *Source, request uint64, timestampMs int64) {
	traits := rng(request)
	callee := s.pick(services)

	b := protoText(s.value, 1, appendRequestKey(s.scratch[:0], request))
	b = protoText(b, 2, appendHex64(s.scratch[:0], s.next()))
	if s.percent(85) {
		b = protoText(b, 3, appendHex64(s.scratch[:0], s.next()))
	}
	b = protoText(b, 4, s.pick(services))
	b = protoText(b, 5, callee)

	t := append(append(append(s.scratch[:0], "/larkfield."...), callee...), ".v1.Service/"...)
	b = protoText(b, 6, append(t, s.pick(methods)...))
	b = protoInt(b, 7, uint64(timestampMs*1000)-uint64(s.skewed(900_000)))
	b = protoInt(b, 8, uint64(150+s.skewed(1+s.skewed(800_000))))
	failed := s.percent(3)
	if failed {
		b = protoInt(b, 9, uint64(2+s.below(4)))
	} else {
		b = protoInt(b, 9, 1)
	}
	b = protoInt(b, 10, uint64(40+s.skewed(4_000)))
	b = protoInt(b, 11, uint64(20+s.skewed(60_000)))

	pod := mix(uint64(s.below(40)) + uint64(len(callee))<<8)
	t = appendHex(append(append(s.scratch[:0], callee...), '-'), uint32(pod))
	b, start := protoOpen(b, 12)
	b = protoText(b, 1, t)
	b = protoText(b, 2, appendAddress(s.scratch[:0], pod<<8|10))
	b = protoText(b, 3, traits.pick(regions))
	b = protoInt(b, 4, 8443)
	protoClose(b, start)

	t = append(append(append(s.scratch[:0], "/v1/"...), s.pick(resources)...), '/')
	s.scratch = appendUUIDOf(t, s.next())
	b = protoTag(b, "resource", s.scratch)
	b = protoTag(b, "user_agent", s.pick(agents))
	b = protoTag(b, "customer", appendCustomer(s.scratch[:0], traits.next()))
	b = protoTag(b, "city", cities[traits.skewed(len(cities))].name)
	if s.percent(50) {
		b = protoTag(b, "idempotency_key", appendHex64(s.scratch[:0], s.next()))
	}

	for range 1 + s.below(5) {
		b, start = protoOpen(b, 14)
		t = append(append(s.scratch[:0], s.pick(resources)...), '.')
		b = protoText(b, 1, append(t, s.pick(methods)...))
		b = protoInt(b, 2, uint64(20+s.skewed(30_000)))
		if s.percent(40) {
			b = protoInt(b, 3, 1)
		}
		protoClose(b, start)
	}
	if failed {
		t = strconv.AppendInt(append(s.scratch[:0], "upstream gave up after "...), int64(s.below(5000)), 10)
		b = protoText(b, 15, append(t, " ms"...))
	}
	b = protowire.AppendTag(b, 16, protowire.Fixed64Type)
	s.value = protowire.AppendFixed64(b, math.Float64bits(1/float64(1+traits.skewed(8))))
}

func protoText[T string | []byte](b []byte, field protowire.Number, v T) []byte {
	b = protowire.AppendTag(b, field, protowire.BytesType)
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}

func protoInt(b []byte, field protowire.Number, v uint64) []byte {
	return binary.AppendUvarint(protowire.AppendTag(b, field, protowire.VarintType), v)
}

// protoOpen starts a nested message, which must stay under 128 bytes.
func protoOpen(b []byte, field protowire.Number) (_ []byte, start int) {
	b = append(protowire.AppendTag(b, field, protowire.BytesType), 0)
	return b, len(b)
}

func protoClose(b []byte, start int) { b[start-1] = byte(len(b) - start) }

// protoTag appends an entry to the map "tags".
func protoTag[T string | []byte](b []byte, key string, value T) []byte {
	b, start := protoOpen(b, 13)
	b = protoText(protoText(b, 1, key), 2, value)
	protoClose(b, start)
	return b
}

// orderEvent is a step in an order's life, as in schemas/order_event.avsc.
// Avro's integers are zigzag varints, like encoding/binary's.
func orderEvent(s *Source, merchant uint64, timestampMs int64) {
	const states, payments = 7, 4
	traits := rng(merchant)
	home := &cities[traits.skewed(len(cities))]

	b := avroText(s.value, appendUUIDOf(s.scratch[:0], s.next()))
	b = avroText(b, appendMerchantKey(s.scratch[:0], merchant))
	b = avroText(b, appendCustomer(s.scratch[:0], s.next()))
	state := s.skewed(states)
	if state >= 2 {
		b = avroText(avroInt(b, 1), appendDriverKey(s.scratch[:0], mix(uint64(s.below(300_000)))))
	} else {
		b = avroInt(b, 0)
	}
	b = avroInt(b, state)
	b = binary.AppendVarint(b, timestampMs-int64(s.skewed(2000)))
	b = avroText(b, home.name)
	b = avroText(b, home.currency)

	items, totalCents := 1+s.below(9), 0
	b = avroInt(b, items)
	for range items {
		dish := rng(merchant + uint64(s.skewed(80)))
		quantity, cents := 1+s.skewed(4), 149+50*dish.skewed(60)
		totalCents += quantity * cents
		b = avroText(b, appendHex(append(s.scratch[:0], "sku_"...), uint32(dish.next())))
		b = avroText(b, appendWords(s.scratch[:0], &dish, foods, 2+dish.below(4)))
		b = avroInt(avroInt(b, quantity), cents)
	}
	b = avroInt(b, 0)

	b = avroDecimal(b, totalCents)
	b = avroInt(b, 50*s.skewed(12))
	b = avroInt(b, s.skewed(payments))

	t := strconv.AppendInt(s.scratch[:0], int64(1+s.skewed(400)), 10)
	b = avroText(b, append(appendWords(append(t, ' '), &s.rng, prose, 2), " street"...))
	b = avroText(b, home.country)
	b = avroDouble(b, float64(home.lat+s.below(200_000)-100_000)/1e6)
	b = avroDouble(b, float64(home.lon+s.below(300_000)-150_000)/1e6)

	if s.percent(60) {
		s.scratch = appendWords(s.scratch[:0], &s.rng, prose, 4+s.below(28))
		b = avroText(avroInt(b, 1), s.scratch)
	} else {
		b = avroInt(b, 0)
	}

	b = avroInt(b, 2)
	b = avroText(avroText(b, "app_version"), s.pick(appVersions))
	b = avroText(avroText(b, "payment_ref"), appendRequestKey(s.scratch[:0], s.next()))
	s.value = avroInt(b, 0)
}

func avroInt(b []byte, v int) []byte { return binary.AppendVarint(b, int64(v)) }

func avroText[T string | []byte](b []byte, v T) []byte { return append(avroInt(b, len(v)), v...) }

func avroDouble(b []byte, v float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
}

// avroDecimal appends a positive number as the shortest two's complement.
func avroDecimal(b []byte, v int) []byte {
	size := 1
	for v>>(8*size-1) > 0 {
		size++
	}
	b = avroInt(b, size)
	for i := size - 1; i >= 0; i-- {
		b = append(b, byte(v>>(8*i)))
	}
	return b
}

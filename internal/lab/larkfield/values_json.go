package larkfield

import "strconv"

// appEvent is something that a customer did in the app. Who and where they
// are lasts for the visit.
func appEvent(s *Source, visit uint64, timestampMs int64) {
	traits := rng(visit)
	home := &cities[traits.skewed(len(cities))]

	s.open('{')
	s.textOf("event_id", appendUUIDOf, s.next())
	s.textOf("visit_id", appendUUIDOf, visit)
	s.textOf("request_id", appendRequestKey, s.next())
	if customer := traits.next(); customer%10 > 0 {
		s.textOf("customer_id", appendCustomer, customer)
	}
	s.text("action", s.pick(appActions))
	s.text("screen", s.pick(screens))
	s.integer("client_time_ms", timestampMs-int64(s.skewed(4000)))
	s.text("city", home.name)

	s.object("device")
	model := traits.pick(deviceModels)
	s.text("model", model)
	if model[0] == 'i' {
		s.text("os", "ios")
	} else {
		s.text("os", "android")
	}
	s.text("os_version", traits.pick(osVersions))
	s.text("app_version", traits.pick(appVersions))
	s.text("locale", home.locale)
	s.text("network", traits.pick(networks))
	s.textOf("ip", appendAddress, traits.next())
	s.close('}')

	lat, lon := home.lat+traits.below(200_000)-100_000, home.lon+traits.below(300_000)-150_000
	if traits.percent(70) {
		s.object("location")
		s.decimal("lat", lat+s.below(300), 6)
		s.decimal("lon", lon+s.below(300), 6)
		s.decimal("accuracy_m", 30+s.skewed(900), 1)
		s.close('}')
	}

	s.member("experiments")
	s.open('[')
	for i := traits.below(3); i < len(experiments); i += 2 + traits.below(5) {
		s.comma()
		s.open('{')
		s.text("name", experiments[i])
		s.text("variant", traits.pick(variants))
		s.close('}')
	}
	s.close(']')

	s.object("properties")
	if s.percent(60) {
		s.textOf("merchant_id", appendMerchantKey, mix(uint64(s.skewed(200_000))))
		s.integer("position", int64(s.skewed(60)))
	}
	if s.percent(30) {
		s.member("query")
		s.value = append(appendWords(append(s.value, '"'), &s.rng, foods, 1+s.below(4)), '"')
	}
	if s.percent(35) {
		s.decimal("basket_total", 450+s.skewed(12_000), 2)
		s.text("currency", home.currency)
	}
	s.integer("render_ms", int64(8+s.skewed(900)))
	s.close('}')

	if s.percent(45) {
		s.member("referrer")
		b := append(append(s.value, `"larkfield://`...), s.pick(screens)...)
		s.value = append(appendHex(append(b, "?ref="...), uint32(s.next())), '"')
	}
	s.boolean("foreground", s.percent(93))
	s.integer("seq", timestampMs/700%1000+int64(traits.below(50)))
	s.close('}')
}

// driverPosition is a report from a driver's phone.
func driverPosition(s *Source, driver uint64, timestampMs int64) {
	traits := rng(driver)
	home := &cities[traits.skewed(len(cities))]
	// A leg of a trip lasts some minutes, and has its own state, order and heading.
	leg := rng(driver ^ uint64(timestampMs+int64(traits.below(400_000)))/400_000)

	s.open('{')
	s.textOf("driver_id", appendDriverKey, driver)
	s.text("city", home.name)
	s.integer("recorded_at_ms", timestampMs-int64(s.skewed(1500)))
	s.decimal("lat", home.lat+walk(&traits, timestampMs)+s.below(40), 6)
	s.decimal("lon", home.lon+walk(&traits, timestampMs)+s.below(40), 6)
	s.decimal("accuracy_m", 25+s.skewed(400), 1)
	s.decimal("speed", leg.below(3000)+s.below(900), 2)
	s.integer("heading", int64(leg.below(360)+s.below(30))%360)
	s.decimal("altitude_m", traits.below(2000)+s.below(60), 1)
	state := leg.skewed(len(driverStates))
	s.text("status", driverStates[state])
	s.text("vehicle", traits.pick(vehicles))
	s.textOf("zone_id", appendHex64, mix(uint64(home.lat+leg.below(200))))
	if state < 2 {
		s.textOf("order_id", appendUUIDOf, leg.next())
	}
	s.decimal("battery", 100-int(timestampMs/200_000+int64(traits.below(95)))%95, 2)
	s.text("app_version", traits.pick(appVersions))
	s.integer("seq", (timestampMs/250+int64(traits.below(100_000)))%100_000)
	s.close('}')
}

// walk gives a driver's distance from the centre along one axis. It is the
// sum of two slow zigzags, so that a path is continuous although all
// producers report on all drivers and share no state.
func walk(traits *rng, timestampMs int64) int {
	zigzag := func(reach int) int {
		msPerStep := int64(15 + traits.below(60))
		at := int(timestampMs/msPerStep+int64(traits.below(4*reach))) % (4 * reach)
		return max(at-2*reach, 2*reach-at) - reach
	}
	return zigzag(90_000) + zigzag(4_000)
}

// logLine is free text, for topics with no schema.
func logLine(s *Source, request uint64, timestampMs int64) {
	b := strconv.AppendInt(append(s.value, "ts="...), timestampMs, 10)
	b = append(append(b, " service="...), s.pick(services)...)
	b = appendRequestKey(append(b, " request="...), request)
	b = appendCustomer(append(b, " actor="...), s.next())
	b = appendAddress(append(b, " from="...), s.next())
	b = appendWords(append(b, ` note="`...), &s.rng, prose, 10+s.below(60))
	s.value = append(b, '"')
}

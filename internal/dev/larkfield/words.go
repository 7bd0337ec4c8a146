package larkfield

// city has its centre in millionths of a degree.
type city struct {
	name, country, currency, locale word
	lat, lon                        int
}

func newCity(name, country, currency, locale string, lat, lon int) city {
	return city{newWord(name), newWord(country), newWord(currency), newWord(locale), lat, lon}
}

var cities = []city{
	newCity("London", "GB", "GBP", "en-GB", 51_507_400, -127_800),
	newCity("New York", "US", "USD", "en-US", 40_712_800, -74_006_000),
	newCity("São Paulo", "BR", "BRL", "pt-BR", -23_550_500, -46_633_300),
	newCity("Berlin", "DE", "EUR", "de-DE", 52_520_000, 13_405_000),
	newCity("Paris", "FR", "EUR", "fr-FR", 48_856_600, 2_352_200),
	newCity("Mexico City", "MX", "MXN", "es-MX", 19_432_600, -99_133_200),
	newCity("Tokyo", "JP", "JPY", "ja-JP", 35_676_200, 139_650_300),
	newCity("Chicago", "US", "USD", "en-US", 41_878_100, -87_629_800),
	newCity("Madrid", "ES", "EUR", "es-ES", 40_416_800, -3_703_800),
	newCity("Toronto", "CA", "CAD", "en-CA", 43_653_200, -79_383_200),
	newCity("Sydney", "AU", "AUD", "en-AU", -33_868_800, 151_209_300),
	newCity("Kraków", "PL", "PLN", "pl-PL", 50_064_700, 19_945_000),
	newCity("Nairobi", "KE", "KES", "sw-KE", -1_292_100, 36_821_900),
	newCity("Lisbon", "PT", "EUR", "pt-PT", 38_722_300, -9_139_300),
	newCity("Zürich", "CH", "CHF", "de-CH", 47_376_900, 8_541_700),
	newCity("Leeds", "GB", "GBP", "en-GB", 53_800_800, -1_549_100),
}

var (
	appActions = words(`screen_view tap scroll search impression add_to_basket remove_from_basket
		begin_checkout apply_voucher purchase rate_order share push_opened app_foreground app_background`)
	screens = words(`home search merchant menu_item basket checkout tracking orders account offers
		help address_picker payment_methods rating`)
	deviceModels = words(`iPhone15,2 iPhone14,5 SM-S918B Pixel_8 iPhone16,1 SM-A546B iPhone13,2 Pixel_7a
		2201117TY CPH2451 moto_g54 iPad13,18 SM-G991B V2250 iPhone12,8 RMX3710`)
	osVersions  = words(`18.1.1 17.6.1 15 14 18.2 13 16.7.10 12 17.5.1 11`)
	appVersions = words(`7.42.0 7.41.3 7.41.2 7.40.1 7.39.0 7.38.4 7.35.1 7.30.0`)
	networks    = words(`wifi 5g 4g 3g`)
	experiments = words(`ranker_v9 one_tap_reorder eta_ranges group_basket tip_presets dark_map
		fee_breakdown photo_menus`)
	variants = words(`control a b c`)

	driverStates = words(`delivering to_pickup idle waiting_at_merchant on_break`)
	vehicles     = words(`bicycle scooter e_bike car van`)

	services = words(`gateway dispatch pricing catalogue search basket payments identity eta
		routing notifications ledger promotions geofence ratings fraud support media`)
	methods = words(`Get List Quote Estimate Search Update Create Authorize Assign Resolve
		Validate Reserve Cancel Rank BatchGet Notify`)
	resources = words(`orders merchants menus drivers routes baskets customers vouchers zones payouts`)
	regions   = words(`eu-west-1 us-east-1 sa-east-1 ap-northeast-1 eu-central-1`)
	agents    = words(`grpc-go/1.68.1 grpc-java-netty/1.66.0 grpc-python/1.67.0 grpc-node-js/1.12.2`)

	foods = words(`chicken pizza burger salad rice noodles curry fries sushi coffee wrap soup
		vegan spicy grilled crispy large double cheese garlic beef tofu salmon prawn lamb falafel kebab
		ramen taco burrito dumplings naan pad thai katsu teriyaki margherita pepperoni mushroom halloumi
		avocado mango lemon ginger chilli honey smoked roast sourdough bagel croissant brownie gelato
		latte matcha smoothie cola water bowl platter combo family kids organic jalapeño crème brûlée
		pho bánh gyoza miso tikka biryani paneer hummus shawarma pierogi schnitzel paella açaí`)
	prose = words(`the to please at and leave door by on call ring not bell do is of gate flat
		with when side back front in no for left right floor code buzzer reception knock outside blue
		red green behind next shop stairs lift second third building entrance corner wait text me baby
		sleeping dog friendly extra sauce napkins cutlery allergy nuts thanks porch garage lobby desk
		opposite park school station alley broken use number neighbour after before arrive late soon`)
)

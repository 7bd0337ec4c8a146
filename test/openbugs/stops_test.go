package openbugs

import "testing"

func TestTransactionsGoOnThoughTheirCoordinatorLacksTheLogBuckets(t *testing.T) {
	play(t, "core/coordinator_without_log_buckets.py")
}

func TestARestartOfTheCatalogAsksLogBucketsLittle(t *testing.T) {
	play(t, "core/log_buckets_slow_a_restart.py")
}

func TestSigningGoesOnAtItsPaceWhileSTSThrottles(t *testing.T) {
	play(t, "outside/signer_asks_sts_for_each_read.py")
}

func TestOldLibrdkafkaDoesNotWaitAfterAborts(t *testing.T) {
	play(t, "outside/librdkafka_waits_after_aborts.py")
}

func TestCheckNamesADamagedCopyInOneLogBucket(t *testing.T) {
	play(t, "tools/check_cannot_judge_a_log_bucket.py")
}

func TestTheEventsPageKeepsABrokerWithinItsMemory(t *testing.T) {
	play(t, "guards/events_page_takes_the_memory.py")
}

func TestOneUserCannotFillAllGroupsSettings(t *testing.T) {
	play(t, "guards/one_user_takes_all_group_settings.py")
}

func TestOneUsersResetsHoldUpNobodyElsesGroups(t *testing.T) {
	play(t, "guards/one_user_takes_all_turns_for_groups.py")
}

func TestAnAdminClientsQueuedTopicsAreMadeInTime(t *testing.T) {
	play(t, "admin/topics_are_made_one_at_a_time.py")
}

func TestOneDuckDBStatementReadsADozenRestingTables(t *testing.T) {
	play(t, "tables/duckdb_fails_on_resting_tables.py")
}

func TestDuckDBOutlivesItsBrokerWhileItReadsLatest(t *testing.T) {
	play(t, "tables/duckdb_aborts_when_a_broker_dies.py")
}

func TestASmallBrokerRecoversAfterTheStoreHasHung(t *testing.T) {
	play(t, "limits/broker_stays_collapsed.py")
}

func TestATransactionalProducerGoesOnAfterTwoRestartsOfAllBrokers(t *testing.T) {
	play(t, "core/transactional_producer_hangs.py")
}

func TestKafkaPythonsTransactionsOutlastARollingRestart(t *testing.T) {
	play(t, "core/kafka_python_transactions_hang.py")
}

func TestARestartOnALateStoreStopsNoOtherZone(t *testing.T) {
	play(t, "core/restart_on_a_late_store_stops_all_zones.py")
}

func TestTransactionsGoOnBesideAStoreThatIsFiveSecondsLate(t *testing.T) {
	play(t, "core/late_store_starves_staged_offsets.py")
}

func TestARollingRestartAbortsNoTransactionOfKafkaPython(t *testing.T) {
	play(t, "recovery/kafka_python_aborts_in_a_rolling_restart.py")
}

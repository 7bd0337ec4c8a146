"""Times PyIceberg loading a table and planning one-hour queries: plan.py CLUSTER_JSON METADATA_URL."""

import json
import sys
import time
from datetime import datetime, timedelta, timezone

from pyiceberg.table import StaticTable

s3 = json.load(open(sys.argv[1]))["s3"]
settings = {"s3.endpoint": s3["endpoint"], "s3.region": s3["region"], "s3.access-key-id": s3["access_key"], "s3.secret-access-key": s3["secret_key"]}

for column, hours_ago in [("_kafka_commit_time", 1), ("_kafka_commit_time", 1.5), ("_kafka_commit_time", 80.5), ("_kafka_timestamp", 80.5)]:
    began = time.monotonic()
    table = StaticTable.from_metadata(sys.argv[2], settings)
    start = datetime.fromtimestamp(table.metadata.last_updated_ms / 1000, timezone.utc) - timedelta(hours=hours_ago)
    end = start + timedelta(hours=1)
    files = list(table.scan(row_filter=f"{column} >= '{start.isoformat()}' and {column} < '{end.isoformat()}'").plan_files())
    print(f"{column}, from {hours_ago} hours ago: {len(files)} files in {time.monotonic() - began:.1f} s", flush=True)

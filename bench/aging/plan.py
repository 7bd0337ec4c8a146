"""Times PyIceberg's planning of one-hour queries over the aging benchmark's metadata.

    .tools/engines/bin/python bench/aging/plan.py CLUSTER.JSON FOLDER

FOLDER is what -dump wrote. It is copied into the bucket of a running cluster that has
no compactor (the sweep would delete it), so every read pays the store's latency.
"""

import gzip
import json
import pathlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

from pyiceberg.table import StaticTable

s3 = json.loads(pathlib.Path(sys.argv[1]).read_text())["s3"]
folder = pathlib.Path(sys.argv[2])
settings = {
    "s3.endpoint": s3["endpoint"],
    "s3.region": s3["region"],
    "s3.access-key-id": s3["access_key"],
    "s3.secret-access-key": s3["secret_key"],
}


def url(path):
    return f"s3://{s3['bucket']}/{path.relative_to(folder)}"


def upload(path):
    # PyIceberg would upload in parts, which the stand-in store does not take.
    subprocess.run(
        ["curl", "-sSf", "--retry", "9", "--retry-all-errors", "--aws-sigv4", f"aws:amz:{s3['region']}:s3", "-K", "-",
         "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-T", path, f"{s3['endpoint']}/{s3['bucket']}/{path.relative_to(folder)}"],
        input=f"user = \"{s3['access_key']}:{s3['secret_key']}\"", text=True, check=True,
    )


# The REST catalog answers with the unpacked metadata. Left to open the packed file
# itself, PyIceberg would make a request for every 8 KiB.
packed = next(folder.rglob("*.gz.metadata.json"))
metadata = packed.with_name("unpacked.metadata.json")
metadata.write_bytes(gzip.decompress(packed.read_bytes()))

with ThreadPoolExecutor(16) as pool:
    list(pool.map(upload, (p for p in folder.rglob("*") if p.is_file())))

location = url(metadata)
for hours_ago in (12, 1, 25, 49, 84, 145, 160):  # the peak is 1 h ago, and so 25, 49 and 145
    began, cpu = time.monotonic(), time.process_time()
    table = StaticTable.from_metadata(location, settings)
    start = datetime.fromtimestamp(table.metadata.last_updated_ms / 1000, timezone.utc) - timedelta(hours=hours_ago)
    hour = f"_kafka_commit_time >= '{start.isoformat()}' AND _kafka_commit_time < '{(start + timedelta(hours=1)).isoformat()}'"
    files = list(table.scan(row_filter=hour).plan_files())
    print(f"the hour from {hours_ago} h ago: {len(files)} files in {time.monotonic() - began:.2f} s, with {time.process_time() - cpu:.2f} s of CPU")

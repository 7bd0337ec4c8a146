"""Writes a table's rows again as an ordinary Iceberg table, in the same bucket: sorted by time,
zstd, and row groups of a million rows. PyIceberg does the writing, with its defaults."""

import datetime
import io
import subprocess
import tempfile

import pyarrow.compute as pc
from pyarrow.fs import AwsStandardS3RetryStrategy
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata

PROPERTIES = {
    "write.parquet.compression-codec": "zstd",
    "write.parquet.compression-level": "3",
    # PyIceberg measures rows in memory, where they take four times as much: this makes files of about 512 MB.
    "write.target-file-size-bytes": str(2 << 30),
}


def ten_attempts():
    return AwsStandardS3RetryStrategy(max_attempts=10)


def connect(url):
    return load_catalog("tarn", type="rest", uri=url, **{"s3.retry-strategy-impl": "yardstick.ten_attempts"})


class Upload(io.BytesIO):
    """An object that is sent in one PUT when it is closed."""

    def __init__(self, location, properties):
        super().__init__()
        self.url = properties["s3.endpoint"] + location.removeprefix("s3:/")
        self.properties = properties

    def close(self):
        if self.closed:
            return
        keys = f"{self.properties['s3.access-key-id']}:{self.properties['s3.secret-access-key']}"
        with tempfile.NamedTemporaryFile() as file:
            file.write(self.getvalue())
            file.flush()
            subprocess.run(
                ["curl", "-sSf", "--retry", "9", "--retry-all-errors", "--aws-sigv4", f"aws:amz:{self.properties['s3.region']}:s3",
                 "-K", "-", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-T", file.name, self.url],
                input=f'user = "{keys}"', text=True, check=True,
            )
        super().close()


class WholeObjects(PyArrowFileIO):
    """PyArrow would upload in parts, which the stand-in store does not take."""

    def new_output(self, location):
        file = super().new_output(location)
        file.create = lambda overwrite=False: Upload(location, self.properties)
        return file


class UnrecordedCatalog(NoopCatalog):
    """Applies a commit, and leaves it to the caller to keep the result."""

    def commit_table(self, table, requirements, updates):
        metadata = update_table_metadata(table.metadata, updates)
        ToOutputFile.table_metadata(metadata, table.io.new_output(table.metadata_location), overwrite=True)
        return CommitTableResponse(metadata=metadata, metadata_location=table.metadata_location)


def read(source):
    return source.scan().to_arrow().sort_by("_kafka_timestamp")


def write(source, rows, location, s3):
    """Returns what a catalog would answer for the new table. s3 is from cluster.json: an engine's keys cannot write."""
    metadata = new_table_metadata(source.schema(), UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, location, dict(PROPERTIES))
    files = WholeObjects(source.io.properties | {"s3.access-key-id": s3["access_key"], "s3.secret-access-key": s3["secret_key"]})
    table = Table(("yardstick", source.name()[-1]), metadata, f"{location}/metadata/1.metadata.json", files, UnrecordedCatalog("yardstick"))
    table.append(rows)
    return {"metadata-location": table.metadata_location, "metadata": table.metadata.model_dump(mode="json")}


def sql_time(time):
    return time.astimezone(datetime.UTC).strftime("%Y-%m-%d %H:%M:%S")


def pick_values(table, rows):
    """Returns the values that queries.py looks for in one table. Its rows are sorted by time."""

    def typical(column):
        # Of a hundred rows' values, one that is neither the commonest nor the rarest.
        sample = rows[column].take(list(range(0, len(rows), len(rows) // 100))).drop_null().combine_chunks()
        counts = pc.value_counts(rows[column].filter(pc.is_in(rows[column], sample))).to_pylist()
        counts.sort(key=lambda c: (c["counts"], c["values"]))
        return counts[len(counts) // 2]["values"]

    if table == "order_events":
        return {"order": typical("order_id")}
    if table == "service_calls":
        return {"request": typical("request_id")}
    driver = typical("driver_id")
    times = rows["_kafka_timestamp"]
    return {
        "driver": driver,
        "driver_partition": rows["_kafka_partition"][pc.index(rows["driver_id"], driver).as_py()].as_py(),
        "since": sql_time(times[len(rows) * 4 // 5].as_py()),
        "until": sql_time(pc.max(times).as_py() + datetime.timedelta(days=1)),
    }

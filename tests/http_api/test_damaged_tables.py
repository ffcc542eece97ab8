"""A table is refused if its own format shows that it cannot be read as it was written."""

import io
import struct

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from http_api.client import table


def test_a_parquet_page_that_fails_its_checksum_is_refused(admin):
    rows, file = table(), io.BytesIO()
    plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(rows, file, write_page_checksum=True, **plain)
    path, damaged = admin.simulation("checksums"), bytearray(file.getvalue())
    damaged[damaged.rindex(np.asarray(rows["t"]).tobytes())] ^= 1
    assert admin.send("POST", f"{path}/batches/a", bytes(damaged)).error == (400, "invalid")
    admin.ok("POST", f"{path}/batches/a", file.getvalue())


def test_a_big_endian_stream_is_refused(admin):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table().schema) as writer:
        writer.write_table(table())
    body = bytearray(sink.getvalue().to_pybytes())

    def follow(at):
        return at + struct.unpack_from("<I", body, at)[0]

    def slot(start, number):
        """Where a FlatBuffers table lists the offset of a field."""
        return start - struct.unpack_from("<i", body, start)[0] + 4 + 2 * number

    message = follow(8)
    schema = follow(message + struct.unpack_from("<H", body, slot(message, 2))[0])
    # The byte order is left out when it is little-endian. Point it at the bytes 1, 0.
    one = next(at for at in range(schema, len(body), 2) if body[at : at + 2] == b"\x01\x00")
    struct.pack_into("<H", body, slot(schema, 0), one - schema)
    answer = admin.send("POST", f"{admin.simulation('big-endian')}/batches/a", bytes(body))
    assert "big-endian" in answer.json["error"]["message"]

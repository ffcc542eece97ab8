"""Writes small radar files, each by its format's specification."""

import struct
import zlib

import h5py
import netCDF4
import numpy as np
import xarray as xr

from stratus import Grid, radar

# South and west, so that a lost sign shows.
SITE = (-33.5, -70.25, 150.0)
GRID = Grid.around(*SITE[:2], shape=(150, 2001, 2001), spacing=1000)
ODIM_DBZH = {"quantity": "DBZH", "gain": 0.5, "offset": -32.0, "nodata": 255.0, "undetect": 0.0}
ODIM_VRADH = ODIM_DBZH | {"quantity": "VRADH", "gain": 0.25}


def polar(source, **options):
    """The kept gates, with their bearing, ground distance and height above the antenna in km.

    Unless `unfold` is given, velocities are as they are stored.
    """
    options = {"unfold": False, "whole": True} | options
    table = radar.read(source, GRID, **options).table.to_pandas().astype("f8")
    north, east = table.y - 1000, table.x - 1000
    return table.assign(
        bearing=np.degrees(np.arctan2(east, north)) % 360,
        km=np.hypot(east, north),
        up_km=table.z + (GRID.origin[0] - SITE[2]) / 1000,
    )


def nexrad(path, moments, rays=36):
    """One sweep. A moment is (name, first gate in m, gate length in m, codes by ray and gate)."""

    def message(kind, body):
        header = struct.pack(">12xHBBHHIHH", 8 + len(body) // 2, 8, kind, 0, 14800, 0, 1, 1)
        return header + body

    pattern = struct.pack(">5HBB10xH44x", 34, 2, 21, 1, 1, 2, 2, 88)
    frames = [b""] * 132 + [message(5, pattern), message(2, bytes(80))]
    content = b"AR2V0003.001" + struct.pack(">II4s", 14800, 0, b"KXXX")
    content += b"".join(frame.ljust(2432, b"\0") for frame in frames)
    for ray in range(rays):
        blocks = [
            struct.pack(">4sHBBffhH20xH2x", b"RVOL", 44, 1, 0, *SITE[:2], 130, 20, 21),
            struct.pack(">4sH6x", b"RELV", 12),
            struct.pack(">4sHh8xh2x", b"RRAD", 20, 1500, 2600),
        ]
        for name, first_m, length_m, codes in moments:
            row = np.broadcast_to(codes, (rays, np.shape(codes)[-1]))[ray].astype("u1")
            about = len(row), first_m, length_m, 8, 2, {"REF": 66, "VEL": 129}[name]
            blocks.append(struct.pack(">c3s4xHhh5xBff", b"D", name.encode(), *about) + bytes(row))
        pointers = [72 + sum(map(len, blocks[:n])) for n in range(len(blocks))]
        tail = struct.pack(f">{len(blocks)}I", *pointers).ljust(40, b"\0") + b"".join(blocks)
        when = b"KXXX", 50 * ray, 14800, ray + 1, (ray + 0.5) * 360 / rays, 32 + len(tail)
        status = {0: 3, rays - 1: 4}.get(ray, 1)
        head = struct.pack(">4sIHHf2xHBBBBf2xH", *when, 2, status, 1, 1, 0.5, len(blocks))
        content += message(31, head + tail)
    path.write_bytes(content)
    return path


def _hdf5(path, groups, arrays):
    with h5py.File(path, "w") as file:
        for name, values in arrays.items():
            file.create_dataset(name, data=values, compression="gzip")
        for name, attributes in groups.items():
            stored = file[name].attrs if name in file else file.create_group(name).attrs
            for key, value in attributes.items():
                if value is not None:
                    stored[key] = np.bytes_(value) if isinstance(value, str) else value
    return path


def odim(path, datasets, changes=None):
    """A dataset is a list of (`what`, codes). `changes` sets attributes, and `None` removes one."""
    groups = {
        "/": {"Conventions": "ODIM_H5/V2_2"},
        "what": {"object": "PVOL", "date": "20200601", "time": "120000", "source": "PLC:Here"},
        "where": dict(zip(("lat", "lon", "height"), SITE, strict=True)),
    }
    arrays = {}
    for number, moments in enumerate(datasets, 1):
        at, (rays, gates) = f"dataset{number}", moments[0][1].shape
        groups[f"{at}/what"] = {"startdate": "20200601", "starttime": "120000", "endtime": "120030"}
        groups[f"{at}/where"] = {"nrays": rays, "nbins": gates, "a1gate": 0}
        groups[f"{at}/where"] |= {"elangle": 0.5, "rstart": 0.0, "rscale": 500.0}
        for n, (what, codes) in enumerate(moments, 1):
            groups[f"{at}/data{n}/what"], arrays[f"{at}/data{n}/data"] = what, codes
    for name, attributes in (changes or {}).items():
        groups[name] = groups.get(name, {}) | attributes
    return _hdf5(path, groups, arrays)


def gamic(path, dbz, vr, range_start=2000.0):
    """One sweep that turns anticlockwise from north, with gates of 500 m."""
    edges = 360 - np.linspace(0, 360, len(dbz) + 1)
    angles = [f"{axis}_{end}" for axis in ("azimuth", "elevation") for end in ("start", "stop")]
    rays = np.zeros(len(dbz), [*((name, "f8") for name in angles), ("timestamp", "i8")])
    for name, values in zip(angles, (edges[:-1] % 360, edges[1:], 0.5, 0.5), strict=True):
        rays[name] = values
    groups = {
        "what": {"object": "PVOL"},
        "where": dict(zip(("lat", "lon", "height"), SITE, strict=True)),
        "scan0/how": {"range_start": range_start, "range_step": 125.0, "range_samples": 4},
        "scan0/moment_0": {"moment": "Zh", "dyn_range_min": -31.5, "dyn_range_max": 95.5},
        "scan0/moment_1": {"moment": "Vh", "dyn_range_min": -12.7, "dyn_range_max": 12.7},
    }
    return _hdf5(
        path, groups, {"scan0/ray_header": rays, "scan0/moment_0": dbz, "scan0/moment_1": vr}
    )


def iris(path, types, short_rays=None, sweeps=1):
    """`types` has the codes of each data type. The antenna turns anticlockwise from north.

    Gates are 500 m long from 1 km. Two pulse rates give a Nyquist velocity of 25.4 m/s.
    `short_rays` has the count of gates of some rays, which is 0 if the ray is missing.
    """
    rays, gates = next(iter(types.values())).shape
    product, ingest, body = bytearray(6144), bytearray(6144), b""
    for sweep in range(1, sweeps + 1):
        stream = b""
        for kind, codes in types.items():
            about = 2020, 6, 1, sweep, rays, 0, rays, rays, 91, 8 * codes.itemsize, kind
            stream += struct.pack("<h16x10hH36x", 24, *about)
        for ray in range(rays):
            start, stop = (round(-edge * 2**16 / rays) % 2**16 for edge in (ray, ray + 1))
            count = (short_rays or {}).get(ray, gates)
            for codes in types.values():
                if count:
                    stream += struct.pack("<7H", 0x8006, start, 91, stop, 91, count, 0)
                    words = codes[ray].view("<u2")
                    stream += struct.pack("<H", len(words) | (0x8000 if words.any() else 0))
                    stream += words.tobytes() if words.any() else b""
                stream += struct.pack("<H", 1)
        for at in range(0, len(stream), 6132):
            body += struct.pack("<2xh8x", sweep) + stream[at : at + 6132].ljust(6132, b"\0")
    struct.pack_into("<h2xi4xh10xH", product, 0, 27, 2 * 6144 + len(body), 26, 15)
    struct.pack_into("<i24xi12xi", product, 452, 1000, 508, gates)
    struct.pack_into("<h92xh", ingest, 0, 23, sweeps)
    struct.pack_into("<2i12xi", ingest, 180, *(round(it * 2**32 / 360) for it in SITE[:2]), 15000)
    struct.pack_into("<I", ingest, 628, sum(1 << kind for kind in types))
    struct.pack_into("<I", ingest, 632, 0 in types)
    struct.pack_into("<H", ingest, 768, 1)
    struct.pack_into("<i12xi", ingest, 1264, 100_000, 50_000)
    path.write_bytes(product + ingest + body)
    return path


def rainbow(path, codes):
    """Two sweeps of reflectivity, with gates of 500 m from 2 km. The second is empty."""
    rays, gates = codes.shape
    starts = np.rint(np.arange(rays) * 2**16 / rays).astype(">u2")
    slices, blobs = "", b""
    for n, settings in enumerate(["<start_range>2</start_range><rangestep>0.5</rangestep>", ""]):
        slices += f"""<slice><posangle>{0.5 + n}</posangle>{settings}
            <slicedata time="12:00:00" date="2020-06-01">
            <rayinfo refid="startangle" blobid="{2 * n}" rays="{rays}" depth="16"/>
            <rawdata blobid="{2 * n + 1}" rays="{rays}" bins="{gates}" type="dBZ"
                min="-31.5" max="95.5" depth="8"/></slicedata></slice>"""
    for n, array in enumerate([starts, codes, starts, 0 * codes]):
        blob = struct.pack(">I", array.nbytes) + zlib.compress(array.tobytes())
        blobs += f'<BLOB blobid="{n}" size="{len(blob)}" compression="qt">\n'.encode()
        blobs += blob + b"\n</BLOB>\n"
    header = f"""<volume version="5.36.5" type="vol"><scan>
        <pargroup><anglestep>{360 / rays}</anglestep><rangestep>1</rangestep></pargroup>{slices}
        </scan><sensorinfo><lat>{SITE[0]}</lat><lon>{SITE[1]}</lon><alt>{SITE[2]}</alt></sensorinfo>
        </volume>\n<!-- END XML -->\n"""
    path.write_bytes(header.encode() + blobs)
    return path


def furuno(path, dbz, vr, version):
    """One sweep with gates of 500 m. The radar's own north is turned by 90 degrees."""
    rays, gates = dbz.shape
    if version == 10:
        header = bytearray(struct.pack("<3H2B148x", 156, 10, 2020, 6, 1))
        struct.pack_into("<3iH", header, 26, -3_350_000, -7_025_000, 15000, 9000)
        struct.pack_into("<3H30xH", header, 100, rays, gates, 500, 0b110)
    else:
        header = bytearray(struct.pack("<2H12xh2Hh4H48x", 80, 3, -33, 30, 0, -70, 15, 0, 1, 5000))
        struct.pack_into("<3H12x4H6xH", header, 42, rays, gates, 50000, 9000, 2020, 6, 1, 0b110)
    angles = [[6, (ray + 0.5) * 36000 / rays, 50, 0] for ray in range(rays)]
    path.write_bytes(header + np.hstack([angles, dbz, vr]).astype("<u2").tobytes())
    return path


def uf(path, fields, order=">", frame="I", nyquist_m_s=None):
    """A field is (name, km to the first gate, metres more to its centre, gate length, codes)."""
    rays, content = len(fields[0][-1]), b""
    for ray in range(rays):
        at, index, data = 49 + 2 * len(fields), b"", b""
        for name, *geometry, codes in fields:
            index += struct.pack(f"{order}2sh", name.encode(), at)
            more = [100 * nyquist_m_s, 0] if nyquist_m_s and name.startswith("V") else []
            at += 19 + len(more)
            header = at, 100, *geometry, len(codes[ray]), *more
            data += struct.pack(f"{order}6h26x{len(more)}h", *header)
            data += codes[ray].astype(f"{order}i2").tobytes()
            at += len(codes[ray])
        record = struct.pack(f"{order}2s9h16x", b"UF", at - 1, 46, 46, 46, 1, 1, ray + 1, 1, 1)
        record += struct.pack(f"{order}13h2x", -33, -30, 0, -70, -15, 0, 150, 20, 6, 1, 12, 0, 0)
        azimuth = round(64 * (ray + 0.5) * 360 / rays)
        record += struct.pack(
            f"{order}3h18x4h", azimuth, 32, 1, -32768, len(fields), 1, len(fields)
        )
        size = struct.pack(order + frame, 2 * (at - 1)) if frame else b""
        content += size + record + index + data + size
    path.write_bytes(content)
    return path


def cfradial1(dbz, **changes):
    """Two sweeps, which share the rays equally, with gates of 500 m."""
    rays, gates = dbz.shape
    variables = {
        "DBZ": (("time", "range"), dbz),
        "time": ("time", np.arange(rays), {"units": "seconds since 2020-06-01T12:00:00Z"}),
        "range": 250 + 500.0 * np.arange(gates),
        "azimuth": ("time", (np.arange(rays) + 0.5) * 360 / rays),
        "elevation": ("time", np.full(rays, 0.5)),
        "sweep_start_ray_index": ("sweep", [0, rays // 2]),
        "sweep_end_ray_index": ("sweep", [rays // 2 - 1, rays - 1]),
    }
    return xr.Dataset(variables | dict(zip(radar.Site._fields, SITE, strict=True)) | changes)


def cfradial2(path, dbz):
    """One sweep, with strings of variable length."""
    with netCDF4.Dataset(path, "w") as file:
        for name, value in zip(radar.Site._fields, SITE, strict=True):
            file.createVariable(name, "f8")[...] = value
        file.createVariable("platform_type", str)[...] = "fixed"
        sweep = file.createGroup("sweep_0001")
        sweep.createVariable("sweep_mode", str)[...] = "azimuth_surveillance"
        for name, size in zip(("time", "range"), dbz.shape, strict=True):
            sweep.createDimension(name, size)
        for name in "DBZ", "range", "azimuth", "elevation":
            values = cfradial1(dbz)[name]
            sweep.createVariable(name, "f4", values.dims)[:] = values
    return path

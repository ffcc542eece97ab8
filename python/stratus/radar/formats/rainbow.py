"""Leonardo's Rainbow 5: a header of XML, and then compressed arrays. A file has one moment."""

import re
import zlib
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

import numpy as np

from stratus.radar.volume import Sweep, Volume, between, midway, packed, signed

_NAMES = {"dBZ": "DBZH", "dBZv": "DBZV", "dBuZ": "DBTH", "V": "VRADH", "W": "WRADH"}
_BLOB = re.compile(rb"(<BLOB [^>]*)>\n")


def read(content: bytes) -> Volume:
    header, _, rest = content.partition(b"<!-- END XML -->")
    # Only names are not ASCII, and they are not used.
    volume, blobs = ElementTree.fromstring(header.decode("latin-1")), _blobs(rest)
    if (kind := volume.get("type")) not in ("vol", "azi", "ele"):
        raise NotImplementedError(f"it holds a scan of the type {kind!r}")
    slices = volume.findall("scan/slice")
    # A slice states only what differs from the first slice.
    defaults = _settings(*volume.findall("scan/pargroup"), *slices[:1])
    sweeps = [
        _sweep(number, it, defaults | _settings(it), blobs, is_rhi=kind == "ele")
        for number, it in enumerate(slices)
    ]
    site = _settings(*volume.findall("radarinfo"), *volume.findall("sensorinfo"))
    return Volume(sweeps, [float(site.get(name, "nan")) for name in ("lat", "lon", "alt")])


def _settings(*elements: Element) -> dict[str, str]:
    settings: dict[str, str] = {}
    for element in elements:
        settings |= element.attrib | {child.tag: child.text for child in element if child.text}
        for velocities in element.findall("dynv[@max]"):
            settings["nyquist"] = velocities.attrib["max"]
    return settings


def _blobs(content: bytes) -> dict[str, bytes]:
    blobs, end = {}, 0
    while found := _BLOB.search(content, end):
        about = ElementTree.fromstring(found[1] + b"/>").attrib
        end = found.end() + int(about["size"])
        blob = content[found.end() : end]
        blobs[about["blobid"]] = zlib.decompress(blob[4:]) if about["compression"] == "qt" else blob
    return blobs


def _array(about: dict[str, str], blobs: dict[str, bytes]) -> np.ndarray:
    if about["blobid"] not in blobs:
        raise EOFError(f"blob {about['blobid']} is missing")
    shape = [int(about[axis]) for axis in ("rays", "bins") if axis in about]
    return np.frombuffer(blobs[about["blobid"]], f">u{int(about['depth']) // 8}").reshape(shape)


def _sweep(
    number: int, part: Element, settings: dict[str, str], blobs: dict[str, bytes], is_rhi: bool
) -> Sweep:
    (data,) = part.findall("slicedata")
    edges = {
        it.get("refid"): _array(it.attrib, blobs) * (360 / 2 ** int(it.attrib["depth"]))
        for it in data.findall("rayinfo")
        if it.get("refid") in ("startangle", "stopangle")
    }
    first = edges["startangle"]
    step = np.copysign(float(settings["anglestep"]), signed(np.diff(first)).sum())
    moving = midway(first, edges.get("stopangle", first + step))
    fixed = np.full(len(moving), float(settings["posangle"]))
    length_m = 1000 * float(settings["rangestep"])
    first_m = (
        1000 * float(settings.get("start_range", settings.get("startrange", 0))) + length_m / 2
    )
    moments, nyquist = {}, settings.get("nyquist", "nan")
    for about in (it.attrib for it in data.findall("rawdata")):
        nyquist = about["max"] if about["type"] == "V" else nyquist
        packing = between(float(about["min"]), float(about["max"]), int(about["depth"]))
        stored = _array(about, blobs).reshape(len(moving), int(about["bins"]))
        moments[_NAMES.get(about["type"], about["type"])] = packed(
            stored, packing, first_m, length_m
        )
    start = np.datetime64(f"{data.attrib['date']}T{data.attrib['time']}")
    azimuth, elevation = (fixed, signed(moving)) if is_rhi else (moving, fixed)
    return Sweep((number,), azimuth, elevation, moments, start, float(nyquist))

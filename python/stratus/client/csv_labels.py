"""Reads what a CSV file says outside its rows: units, and a time zone."""

import re
from collections.abc import Collection, Sequence

from stratus.units import conversion, is_units

#: The units that are recognised among other words. After a number, they belong to that number.
_WORDS = re.compile(
    r"(?<![\w/°])(?<!\d[ -])(?i:(?<!\bone[ -])(?<!\btwo[ -])(?<!\bten[ -]))"
    r"(?:(?i:f(?:ee|oo)?t|km/h|km|(?:kilo)?met(?:er|re)s?|celsius|fahrenheit"
    r"|kelvin|[hk]pa|mb(?:ar)?|kts?|knots?|mph|m/s|(?:°|deg(?:rees?)? ?)[CFK]|radians?)|m|K|Pa)"
    r"(?![\w/])"
)
#: Heights may count in hundreds or thousands of feet.
_MANY_FEET = re.compile(r"(?i)(?<![\d.])100+ ?f(?:ee)?t\b|\b[hk]ft\b")
#: What people mean by spellings that UDUNITS does not know, or takes for coulombs and the like.
_MEANINGS = {
    r"(?i)(?:[°oº]|deg(?:rees?)?)? ?c|℃|cel": "degC",
    r"(?i)(?:[°oº]|deg(?:rees?)?)? ?f|℉": "degF",
    r"(?i)(?:°|deg(?:rees?)?) ?k": "K",
    r"(?i)hpa": "hPa",
    r"(?i)kpa": "kPa",
    r"ms\^?-1": "m s-1",
}
#: In `height of the station in feet`, the column `station` is not what is spoken of.
_IN_PASSING = re.compile(r"(?i)\b(of|at|above|over|for|from|per|by|in|the|each|an?)\s+$")
_BRACKETED = re.compile(r"[(\[]([^()\[\]]+)[)\]]")
#: A whole cell may also have these, which UDUNITS does not know.
_OTHER_UNITS = re.compile(r"FL|[hk]ft|100 ?f(ee)?t|Cel|[oº] ?[CF]|[℃℉]|° ?[WS]")
#: UDUNITS takes `deg N` for newtons, so degrees count only if they convert or run the other way.
_REVERSED = re.compile(r"(?i)(°|deg(rees?)?)?[ _]?(S|W|south|west)")
_ABOVE_GROUND = re.compile(r"(?i)\bagl\b|above (the )?(ground|surface)|\bdepth\b")
#: These name a zone wherever they stand.
_ZONE = re.compile(
    r"\b(?:Africa|America|Asia|Atlantic|Australia|Canada|Europe|Indian|Pacific|US)/[A-Z][a-z]\w+"
    r"|\b(?i:UTC|GMT) ?[-+\u2212] ?0?[1-9][\d:]*"
    r"|(?i:\blocal[ _](?:(?:standard|daylight|solar)[ _])?(?:time|date)"
    r"|\b(?:eastern|central|mountain|pacific|european|beijing|moscow) time"
    r"|\b\w+ (?:standard|daylight|summer) time"
    r"|\b(?:time[ _-]?zone|tz|utc[ _]offset)\W{0,2}[:=]"
    r"[\s\"',;]*+(?!utc|gmt|z\b|etc/|\+?0[0:]*\b)\S+)"
)
#: These name one only where times are spoken of.
_SHORT_ZONES = (
    r"[ECMPAHN][SD]T|AK[SD]T|A[ECW][SD]T|NZ[SD]T|[CE]ES?T|MES?Z|[BGIJKL]ST|LT|[EWC]AT|SAST|MS[KD]"
    r"|(?:HK|SG|PH|PK|MY|IC|NP|BJ|TR|BR|CL|CO|IRS|ID)T|WI(?:B|TA?)|(?i:local)"
)
_SHORT_ZONE = re.compile(rf"\b(?:{_SHORT_ZONES})\b")
#: The cells of a column of times speak of nothing else, so they may have more, and in any case.
_OWN_ZONE = re.compile(
    rf"(?i)\b(?:{_SHORT_ZONES}|[ECMP]T|WEST|ART|PET)\b|(?<![\d:])[-+](?!00:?00)[01]\d:?[034][05]\b"
)
_OF_TIMES = re.compile(r"(?i)time|zone|\btz\b|\bhours?\b")


def in_cells(name: str, header: str, others: Sequence[str]) -> dict[str, str]:
    """The labels that a column has from its header, and from its cells in rows that are no data."""
    header = header.replace("_", " ")
    whole = [cell.strip(" ()[]#") for cell in others]
    bracketed = [it.strip() for cell in (*others, header) for it in _BRACKETED.findall(cell)]
    words = [it for cell in others for it in _WORDS.findall(cell)]
    words += [it[0] for it in _WORDS.finditer(header, 1) if it.end() == len(header)]
    words += [it for text in bracketed for it in _WORDS.findall(text)]
    found = [*filter(_is_units, [*whole, *bracketed]), *words]
    if name == "height":
        found = [*_MANY_FEET.findall(" ".join([*others, header]).lower()), *found]
        found += [it for it in _WORDS.findall(header) if conversion(_meaning(it), "m")]
    units = _first_for(name, found)
    labels = {"units": units} if units else {}
    if datum := _ABOVE_GROUND.search(" ".join([header, *others])):
        labels["long_name"] = datum[0]
    return labels


def _first_for(name: str, found: Sequence[str]) -> str | None:
    """The first of these units that the column can have."""
    if name in ("latitude", "longitude"):
        found = [it for it in found if conversion(it, "degrees") or _REVERSED.fullmatch(it)]
    # Beside anything but a time, `min` is a minimum.
    return next((_meaning(it) for it in found if name == "time" or it.lower() != "min"), None)


def _meaning(text: str) -> str:
    """Units as UDUNITS spells them."""
    if meant := next((it for key, it in _MEANINGS.items() if re.fullmatch(key, text)), None):
        return meant
    has_capital = re.fullmatch(r"K|Pa|Celsius|Fahrenheit|Kelvin", text)
    return text.lower() if _WORDS.fullmatch(text) and not has_capital else text


def _is_units(text: str) -> bool:
    if _OTHER_UNITS.fullmatch(text):
        return True
    # `2 m` is a sensor's height.
    return not re.match(r"[-+.\d]|$", text) and (is_units(text) or bool(_WORDS.fullmatch(text)))


def _mention(names: Collection[str]) -> re.Pattern[str]:
    return re.compile(rf"(?i)(?<![\w/])({'|'.join(map(re.escape, names)) or '(?!)'})s?(?![\w/])")


def in_title(header: str, name: str, lines: Sequence[str], columns: Collection[str]) -> str | None:
    """The units that a line above the header gives to a column, in a phrase that names it.

    The phrase ends where it turns to another of the `columns`.
    """
    mention = _mention([header, name])
    phrases = [it for line in lines for it in re.split(r"[,;|\t]|\. | and ", line)]
    for phrase in phrases:
        if (named := mention.search(phrase)) and _WORDS.search(phrase, named.end()):
            others = [it for it in {*columns} - {header, name, ""} if not _WORDS.fullmatch(it)]
            turns = _mention(others).finditer(phrase, named.end())
            ends = (it.start() for it in turns if not _IN_PASSING.search(phrase, 0, it.start()))
            words = _WORDS.findall(phrase, named.end(), next(ends, len(phrase)))
            if found := _first_for(name, words):
                return found
    if name == "height":
        # No other column is known to be a length.
        general = (it for it in phrases if re.search(r"(?i)\bunits?\b|\baltitudes?\b", it))
        stated = (_meaning(it) for text in general for it in _WORDS.findall(text))
        return next((it for it in stated if conversion(it, "m")), None)
    return None


def zone_in(lines: Sequence[str], cells: Sequence[str]) -> str | None:
    """The words by which a title, or a column's own cells, name another zone than UTC."""
    cells = [*cells, *(cell.replace("_", " ") for cell in cells)]
    of_times = [line for line in lines if _OF_TIMES.search(line)]
    found = [*map(_ZONE.search, [*cells, *lines]), *map(_OWN_ZONE.search, cells)]
    found += map(_SHORT_ZONE.search, of_times)
    return next((it[0] for it in found if it), None)

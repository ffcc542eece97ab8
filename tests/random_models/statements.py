"""Statements, as templates. `writer` explains the holes.

An ordinary statement must compile, and give Python's answer. A doubtful statement is one that
the compiler may refuse, or in which Python may raise. It may instead give a `ModelError` that cites
one of its lines.
"""

from typing import NamedTuple


class Template(NamedTuple):
    """Code that leaves a number in `out_`, or that emits. `module` goes before the functions."""

    name: str
    code: str
    module: str = ""
    #: Where it can be used, if not everywhere: "trigger" (outside any loop), "aggregate", "ordered"
    #: or "records".
    needs: str = ""
    #: How often it is drawn.
    weight: float = 1


def _rare(name: str, code: str, module: str = "", needs: str = "") -> Template:
    return Template(name, code, module, needs, weight=0.25)


_POSITIVE_OR_NONE = "def f_(x):\n    if x > 0:\n        return x\n    return None"

ORDINARY = [
    Template("expression", "out_ = $F", weight=8),
    Template("integer", "out_ = $I / 4", weight=3),
    Template("branch", "out_ = $F\nif $B:\n    $block", weight=2),
    Template(
        "branches", "out_ = 1\nif $B:\n    $block\nelif $B:\n    out_ = $F\nelse:\n    $block"
    ),
    Template("range", "out_ = 0\nfor n_ in range($N + 1):\n    out_ += n_\n    $block"),
    Template("running sum", "out_ = 0\nfor n_ in range($x):\n    out_ += n_\nout_ /= 64"),
    Template("backwards", "out_ = $F\nfor n_ in range(5, -$N, -2):\n    out_ = out_ / 2 + n_"),
    Template(
        "while", "out_ = abs($F)\nwhile out_ > 0.3:\n    out_ /= 2\n    if $B:\n        break"
    ),
    Template(
        "for else",
        "for n_ in range(3):\n    if n_ == $N:\n        out_ = $F\n        break\n"
        "else:\n    out_ = $F",
    ),
    Template("swap", "a_, b_ = $F, $F\na_, b_ = b_, a_ - b_\nout_ = a_ * b_"),
    *(
        _rare(name, f"a_ = MATRIX @ MATRIX.T + np.eye(4) * $p\nout_ = coarse({code})")
        for name, code in {
            "solve": "np.linalg.solve(a_, TABLE[:4] * $F)[$N]",
            "cholesky": "np.linalg.cholesky(a_)[3, $N]",
            "solve_root": "stratus.solve_root(a_, a_.T @ a_)[$N, 2]",
            "eigh": "np.linalg.eigh(a_)[0][$N] + abs(np.linalg.eigh(a_)[1][$N, 3])",
            "product": "(np.vstack([a_, a_]) @ a_)[$N + 4, 1] / 64",
        }.items()
    ),
    Template("walrus", "out_ = 0.5\nif (a_ := $F - $I) < 0.5:\n    out_ = a_"),
    Template("assert", "out_ = $F\nassert out_ < 1e6, 'too large'"),
    Template("helper", "out_ = f_($F, $I)", "def f_(a, b):\n    return a * b if b else a"),
    Template(
        "default arguments",
        "out_ = f_($F) + f_($F, gain=$F)",
        "def f_(a, shift=3.0, gain=2.0):\n    return a * gain + shift",
    ),
    Template(
        "two results", "a_, b_ = f_($F)\nout_ = a_ - b_", "def f_(a):\n    return a / 3, a > 0"
    ),
    Template(
        "helper that reads", "out_ = f_(state, ($near))", "def f_(s, at):\n    return s[at].t"
    ),
    Template("namedtuple", "p_ = Pair($F, $F)\nout_ = p_.low - p_[1]"),
    Template("zip", "out_ = 0.0\nfor a_, b_ in zip(STENCIL, ($F, $F)):\n    out_ += a_ * b_"),
    Template("enumerate", "out_ = $F\nfor n_, a_ in enumerate(TABLE):\n    out_ += n_ * a_"),
    Template("list", "a_ = [0.0, 0.0]\na_[$N % 2] += $F\na_.append(0.5)\nout_ = a_[0] - a_[-2]"),
    Template(
        "comprehension", "a_ = [n * 0.3 for n in range(6) if n != 2]\nout_ = a_[$N] + len(a_)"
    ),
    Template("sum", "out_ = coarse(sum([$F * n for n in range(3)]))"),
    Template(
        "nested comprehension",
        "a_ = [[m + n / 4 for m in range(4) if m or n] for n in range(2)]\nout_ = a_[1][$N]",
        weight=0.5,
    ),
    Template(
        "shadowed variable",
        "n_ = $N\na_ = [n_ if n_ % 2 else -n_ for n_ in range(4)]\nout_ = a_[n_] + n_",
        weight=0.5,
    ),
    Template("inner function", "a_ = $F\ndef f_(x):\n    return x * a_\nout_ = f_($F) + f_(0.5)"),
    Template(
        "inner defaults",
        "def f_(x, limit=1.5, trust=0.25):\n    return x * limit + trust\n"
        "out_ = f_($F, 4.0) + f_($F)",
    ),
    Template("lambda", "f_ = lambda x: x / 2 if x > 0 else -x\nout_ = f_($F)"),
    Template(
        "recursion", "out_ = f_($N)", "def f_(n):\n    return 1.5 if n < 1 else f_(n - 1) / 2"
    ),
    Template("None", "a_ = f_($F)\nout_ = 1.0 if a_ is None else a_", _POSITIVE_OR_NONE),
    Template("updates", "out_ = $I\nout_ //= 2\nout_ *= $F\nout_ -= $I\nout_ %= 3"),
    _rare("array", "a_ = np.zeros(4)\na_[$N] = $F\na_[1:3] += $F\nout_ = a_[$N] + a_[-2]"),
    _rare("matrix", "a_ = np.ones(($N + 1, 3))\na_[0, 1] = $I\nout_ = a_.sum()"),
    _rare(
        "transpose", "a_ = np.array([[1.0, 2.0], [3.0, 1.0 * $F]])\nout_ = (a_ * 2 + a_.T)[1, 0]"
    ),
    _rare("view", "a_ = TABLE.copy()\nb_ = a_[::2]\nb_[1] = $F\nout_ = a_[2] + a_.max()"),
    _rare("sort", "a_ = np.array([0.5, 1.0 * $F, 1.0 * $F])\nout_ = np.sort(a_)[1] + a_.argmin()"),
    _rare("median", "out_ = np.median(np.array([0.5, 1.0 * $F, 1.0 * $F, -1.0]))"),
    Template("sum of a generator", "out_ = coarse(sum($F * n for n in range($N + 1) if n != 1))"),
    Template(
        "any and all", "out_ = 1.0 * any(v > $F for v in STENCIL) - all(v > $F for v in LIST)"
    ),
    Template(
        "best of a generator",
        "out_ = max(v * $F for v in LIST) + min((n for n in range($N)), default=$F)",
    ),
    Template("key", "out_ = min($F, $F, key=abs) + max(OFFSETS, key=lambda at: at[0] * $F)[1]"),
    Template("first of a generator", "out_ = next((v for v in STENCIL if v > $F), 0.25)"),
    Template(
        "generator function",
        "out_ = 0.5\nfor a_ in f_($F, $N):\n    if a_ > 3:\n        break\n    $block\n"
        "    out_ += a_",
        "def f_(x, count):\n    yield x\n    while count > 0:\n"
        "        x, count = x / 2 + 1, count - 1\n"
        "        if x > 2:\n            continue\n        yield x",
    ),
    Template(
        "constant list", "out_ = $F\nfor a_, b_ in OFFSETS:\n    out_ = out_ / 2 + a_ * LIST[b_]"
    ),
    Template("constant dict", "out_ = ERRORS.get($I % 5, $F) * NAMED['gain'] + ($I in ERRORS)"),
    Template(
        "dict",
        "a_ = {}\nfor n_ in range($N + 2):\n    a_[n_ % 3] = a_.get(n_ % 3, 0) + $F\n"
        "out_ = a_[1] + len(a_)",
        weight=0.5,
    ),
    Template(
        "growing list",
        "a_ = []\nfor n_ in range($N + 1):\n    if $B or not a_:\n        a_.append((n_, $F))\n"
        "out_ = a_[-1][0] + max(a_)[1] + len(a_)",
    ),
    Template(
        "aliased list",
        "a_ = [$F, $F]\nb_ = a_ if $B else [0.5, 1]\nb_[0] += 1\nout_ = a_[0] - b_[1]",
        weight=0.5,
    ),
    Template(
        "list from the last iteration",
        "a_ = [$F]\nfor n_ in range($N + 1):\n    b_ = [a_[0] / 2 + n_]\n    if n_ == 2:\n"
        "        break\n"
        "    a_ = b_\nout_ = a_[0] - b_[0] / 3",
        weight=0.5,
    ),
    Template(
        "None until set",
        "a_ = None\nfor n_ in range($N + 1):\n    a_ = $F if a_ is None else a_ / 2 + n_\n"
        "out_ = a_",
    ),
    Template(
        "starred",
        "a_, *b_ = $F, $F, $I\nout_ = f_(*b_, a_, **{'gain': $F})",
        "def f_(*values, gain):\n    return values[0] * gain - values[-1]",
        weight=0.5,
    ),
    Template(
        "nonlocal",
        "a_ = $F\ndef f_(x, old=a_):\n    nonlocal a_\n    a_ = a_ / 2 + x\n    return a_ - old\n"
        "out_ = a_ + f_($F)\nfor n_ in range($N):\n    out_ += f_(n_) / 4",
    ),
    Template(
        "shadowed closure",
        "n_ = $N\nf_ = lambda v: v - n_\nout_ = [f_(n_) for n_ in range(4)][$N] + n_",
        weight=0.5,
    ),
    Template("chosen function", "out_ = (soft if $B else abs)($F)", weight=0.5),
    Template(
        "method", "out_ = AIR.density($F) + Air($F).density($F) + Air(scale=$F).twice", weight=0.5
    ),
    Template(
        "match",
        "match ($N, $B):\n    case (0, _):\n        out_ = $F\n    case (1 | 2, a_) if a_:\n"
        "        out_ = $F\n    case _:\n        out_ = 0.5",
        weight=0.5,
    ),
    Template(
        "product",
        "out_ = 0\nfor a_, b_ in itertools.product(range($N), (1, 0.5)):\n"
        "    out_ = out_ / 2 + a_ * b_",
        weight=0.5,
    ),
    Template(
        "map and reversed",
        "out_ = $F\nfor a_ in map(soft, reversed(LIST)):\n    out_ = out_ / 2 + a_",
        weight=0.5,
    ),
    Template(
        "sorted by a key",
        "out_ = sorted([($F, n) for n in range($N + 1)], key=lambda p: -p[0])[0][1]",
        weight=0.5,
    ),
    _rare(
        "list slices",
        "a_ = [$F, 2.0, $F, 4.0]\na_[::-1] = a_\na_[1:$N] = [0.5]\nout_ = a_[0] + a_[-1] + len(a_)",
    ),
    _rare(
        "product of arrays",
        "a_ = np.array([$F, $F, 1, $I])\n"
        "out_ = coarse(np.dot(a_, a_) / 64 + (MATRIX @ a_)[$N] / 8)",
    ),
    _rare("mask", "a_ = TABLE * $F\na_[a_ > 0.5] = 0.25\nout_ = a_[$N] + len(a_[a_ < 0])"),
    _rare(
        "array in a loop",
        "a_ = np.array([$F, 1.0])\nfor n_ in range($N):\n    a_ = a_[::-1] / 2 + n_\nout_ = a_[0]",
    ),
    Template("name of a field", "out_ = getattr(state[$near], '$field')", weight=0.5),
    Template(
        "sum over nearby",
        "out_ = coarse(sum(state[$cell].t / 64 for $cell in nearby(obs)))",
        needs="trigger",
    ),
    _rare("list of zeros", "a_ = [0, 0]\na_[0] += $F\nout_ = a_[0]"),
    _rare("append to integers", "a_ = [1]\na_.append($F)\nout_ = a_[1]"),
    _rare("array of integers", "a_ = np.arange(3)\na_[1] = $F\nout_ = int(a_[1])"),
    _rare("long shift", "out_ = 1000 >> (63 + $N)"),
    _rare("inverted boolean", "out_ = ~(float($F) > 0)"),
    _rare("sum of booleans", "out_ = 1 * ((TABLE[$N] > 0) + (TABLE[$N] > -9))"),
    _rare("float of float32", "out_ = float(SINGLES[$N]) * float(SINGLES[1])"),
    _rare("math of float32", "out_ = math.sqrt(SINGLES[$N])"),
    _rare("unsigned table", "out_ = (int(LAND[0]) - int(LAND[$N])) / 16"),
    _rare("narrow table", "out_ = float(LAND[$N] * LAND[3]) / 16"),
    _rare(
        "round to digits",
        "n_ = int($N)\nout_ = round(2.675 + n_, 2) + round(np.float64(2.675) + n_, 2) / 4",
    ),
    _rare("minimum of NaN", "out_ = 1.0 * math.isnan(min(math.nan, $F))"),
    _rare("median of NaN", "out_ = 1.0 * math.isnan(np.median(np.array([math.nan, 0.5, 1.0])))"),
    _rare(
        "stable sort",
        "a_ = [1.0 * n for n in range(30)]\na_.sort(key=lambda v: v % 2)\nout_ = a_[$N]",
    ),
    _rare(
        "write through an alias",
        "a_ = [0.5 * n for n in range(3)]\nb_ = np.zeros((2, 3))\nfor row_ in b_:\n"
        "    row_[1] = a_[2]\nout_ = b_.sum()",
    ),
    _rare(
        "order in an array expression",
        "a_ = np.array([1.0, 2.0])\nout_ = (a_ * 2 + f_(a_))[0]",
        "def f_(a):\n    a[0] += 1\n    return a[0]",
    ),
    _rare("overlapping slices", "a_ = TABLE.copy()\na_[1:] += a_[:-1]\nout_ = a_[$N]"),
    _rare(
        "keyword-only default",
        "out_ = f_($F, 1.0)",
        "def f_(x, shift=3.0, *, gain=2.0):\n    return x * gain + shift",
    ),
    _rare("enum", "out_ = 1.0 * ($N == Kind_.RAIN)", "class Kind_(enum.Enum):\n    RAIN = 1"),
    _rare("list of nearby", "out_ = len(list(nearby(obs))) / 8", needs="trigger"),
    _rare("last cell", "out_ = state.interpolate($centre).t", needs="aggregate"),
    Template("at the observation", "out_ = state.interpolate(obs).$field", needs="trigger"),
    Template(
        "gather",
        "out_ = 0\nfor $cell in nearby(obs):\n    out_ += state[$cell].$field / 64",
        needs="trigger",
    ),
    Template(
        "best cell",
        "out_ = max([(state[$cell].t, $cell) for $cell in nearby(obs)])[0]",
        needs="trigger",
        weight=0.25,
    ),
    Template("early write", "cell.t = $F\nout_ = cell.t / 3", needs="aggregate"),
]

#: The ways to emit. There are many, because loops over `nearby` are compiled in several ways, and
#: each block skips the passes of a loop that emit outside it.
EMITS = [
    Template("loop", "for $cell in nearby(obs):\n    $body", weight=4),
    Template("long loop", "for $cell in nearby(obs):\n    $long_body", weight=2),
    Template("two emits", "for $cell in nearby(obs):\n    $body\n    $body"),
    Template("if", "for $cell in nearby(obs):\n    if (i + $I) % 3:\n        $body"),
    Template(
        "continue", "for $cell in nearby(obs):\n    if i < obs.x:\n        continue\n    $body"
    ),
    Template(
        "break", "for $cell in nearby(obs):\n    $body\n    if i > obs.x + $F:\n        break"
    ),
    Template("return", "for $cell in nearby(obs):\n    if i % 7 == $N:\n        return\n    $body"),
    Template("inner loop", "for $cell in nearby(obs):\n    for _ in range(2):\n        $body"),
    Template(
        "inner table",
        "for $cell in nearby(obs):\n    for a_ in TABLE[:2]:\n        emit($cell, a=a_ * $F)",
        weight=2,
    ),
    Template(
        "inner tuple",
        "for $cell in nearby(obs):\n    for a_ in (0.5, $F, 2.0):\n        if a_ < 2:\n"
        "            $body",
    ),
    Template(
        "separable, in an inner loop",
        "$factors\nfor $cell in nearby(obs):\n    for n_ in (1, 0):\n        if n_:\n"
        "            $weighted",
    ),
    Template(
        "separable ranges, in an inner loop",
        "$factors\n$ranges\n    for n_ in (1, 0):\n        if n_:\n            $weighted",
    ),
    Template(
        "counter",
        "n_ = 0\nfor $cell in nearby(obs):\n    n_ += 1\n    emit($cell, a=n_ * $F)",
        weight=2,
    ),
    Template(
        "used afterwards",
        "a_ = 0.0\nfor $cell in nearby(obs):\n    a_ = i - obs.x\n    $body\nemit($centre, a=a_)",
    ),
    Template(
        "flag and break",
        "a_ = True\nfor $cell in nearby(obs):\n    a_ = state[$cell].t < 6 + $F\n"
        "    if not a_:\n        break\nif a_:\n    emit($centre, $values)",
    ),
    Template(
        "counter in a list",
        "n_ = [0.0]\nfor $cell in nearby(obs):\n    n_[0] += 1\n    emit($cell, a=n_[0])",
    ),
    Template("one tuple", "for at_ in nearby(obs):\n    emit(at_, $values)"),
    Template("starred", "for $cell in nearby(obs):\n    at_ = ($cell,)\n    emit(*at_, $values)"),
    Template("another cell", "for $cell in nearby(obs):\n    emit($centre, a=i - obs.x)"),
    Template(
        "helper that emits",
        "for at_ in nearby(obs):\n    f_(emit, at_, $F)",
        "def f_(emit, at, value):\n    emit(at, a=value)",
    ),
    Template("separable", "$factors\nfor $cell in nearby(obs):\n    $weighted", weight=2),
    Template("separable ranges", "$factors\n$ranges\n    $weighted", weight=2),
    Template("filtered ranges", "$factors\n$ranges\n    if (i + $I) % 3:\n        $weighted"),
    Template("numbered", "for n_, at_ in enumerate(nearby(obs)):\n    emit(at_, a=n_ * $F)"),
    Template(
        "from a generator", "for at_ in (at for at in nearby(obs) if $B):\n    emit(at_, $values)"
    ),
    Template(
        "small array",
        "for $cell in nearby(obs):\n    a_ = np.array([i - obs.x, $F]) * 2\n"
        "    emit($cell, a=a_[0] * a_[1])",
    ),
    Template(
        "separable, used afterwards",
        "$factors\nfor $cell in nearby(obs):\n    $weighted\nemit($centre, a=wi)",
    ),
    Template("nearest cell", "emit($centre, $values)"),
    Template("spread", "emit.spread(obs, window_, $values)", "window_ = $window", weight=3),
    Template("statistics", "emit.statistics(count=1, value=$F)", weight=2),
]

DOUBTFUL = [
    Template("negative power", "out_ = 2 ** -$N"),
    # NumPy gives a NaN, which must fail on this line, and not in `coarse`.
    Template("power of a negative", "out_ = math.floor(abs($F ** 0.5) * 64 + 0.37) / 64"),
    Template("integer of NaN", "out_ = int($F * math.inf * 0) % 5"),
    Template("rounded infinity", "out_ = round(math.inf if $B else 1.0) % 5"),
    Template("floor of a logarithm", "out_ = math.floor(10 * math.log10($F) + 0.37) % 5"),
    Template("division", "out_ = 1 / $I"),
    Template("remainder", "out_ = $I % ($N - 1)"),
    Template("index", "out_ = TABLE[$I // 3]"),
    Template("list index", "out_ = [1.0, 2.0, 3.0][$N]"),
    Template("tuple index", "out_ = STENCIL[$I // 2]"),
    Template("digits of either kind", "out_ = round(TABLE[$N] if $B else $F, 2)"),
    Template("inverted boolean of either kind", "out_ = 1 * ~((TABLE[$N] if $B else $F) > 0)"),
    Template("missing key", "out_ = ERRORS[$N]"),
    Template("best of nothing", "out_ = max(n for n in range($N))"),
    Template("generator used twice", "a_ = (n for n in range(3))\nout_ = sum(a_) + sum(a_)"),
    Template("written constant list", "LIST.append($F)\nLIST.pop()\nout_ = 0.5"),
    Template("flat index", "out_ = np.zeros(2).flat[$N + 1]"),
    Template("unassigned", "if $B:\n    a_ = 2.0\nout_ = a_ + 1"),
    Template("empty loop", "for n_ in range($N):\n    pass\nout_ = n_ + 1"),
    Template("raise", "out_ = $F\nif out_ > 1:\n    raise ValueError('too large')"),
    Template("negative shift", "out_ = 8 << ($N - 1)"),
    Template("float32 times float", "out_ = float(SINGLES[$N] * $F)"),
    Template("minus integer zero", "out_ = 1.0 * (math.atan2(-max($F, 0), -1.0) > 0)"),
    Template(
        "njit signature",
        "out_ = f_($F)",
        "import numba\n@numba.njit('f4(f4)')\ndef f_(x):\n    return x / 3",
    ),
    Template(
        "masked table", "out_ = M_.mean()", "M_ = np.ma.masked_values([1.0, -9.0, 3.0], -9.0)"
    ),
    Template("written parameter", "a_ = state.parameters.profile\na_ /= a_.max()\nout_ = a_[$N]"),
    Template(
        "parameter or new array",
        "a_ = state.parameters.profile if $B else np.ones(7)\na_ *= 1.0001\nout_ = a_[$N]",
    ),
    Template(
        "written default",
        "out_ = f_()",
        "def f_(seen=np.zeros(1)):\n    seen[0] += 0.001\n    return seen[0]",
    ),
    Template(
        "iterator in a loop",
        "a_ = iter(LONG_)\nfor $cell in nearby(obs):\n    emit($cell, a=next(a_))\nout_ = 0.5",
        "LONG_ = tuple(n % 7 / 3 for n in range(343))",
        needs="trigger",
    ),
    Template(
        "iterator of nearby",
        "a_ = iter(nearby(obs))\nfor $cell in a_:\n    if i > obs.x:\n        break\n"
        "for $cell in a_:\n    emit($cell, a=1)\nout_ = 0.5",
        needs="trigger",
    ),
    Template(
        "field called size", "out_ = 0.5\nfor r_ in total:\n    out_ = r_.size", needs="ordered"
    ),
    Template(
        "omitted zero",
        "out_ = 0.5\nfor r_ in total:\n    out_ += math.copysign(0.01, r_['size'])",
        needs="ordered",
    ),
]

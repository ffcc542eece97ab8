"""Expressions by type, as templates. `writer` explains the holes.

None of them can fail, overflow or be refused, and each has the same bits in Python as compiled.
`coarse` drops the last bits of a function that libraries round differently.
"""

FLOATS = [
    *("($f + $f)", "($f - $f)", "($f * $f)", "($f / $p)", "(-$f)", "($f * $f + $f)"),
    *("($f * $i)", "($i - $f)", "($i / $p)", "($i / (1 + $n))", "($b * $f)", "float($i)"),
    *("($s // $p)", "($s % $p)", "($s % -$p)", "divmod($s, $p)[1]"),
    *("abs($f)", "min($f, $f)", "max($f, $f)", "max($f, 0)", "min($f, $f, $f)", "max($i, $f)"),
    *(
        "($f if $b else $f)",
        "($f if $b else 0)",
        "($f or $f)",
        "($f and $f)",
        "($f, $f, $i, $f)[$n]",
    ),
    *("math.sqrt($p)", "math.fabs($f)", "math.copysign($f, $p - 1.37)", "math.ldexp($s, -int($n))"),
    *(
        "coarse($s ** 2)",
        "coarse($s ** 3)",
        "coarse($p ** 0.7)",
        "coarse($p ** -$n)",
        "(2.0 ** -$n)",
    ),
    *("coarse(math.exp(-$p))", "coarse(math.exp($s / 8))", "coarse(math.log($p))"),
    *("coarse(math.sin($s))", "coarse(math.cos($s))", "coarse(math.tanh($f))"),
    *("coarse(math.hypot($s, $s))", "coarse(math.atan2($p, $p))", "coarse(math.log10($p))"),
    *(
        "coarse(math.hypot($s, $s, $s))",
        "coarse(math.dist(($s, $n), ($s, $s)))",
        "round(float($s), 2)",
    ),
    *("coarse(math.log($p, 3))", "math.prod(($s, $s, $n))", "float(np.clip($f, -1, $p))"),
    *("coarse(np.mean([$s, $s, $n]))", "float(np.polyval(LIST, $s)) / 64", "LIST[$n]"),
    *("TABLE[$n]", "TABLE[-1 - $n]", "MATRIX[$n, $n]", "STENCIL[$i % 9]", "SETTINGS.gain"),
    *("state.parameters.gain", "state.parameters.profile[$x % 7]"),
    *("state[$near].$field", "state[$near].$field", "state.interpolate($between).$field"),
]

INTEGERS = [
    *("($i + $i)", "($i - $i)", "($i * $i)", "(-$i)", "abs($i)", "min($i, $i)", "max($i, $i)"),
    *("($i // (1 + $n))", "($i // (-1 - $n))", "($i % (2 + $n))", "($i % (-2 - $n))"),
    *("($i & $i)", "($i | $i)", "($i ^ $i)", "(~$i)", "($i << $n)", "($i >> $n)", "($n ** 2)"),
    *("int($s)", "round($s)", "math.floor($s)", "math.ceil($s)", "math.trunc($s)", "round($i / 2)"),
    *("int($b)", "($i + $b)", "($i if $b else $i)", "len(TABLE)", "state.shape[-1]"),
]

BOOLEANS = [
    *("($f < $f)", "($f >= $f)", "($f > 0)", "($i == $i)", "($i != $n)", "($i <= $f)"),
    *("($f < $f <= $f)", "(not $b)", "($b and $b)", "($b or $b)", "($b != $b)"),
    *(
        "($n in (0, 3))",
        "($i in [1, $n])",
        "(($n, $n) in OFFSETS)",
        "math.isfinite($f)",
        "($i % 2 == 0)",
    ),
]

#: Weight functions of the distance along one axis, for `emit.spread`.
WINDOWS = [
    "lambda d: 1 / (1 + d * d)",
    "lambda d: max(1 - d / 1.5, 0)",
    "lambda d: 0.5 - d",
    "lambda d: 1 if d < 1 else 0.25",
]

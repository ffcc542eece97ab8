"""Small models, written as a scientist would before reading the list of what is accepted."""

# ruff: noqa: B905, E731, E741, RUF059, SIM102

import itertools
import math
from collections import namedtuple
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from stratus import Max, Model, Ordered, Sum, nearby

ALL = {}


def case(ndim=3):
    def register(f):
        ALL[f.__name__] = (f, ndim)
        return f

    return register


def analysis(reach=2, **kw):
    m = Model(
        state={"t": "f4"},
        observation={"t": "f4", "sigma": "f4"},
        transition={"num": Sum(), "den": Sum()},
        reach=reach,
        lifetime=10,
        **kw,
    )

    @m.aggregate
    def aggregate(cell, total):
        if total.den > 0:
            cell.t += total.num / (total.den + 1.0)

    return m


@case()
def cressman():
    m = analysis()
    R = 2.5

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            r2 = (k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2
            if r2 < R**2:
                w = (R**2 - r2) / (R**2 + r2)
                emit(k, j, i, num=w * d, den=w)

    return m


@case()
def barnes():
    m = analysis(parameters={"kappa": 2.0, "gamma": 0.3})

    @m.trigger
    def trigger(obs, state, emit):
        p = state.parameters
        kappa = p.kappa * p.gamma if state.iteration > 1 else p.kappa
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            w = np.exp(-((k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2) / kappa)
            emit(k, j, i, num=w * d, den=w)

    return m


def gaspari_cohn(r, c=1.25):
    """Gaspari and Cohn (1999), eq. 4.10."""
    z = abs(r) / c
    if z <= 1:
        return -0.25 * z**5 + 0.5 * z**4 + 0.625 * z**3 - 5 / 3 * z**2 + 1
    elif z <= 2:
        return z**5 / 12 - 0.5 * z**4 + 0.625 * z**3 + 5 / 3 * z**2 - 5 * z + 4 - 2 / (3 * z)
    return 0


@case()
def gc_radial():
    m = analysis()

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            r = math.dist((k, j, i), (obs.z, obs.y, obs.x))
            w = gaspari_cohn(r)
            emit(k, j, i, num=w * d, den=w)

    return m


@case()
def gc_separable():
    m = analysis()

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            w = gaspari_cohn(k - obs.z, c=1.0) * gaspari_cohn(j - obs.y) * gaspari_cohn(i - obs.x)
            emit(k, j, i, num=w * d, den=w)

    return m


@case()
def vector_distance():
    m = analysis()

    @m.trigger
    def trigger(obs, state, emit):
        pos = np.array([obs.z, obs.y, obs.x])
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            r = np.linalg.norm(np.array([k, j, i]) - pos)
            w = 1.0 / (r + 0.1) ** 2
            emit(k, j, i, num=w * d, den=w)

    return m


@case(2)
def anisotropic():
    m = analysis(reach=4)
    th = np.deg2rad(30)
    Rm = np.array([[np.cos(th), -np.sin(th)], [np.sin(th), np.cos(th)]])
    Cinv = np.linalg.inv(Rm @ np.diag([4.0, 1.0]) @ Rm.T)

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for j, i in nearby(obs):
            v = np.array([j - obs.y, i - obs.x])
            w = np.exp(-0.5 * v @ Cinv @ v)
            emit(j, i, num=w * d, den=w)

    return m


@case(2)
def optimal_interpolation():
    m = Model(
        state={"t": "f8"},
        observation={"t": "f4", "sigma": "f4"},
        transition={"d": Ordered(), "y": Ordered(), "x": Ordered(), "var": Ordered()},
        reach=2,
    )
    L = 1.5

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for j, i in nearby(obs):
            emit(j, i, d=d, y=obs.y, x=obs.x, var=obs.sigma**2)

    @m.aggregate
    def aggregate(cell, total):
        if len(total) == 0:
            return
        y, x = total["y"], total["x"]
        B = np.exp(-((y[:, None] - y) ** 2 + (x[:, None] - x) ** 2) / (2 * L**2))
        b = np.exp(-((y - cell.y) ** 2 + (x - cell.x) ** 2) / (2 * L**2))
        cell.t += b @ np.linalg.solve(B + np.diag(total["var"]), total["d"])

    return m


@case()
def huber_qc():
    m = analysis(statistics={"count": Sum(quantum=1), "rejected": Sum(quantum=1)})

    def huber(r, delta=1.345):
        return 1.0 if abs(r) <= delta else delta / abs(r)

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        if np.isnan(d) or abs(d) > 5 * obs.sigma:
            emit.statistics(rejected=1)
            return
        emit.statistics(count=1)
        q = huber(d / obs.sigma) / obs.sigma**2
        for k, j, i in nearby(obs):
            w = (
                q
                * math.exp(-0.5 * (k - obs.z) ** 2)
                * math.exp(-0.5 * (j - obs.y) ** 2)
                * math.exp(-0.5 * (i - obs.x) ** 2)
            )
            emit(k, j, i, num=w * d, den=w)

    return m


@case()
def lookup_table():
    m = analysis()
    radii = np.linspace(0, 5, 64)
    table = np.sinc(radii / 5) ** 2

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        for k, j, i in nearby(obs):
            w = np.interp(math.hypot(k - obs.z, j - obs.y, i - obs.x), radii, table)
            emit(k, j, i, num=w * d, den=w)

    return m


@case()
def reflectivity_db():
    m = Model(
        state={"dbz": "f4", "rain": "f4"},
        observation={"dbz": "f4"},
        transition={"z": Sum(2**-12), "w": Sum()},
        reach=2,
    )
    db_to_linear = lambda db: 10 ** (db / 10)

    @m.trigger
    def trigger(obs, state, emit):
        z = db_to_linear(np.clip(obs.dbz, -10, 65))
        for k, j, i in nearby(obs):
            w = (
                max(0, 1 - abs(k - obs.z) / 2.5)
                * max(0, 1 - abs(j - obs.y) / 2.5)
                * max(0, 1 - abs(i - obs.x) / 2.5)
            )
            emit(k, j, i, z=w * z, w=w)

    @m.aggregate
    def aggregate(cell, total):
        if total.w > 0 and total.z > 0:
            z = total.z / total.w
            cell.dbz = 10 * np.log10(z)
            cell.rain = (z / 200) ** (1 / 1.6)
        else:
            cell.dbz = np.nan

    return m


@dataclass(frozen=True)
class Atmosphere:
    rho0: float = 1.225
    scale_height: float = 8500.0
    dz: float = 500.0

    def density(self, z):
        return self.rho0 * math.exp(-z * self.dz / self.scale_height)


@case()
def fall_speed_dataclass():
    m = Model(
        state={"w": "f4"},
        observation={"dbz": "f4", "vr": "f4", "elevation": "f4"},
        transition={"num": Sum(), "den": Sum()},
        reach=2,
    )
    atm = Atmosphere()

    @m.trigger
    def trigger(obs, state, emit):
        vt = 2.65 * (10 ** (obs.dbz / 10)) ** 0.114 * (atm.rho0 / atm.density(obs.z)) ** 0.4
        s = math.sin(math.radians(obs.elevation))
        miss = obs.vr - (state.interpolate(obs).w - vt) * s
        for k, j, i in nearby(obs):
            w = 1 / (1 + (k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2)
            emit(k, j, i, num=w * miss * s, den=w)

    @m.aggregate
    def aggregate(cell, total):
        cell.w += total.num / (total.den + 4)

    return m


@dataclass
class Config:
    length: float = 1.5
    gain: float = 0.8


@case()
def config_dataclass():
    m = analysis()
    cfg = Config()

    @m.trigger
    def trigger(obs, state, emit):
        d = cfg.gain * (obs.t - state.interpolate(obs).t)
        for k, j, i in nearby(obs):
            dz, dy, dx = k - obs.z, j - obs.y, i - obs.x
            r = math.sqrt(dx * dx + dy * dy + dz * dz) / cfg.length
            w = (1 + r) * math.exp(-r)
            emit(k, j, i, num=w * d, den=w)

    return m


@case()
def config_dict():
    CFG = {"Lh": 2.0, "Lv": 1.0}
    ERROR = {0: 1.0, 1: 2.0, 2: 0.5}
    m = Model(
        state={"t": "f4"},
        observation={"t": "f4", "kind": "i4"},
        transition={"num": Sum(), "den": Sum()},
        reach=2,
    )

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        sigma = ERROR.get(obs.kind, 3.0)
        for k, j, i in nearby(obs):
            r2 = ((k - obs.z) / CFG["Lv"]) ** 2 + ((j - obs.y) ** 2 + (i - obs.x) ** 2) / CFG[
                "Lh"
            ] ** 2
            w = math.exp(-r2) / sigma**2
            emit(k, j, i, num=w * d, den=w)

    @m.aggregate
    def aggregate(cell, total):
        cell.t += total.num / (total.den + 1)

    return m


@case()
def cloud_in_cell():
    m = Model(state={"rho": "f8"}, observation={"mass": "f4"}, transition={"mass": Sum()}, reach=1)

    @m.trigger
    def trigger(p, state, emit):
        k0, j0, i0 = int(p.z), int(p.y), int(p.x)
        fz, fy, fx = p.z - k0, p.y - j0, p.x - i0
        for dk, wz in enumerate((1 - fz, fz)):
            for dj, wy in enumerate((1 - fy, fy)):
                for di, wx in enumerate((1 - fx, fx)):
                    emit(k0 + dk, j0 + dj, i0 + di, mass=p.mass * wz * wy * wx)

    @m.aggregate
    def aggregate(cell, total):
        cell.rho = total.mass

    return m


@case()
def tsc_product():
    m = Model(state={"rho": "f8"}, observation={"mass": "f4"}, transition={"mass": Sum()}, reach=1)

    def tsc(d):
        return [0.5 * (0.5 - d) ** 2, 0.75 - d**2, 0.5 * (0.5 + d) ** 2]

    @m.trigger
    def trigger(p, state, emit):
        k, j, i = round(p.z), round(p.y), round(p.x)
        wz, wy, wx = tsc(p.z - k), tsc(p.y - j), tsc(p.x - i)
        for a, b, c in itertools.product(range(3), repeat=3):
            emit(k + a - 1, j + b - 1, i + c - 1, mass=p.mass * wz[a] * wy[b] * wx[c])

    @m.aggregate
    def aggregate(cell, total):
        cell.rho = total.mass

    return m


@case(2)
def plume_normalised():
    m = Model(
        state={"c": "f4"},
        observation={"mass": "f4", "sigma": "f4"},
        transition={"mass": Sum()},
        reach=3,
    )

    @m.trigger
    def trigger(obs, state, emit):
        def g(j, i):
            return math.exp(-((j - obs.y) ** 2 + (i - obs.x) ** 2) / (2 * obs.sigma**2))

        norm = sum(g(j, i) for j, i in nearby(obs))
        for j, i in nearby(obs):
            emit(j, i, mass=obs.mass * g(j, i) / norm)

    @m.aggregate
    def aggregate(cell, total):
        cell.c = 0.9 * cell.c + total.mass

    return m


@case()
def heat():
    m = Model(state={"t": "f8"}, neighbours=1, parameters={"alpha": 0.1})

    @m.aggregate
    def aggregate(cell, total, state):
        k, j, i = cell.z, cell.y, cell.x
        nz, ny, nx = state.shape
        if k in (0, nz - 1):
            return
        lap = (
            state[k - 1, j, i].t
            + state[k + 1, j, i].t
            + state[k, j - 1, i].t
            + state[k, j + 1, i].t
            + state[k, j, i - 1].t
            + state[k, j, i + 1].t
            - 6 * cell.t
        )
        cell.t += state.parameters.alpha * lap

    return m


@case(2)
def life():
    m = Model(state={"alive": "i4"}, neighbours=1)

    @m.aggregate
    def aggregate(cell, total, state):
        n = sum(
            state[cell.y + dy, cell.x + dx].alive
            for dy in (-1, 0, 1)
            for dx in (-1, 0, 1)
            if (dy, dx) != (0, 0)
        )
        cell.alive = int(n == 3 or (cell.alive and n == 2))

    return m


@case(2)
def life_loops():
    m = Model(state={"alive": "i4"}, neighbours=1)

    @m.aggregate
    def aggregate(cell, total, state):
        n = 0
        for dy in range(-1, 2):
            for dx in range(-1, 2):
                if dy or dx:
                    n += state[cell.y + dy, cell.x + dx].alive
        if cell.alive:
            cell.alive = 1 if n in [2, 3] else 0
        else:
            cell.alive = n == 3

    return m


NEIGHBOURS = [(-1, 0), (1, 0), (0, -1), (0, 1)]


@case(2)
def sir():
    m = Model(
        state={"S": "f8", "I": "f8", "R": "f8"},
        neighbours=1,
        parameters={"beta": 0.3, "gamma": 0.1, "mixing": 0.05},
    )

    @m.aggregate
    def aggregate(cell, total, state):
        p = state.parameters
        around = np.mean([state[cell.y + dy, cell.x + dx].I for dy, dx in NEIGHBOURS])
        N = cell.S + cell.I + cell.R
        new = p.beta * cell.S * ((1 - p.mixing) * cell.I + p.mixing * around) / N if N > 0 else 0
        cell.S, cell.I, cell.R = (
            cell.S - new,
            cell.I + new - p.gamma * cell.I,
            cell.R + p.gamma * cell.I,
        )

    return m


class Land(IntEnum):
    EMPTY = 0
    TREE = 1
    BURNING = 2
    BURNT = 3


@case(2)
def wildfire_random():
    m = Model(state={"land": "i4"}, neighbours=1, parameters={"p": 0.58})

    @m.aggregate
    def aggregate(cell, total, state):
        if cell.land == Land.BURNING:
            cell.land = Land.BURNT
        elif cell.land == Land.TREE:
            if any(state[cell.y + dy, cell.x + dx].land == Land.BURNING for dy, dx in NEIGHBOURS):
                if np.random.random() < state.parameters.p:
                    cell.land = Land.BURNING

    return m


@case(2)
def wildfire_hash():
    m = Model(state={"land": "i4"}, neighbours=1, parameters={"p": 0.58})
    TREE, BURNING, BURNT = 1, 2, 3

    def noise(j, i, n):
        h = (j * 73856093) ^ (i * 19349663) ^ (n * 83492791)
        h = ((h ^ (h >> 16)) * 0x45D9F3B) & 0xFFFFFFFF
        h = ((h ^ (h >> 16)) * 0x45D9F3B) & 0xFFFFFFFF
        return h / 2**32

    @m.aggregate
    def aggregate(cell, total, state):
        if cell.land == BURNING:
            cell.land = BURNT
        elif cell.land == TREE:
            for dy, dx in NEIGHBOURS:
                if (
                    state[cell.y + dy, cell.x + dx].land == BURNING
                    and noise(cell.y, cell.x, cell.iteration) < state.parameters.p
                ):
                    cell.land = BURNING
                    break

    return m


@case(2)
def gray_scott():
    m = Model(state={"u": "f8", "v": "f8"}, neighbours=1)
    K = np.array([[0.05, 0.2, 0.05], [0.2, -1, 0.2], [0.05, 0.2, 0.05]])
    Du, Dv, F, kk = 1.0, 0.5, 0.055, 0.062

    def laplacian(state, name, j, i):
        return sum(
            K[a, b] * getattr(state[j + a - 1, i + b - 1], name) for a in range(3) for b in range(3)
        )

    @m.aggregate
    def aggregate(cell, total, state):
        uvv = cell.u * cell.v**2
        cell.u += Du * laplacian(state, "u", cell.y, cell.x) - uvv + F * (1 - cell.u)
        cell.v += Dv * laplacian(state, "v", cell.y, cell.x) + uvv - (F + kk) * cell.v

    return m


@case(2)
def semi_lagrangian():
    m = Model(state={"q": "f4", "u": "f4", "v": "f4"}, neighbours=3, parameters={"dt": 0.5})

    @m.aggregate
    def aggregate(cell, total, state):
        ny, nx = state.shape
        dt = state.parameters.dt
        y = np.clip(cell.y - dt * np.tanh(cell.v), 0, ny - 1)
        x = np.clip(cell.x - dt * np.tanh(cell.u), 0, nx - 1)
        cell.q = state.interpolate(y, x).q

    return m


@case(2)
def robust_median():
    m = Model(
        state={"t": "f4", "spread": "f4"},
        observation={"t": "f4"},
        transition={"t": Ordered()},
        reach=1,
    )

    @m.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            emit(j, i, t=obs.t)

    @m.aggregate
    def aggregate(cell, total):
        if len(total) >= 3:
            values = total["t"]
            med = np.median(values)
            mad = np.median(np.abs(values - med))
            good = values[np.abs(values - med) <= 3 * 1.4826 * mad]
            cell.t = good.mean()
            cell.spread = good.std()

    return m


@case()
def saturation_newton():
    m = Model(state={"T": "f8", "qv": "f8", "qc": "f8"})
    Lv, cp = 2.5e6, 1004.0

    def qsat(T: float, p: float) -> float:
        es = 611.2 * np.exp(17.67 * (T - 273.15) / (T - 29.65))
        return 0.622 * es / (p - es)

    @m.aggregate
    def aggregate(cell, total):
        p: float = 1e5 * math.exp(-cell.z * 500 / 8000)
        T0 = 280 + cell.T
        T = T0
        for _ in range(20):
            f = T - T0 - Lv / cp * (0.01 * cell.qv - qsat(T, p))
            step = f / (1 + Lv / cp * (qsat(T + 0.01, p) - qsat(T, p)) / 0.01)
            T -= step
            if abs(step) < 1e-6:
                break
        else:
            raise ValueError(f"no convergence at level {cell.z}")
        assert T > 0, "negative temperature"
        cell.qc = max(0.0, 0.01 * cell.qv - qsat(T, p))

    return m


Wind = namedtuple("Wind", "u v")


@case(2)
def wind_barbs():
    m = Model(
        state={"u": "f4", "v": "f4", "direction": "f4"},
        observation={"speed": "f4", "direction": "f4"},
        transition={"u": Sum(), "v": Sum(), "w": Sum()},
        reach=3,
    )

    def components(speed, direction):
        a = np.radians(direction)
        return Wind(-speed * np.sin(a), -speed * np.cos(a))

    @m.trigger
    def trigger(obs, state, emit):
        wind = components(obs.speed, obs.direction)
        for j, i in nearby(obs):
            w = 1 / (np.hypot(j - obs.y, i - obs.x) ** 2 + 0.25)
            emit(j, i, u=w * wind.u, v=w * wind.v, w=w)

    @m.aggregate
    def aggregate(cell, total):
        if total.w:
            cell.u, cell.v = total.u / total.w, total.v / total.w
            cell.direction = (270 - np.degrees(np.arctan2(cell.v, cell.u))) % 360

    return m


@case()
def doppler_dot():
    m = Model(
        state=dict.fromkeys("uvw", "f4"),
        observation=dict.fromkeys(["ex", "ey", "ez", "vr"], "f4"),
        transition={n: Sum() for n in ["u", "v", "w", "weight"]},
        reach=2,
    )

    @m.trigger
    def trigger(obs, state, emit):
        bg = state.interpolate(obs)
        beam = np.array([obs.ex, obs.ey, obs.ez])
        miss = obs.vr - np.dot(beam, np.array([bg.u, bg.v, bg.w]))
        du, dv, dw = miss * beam
        for k, j, i in nearby(obs):
            w = math.prod(
                math.exp(-((a - b) ** 2)) for a, b in zip((k, j, i), (obs.z, obs.y, obs.x))
            )
            emit(k, j, i, u=w * du, v=w * dv, w=w * dw, weight=w)

    @m.aggregate
    def aggregate(cell, total):
        cell.u += total.u / (total.weight + 32)
        cell.v += total.v / (total.weight + 32)
        cell.w += total.w / (total.weight + 32)

    return m


@case(2)
def matern_scipy():
    from scipy import special

    m = analysis(reach=3)

    @m.trigger
    def trigger(obs, state, emit):
        d = obs.t - state.interpolate(obs).t
        gross = 0.5 * special.erfc((abs(d) / obs.sigma - 3) / np.sqrt(2))
        for j, i in nearby(obs):
            r = np.sqrt(3) * np.sqrt((j - obs.y) ** 2 + (i - obs.x) ** 2) / 2
            w = gross * (1 + r) * np.exp(-r)
            emit(j, i, num=w * d, den=w)

    return m


@case(2)
def terrain_aware():
    m = Model(
        state={"t": "f4", "height": "f4"},
        observation={"t": "f4", "altitude": "f4"},
        transition={"num": Sum(), "den": Sum()},
        reach=4,
    )
    LAPSE = -0.0065

    @m.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            here = state[j, i]
            dh = here.height - obs.altitude
            if abs(dh) > 300:
                continue
            w = np.exp(-((j - obs.y) ** 2 + (i - obs.x) ** 2) / 8) * np.exp(-((dh / 200) ** 2))
            emit(j, i, num=w * (obs.t + LAPSE * dh - here.t), den=w)

    @m.aggregate
    def aggregate(cell, total):
        cell.t += total.num / (total.den + 0.5)

    return m


@case(2)
def lorenz_rk4():
    m = Model(state={"a": "f8", "b": "f8", "c": "f8"}, parameters={"dt": 0.01})

    def rhs(s, sigma=10, rho=28, beta=8 / 3):
        x, y, z = s
        return np.array([sigma * (y - x), x * (rho - z) - y, x * y - beta * z])

    @m.aggregate
    def aggregate(cell, total, state):
        dt = state.parameters.dt
        s = np.array([cell.a, cell.b, cell.c])
        k1 = rhs(s)
        k2 = rhs(s + dt / 2 * k1)
        k3 = rhs(s + dt / 2 * k2)
        k4 = rhs(s + dt * k3)
        s += dt / 6 * (k1 + 2 * k2 + 2 * k3 + k4)
        cell.a, cell.b, cell.c = s

    return m


@case(2)
def hydrometeor_class():
    m = Model(
        state={"kind": "i4", "rate": "f4"},
        observation={"dbz": "f4"},
        transition={"dbz": Max()},
        reach=1,
    )
    EDGES = [5, 20, 35, 50]
    COEFFS = [0.002, -0.05, 0.6]

    @m.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            emit(j, i, dbz=obs.dbz)

    @m.aggregate
    def aggregate(cell, total):
        if np.isfinite(total.dbz):
            cell.kind = np.searchsorted(EDGES, total.dbz)
            cell.rate = np.polyval(COEFFS, total.dbz)

    return m


@case(2)
def flood_routing():
    m = Model(
        state={"water": "f8", "ground": "f8"},
        observation={"rain": "f4"},
        transition={"rain": Sum()},
        neighbours=1,
    )

    @m.trigger
    def trigger(obs, state, emit):
        emit(int(obs.y + 0.5), int(obs.x + 0.5), rain=obs.rain)

    @m.aggregate
    def aggregate(cell, total, state):
        level = cell.ground + cell.water
        fluxes = []
        for dy, dx in NEIGHBOURS:
            other = state[cell.y + dy, cell.x + dx]
            slope = other.ground + other.water - level
            depth = np.maximum(other.water if slope > 0 else cell.water, 0)
            fluxes.append(np.sign(slope) * depth ** (5 / 3) * np.sqrt(np.abs(slope)) * 0.01)
        cell.water = max(cell.water + sum(fluxes) + total.rain, 0)

    return m


@case(1)
def burgers_minmod():
    m = Model(state={"u": "f8"}, neighbours=2)

    def minmod(a, b):
        return 0 if a * b <= 0 else min(a, b, key=abs)

    @m.aggregate
    def aggregate(cell, total, state):
        u = [state[cell.x + d].u for d in range(-2, 3)]
        s = [minmod(u[n] - u[n - 1], u[n + 1] - u[n]) for n in (1, 2, 3)]
        flux = lambda l, r: max(max(l, 0) ** 2, min(r, 0) ** 2) / 2
        cell.u -= 0.1 * (
            flux(u[2] + s[1] / 2, u[3] - s[2] / 2) - flux(u[1] + s[0] / 2, u[2] - s[1] / 2)
        )

    return m

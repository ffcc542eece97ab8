"""`@` and the decompositions, against NumPy and against bits that every processor must give."""

import numpy as np
import pytest

import stratus


def on_matrices(function, matrices):
    """Applies a function from a matrix to a matrix of the same shape, each in a cell."""
    n = matrices.shape[-1]
    model = stratus.Model(state={"a": ("f8", n * n)})

    @model.aggregate
    def aggregate(cell, total):
        cell.a = function(cell.a.reshape(n, n)).flatten()

    return stratus.reference(model, {"a": matrices.reshape(-1, n * n)}).a.values.reshape(-1, n, n)


def square_root(a):
    values, vectors = np.linalg.eigh(a)
    return vectors * np.sqrt(values) @ vectors.T


def rebuilt(a):
    found = np.linalg.eigh(a)
    return found.eigenvectors * found.eigenvalues @ found.eigenvectors.T


FUNCTIONS = {
    "products": lambda a: a.T @ a[::-1] + a[0] @ a + a @ a[:, 0],
    "solve": lambda a: np.linalg.solve(a[::-1], a + 1) + np.linalg.solve(a, a[0] - 1),
    "inv": lambda a: np.linalg.inv(a),
    "cholesky": lambda a: np.linalg.cholesky(a) - 2 * np.linalg.cholesky(a, upper=True),
    "eigh": square_root,
    "eigvalsh": lambda a: a + np.linalg.eigvalsh(a * np.arange(len(a)), "U"),
}


@pytest.mark.parametrize("n", [1, 3, 17, 40])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_it_agrees_with_numpy(name, n):
    factors = np.random.default_rng(n).normal(size=(5, n, n))
    matrices = factors @ factors.swapaxes(1, 2) + np.eye(n)
    wanted = np.array([FUNCTIONS[name](matrix) for matrix in matrices])
    got = on_matrices(FUNCTIONS[name], matrices)
    np.testing.assert_allclose(got, wanted, rtol=0, atol=1e-12 * np.abs(wanted).max())


def test_eigh_takes_repeated_graded_tiny_and_huge_eigenvalues():
    n, random = 12, np.random.default_rng(0)
    basis = np.linalg.qr(random.normal(size=(n, n)))[0]
    spectra = [np.ones(n), np.arange(n) // 4, 10.0 ** -np.arange(0, 30 * n, 30), np.arange(n) - 6]
    matrices = [basis * spectrum @ basis.T for spectrum in spectra]
    matrices += [np.diag(it) for it in spectra] + [np.zeros((n, n)), np.ones((n, n))]
    matrices = np.array([scale * (it + it.T) for it in matrices for scale in (1e-300, 1, 1e300)])
    errors = np.abs(on_matrices(rebuilt, matrices) - matrices).max(axis=(1, 2))
    assert (errors <= n * 2e-15 * np.abs(matrices).max(axis=(1, 2))).all()


def test_a_product_adds_from_left_to_right():
    a = np.random.default_rng(0).normal(size=(11, 11))
    wanted = np.cumsum(a[:, :, None] * a[None], axis=1)[:, -1]
    assert (on_matrices(lambda a: a @ a, a[None])[0] == wanted).all()


def test_a_model_that_depends_on_the_signs_of_eigenvectors_is_refused(monkeypatch):
    factors = np.random.default_rng(0).normal(size=(3, 6, 6))
    with pytest.raises(stratus.ModelError, match="other signs"):
        on_matrices(lambda a: np.linalg.eigh(a)[1], factors + factors.swapaxes(1, 2))
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    vectors = on_matrices(lambda a: np.linalg.eigh(a)[1], factors + factors.swapaxes(1, 2))
    assert (vectors.max(axis=1) > -vectors.min(axis=1)).all()


def test_an_inverse_that_differs_from_numpys_is_refused(monkeypatch):
    lapack = np.linalg._umath_linalg
    invert = lapack.inv
    monkeypatch.setattr(lapack, "inv", lambda a, **options: invert(a, **options) * 1.0001)
    hilbert = 1 / (1 + np.add.outer(np.arange(5), np.arange(5)))
    with pytest.raises(stratus.ModelError, match="differs from plain Python"):
        on_matrices(lambda a: np.linalg.inv(a), hilbert[None])


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda a: np.linalg.solve(a, a), "singular"),
        (lambda a: np.linalg.cholesky(a), "not positive definite"),
        (lambda a: stratus.solve_root(-a @ a, a), "not positive definite"),
        (lambda a: np.linalg.eigh(a * np.inf)[1], "not finite"),
        (lambda a: np.linalg.inv(a[:2]), "must be square"),
        (lambda a: a + np.linalg.inv(np.eye(512 + int(a[0, 0])))[0, 0], "too large"),
    ],
)
def test_a_bad_matrix_fails_at_the_users_line(function, message):
    with pytest.raises(stratus.ModelError, match=rf"(?s)lambda a: .*{message}"):
        on_matrices(function, np.ones((1, 3, 3)))


@pytest.mark.parametrize(
    ("function", "most"),
    [
        (np.linalg.inv, 512),
        (np.linalg.cholesky, 512),
        (np.linalg.eigvalsh, 512),
        (lambda a: stratus.solve_root(a, a[0]), 1024),
    ],
)
def test_a_matrix_that_is_known_to_be_too_large_does_not_compile(function, most):
    def compile_for(rows):
        model = stratus.Model(state={"t": "f8"})

        @model.aggregate
        def aggregate(cell, total):
            cell.t = function(np.eye(rows) * cell.t).sum()

        return model.compile(1)

    compile_for(most)
    message = rf"(?s)does not compile: a matrix of {most + 1:,} rows is too large.*line \d+"
    with pytest.raises(stratus.ModelError, match=message):
        compile_for(most + 1)


@pytest.mark.parametrize("size", [1, 2, 9, 20])
def test_solve_root_is_as_accurate_as_its_matrix_allows(size, monkeypatch):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    random, conditions = np.random.default_rng(size), 10.0 ** np.arange(8)
    basis = np.linalg.qr(random.normal(size=(size, size)))[0]
    spectra = [1e-40 * np.geomspace(1, condition, size) for condition in conditions]
    matrices = np.array([(basis * values) @ basis.T for values in spectra])
    found = on_matrices(lambda a: stratus.solve_root(a, np.eye(size)), matrices)
    for got, values, condition in zip(found, spectra, conditions, strict=True):
        np.testing.assert_allclose(
            got, (basis * values**-0.5) @ basis.T, 0, 1e20 * 4e-15 * condition
        )

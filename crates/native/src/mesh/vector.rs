//! Points on the unit sphere.

pub type Vector = [f64; 3];

pub fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

pub fn cross(a: Vector, b: Vector) -> Vector {
    [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]]
}

pub fn minus(a: Vector, b: Vector) -> Vector {
    [a[0] - b[0], a[1] - b[1], a[2] - b[2]]
}

pub fn length(a: Vector) -> f64 {
    dot(a, a).sqrt()
}

pub fn unit(a: Vector) -> Vector {
    let length = length(a);
    a.map(|it| it / length)
}

/// The square of the chord between two points.
pub fn squared_chord(a: Vector, b: Vector) -> f64 {
    dot(minus(a, b), minus(a, b))
}

/// The direction of a weighted sum of points, or the north pole if that sum is zero.
pub fn middle(weighted: impl Iterator<Item = (Vector, f64)>) -> Vector {
    let sum = weighted.fold([0.0; 3], |sum, (point, weight)| {
        std::array::from_fn(|axis| sum[axis] + weight * point[axis])
    });
    if length(sum) > 1e-9 { unit(sum) } else { [0.0, 0.0, 1.0] }
}

/// Right-handed axes, of which the last is `up`.
pub fn frame(up: Vector) -> [Vector; 3] {
    let other = if up[2].abs() < 0.9 { [0.0, 0.0, 1.0] } else { [1.0, 0.0, 0.0] };
    let east = unit(cross(other, up));
    [east, cross(up, east), up]
}

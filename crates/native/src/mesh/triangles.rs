//! The Delaunay triangles between a mesh's centres, within which fields are interpolated.
//!
//! They are what MPAS calls `cellsOnVertex`. They follow from the centres alone, so a simulation
//! need not store them. Where more than three centres lie on one circle, as on ICON's lines of
//! symmetry, all their triangles meet at the one that is lowest along `TIE_AXIS`.

use delaunator::Point;

use super::tree::Tree;
use super::vector::{Vector, cross, dot, frame, length, middle, minus, squared_chord, unit};

/// A triangle spans a bay or a hole if its circle's radius is over this many times the distance
/// from each of its corners to that corner's sixth nearest centre.
const MAX_CIRCLE: f64 = 1.1;
/// A place counts as in a triangle if it is beyond a side by this share of the triangle's height.
/// Files often hold centres as float32.
const TOLERANCE: f64 = 0.01;
/// Four points at this many times the mesh's extent stand for the pole of the projection.
const FAR: f64 = 1e4;
/// A centre counts as on a circle if it is this near, which is 0.6 mm on the Earth.
const ON_CIRCLE: f64 = 1e-10;
/// No usual mesh has a plane of symmetry along this, so rounding never decides what is lowest.
const TIE_AXIS: Vector = [1.0, 2.0, 4.0];
/// A side's circle is widened by this factor, for places that are just beyond the side.
const SIDE_CIRCLE: f64 = 1.1;
/// How often areas are averaged with their neighbours. ICON's triangles come in two sizes.
const SMOOTHING_PASSES: usize = 4;

pub type Triangle = [u32; 3];

pub struct Triangles {
    /// Positions among the tree's points, anticlockwise as seen from outside.
    pub corners: Vec<Triangle>,
    /// Point `n` is a corner of the triangles `around[starts[n]..starts[n + 1]]`.
    starts: Vec<u32>,
    around: Vec<u32>,
}

impl Triangles {
    pub fn new(tree: &Tree) -> Triangles {
        let mut corners = delaunay(tree);
        let mut least = vec![f64::INFINITY; tree.points.len()];
        for (a, b) in corners.iter().flat_map(|&it| sides(it)) {
            let squared = squared_chord(tree.points[a], tree.points[b]);
            (least[a], least[b]) = (least[a].min(squared), least[b].min(squared));
        }
        corners.retain(|triangle| {
            let squared = circle(&tree.points, *triangle).1 / (MAX_CIRCLE * MAX_CIRCLE);
            let mut own = triangle.iter().map(|&it| it as usize);
            // The nearest centre settles most triangles, and needs no search.
            own.clone().any(|it| squared <= least[it])
                || own.any(|it| squared <= tree.nearest::<7>(tree.points[it])[6].0.min(1.0))
        });
        loop {
            let mut triangles = Triangles::indexed(corners, tree.points.len());
            if !triangles.flip_ties(&tree.points) {
                return triangles;
            }
            corners = triangles.corners;
        }
    }

    fn indexed(corners: Vec<Triangle>, points: usize) -> Triangles {
        let mut starts = vec![0; points + 1];
        corners.as_flattened().iter().for_each(|&point| starts[point as usize] += 1);
        (1..starts.len()).for_each(|n| starts[n] += starts[n - 1]);
        let mut around = vec![0; 3 * corners.len()];
        for (number, &point) in corners.as_flattened().iter().enumerate() {
            starts[point as usize] -= 1;
            around[starts[point as usize] as usize] = (number / 3) as u32;
        }
        Triangles { corners, starts, around }
    }

    /// Gives two triangles with one circle the diagonal that has their lowest corner. If any change,
    /// it returns true and `around` is stale. A diagonal only ever gets lower, so repeating it ends.
    fn flip_ties(&mut self, points: &[Vector]) -> bool {
        let height = |point: usize| dot(points[point], TIE_AXIS);
        let mut is_flipped = vec![false; self.corners.len()];
        for one in 0..self.corners.len() {
            let (centre, squared) = circle(points, self.corners[one]);
            for (a, b) in sides(self.corners[one]).into_iter().filter(|(a, b)| a < b) {
                let mut others = self.around(a).iter().map(|&it| it as usize);
                let other = others.find(|&it| sides(self.corners[it]).contains(&(b, a)));
                let Some(other) = other.filter(|&it| !is_flipped[it] && !is_flipped[one]) else {
                    continue;
                };
                let [c, d] = [one, other].map(|it| {
                    self.corners[it].iter().map(|&corner| corner as usize).sum::<usize>() - a - b
                });
                let miss = squared_chord(centre, points[d]).sqrt() - squared.sqrt();
                if miss.abs() < ON_CIRCLE && height(c).min(height(d)) < height(a).min(height(b)) {
                    self.corners[one] = [a, d, c].map(|it| it as u32);
                    self.corners[other] = [b, c, d].map(|it| it as u32);
                    (is_flipped[one], is_flipped[other]) = (true, true);
                }
            }
        }
        is_flipped.contains(&true)
    }

    /// The triangles of which a point is a corner.
    pub fn around(&self, point: usize) -> &[u32] {
        &self.around[self.starts[point] as usize..self.starts[point + 1] as usize]
    }

    /// The area on the unit sphere that there is for one centre, near each centre.
    pub fn areas(&self, points: &[Vector]) -> Vec<f64> {
        let twice = |&it: &Triangle| length(normal(it.map(|corner| points[corner as usize])));
        let mut of_triangles: Vec<f64> = self.corners.iter().map(twice).collect();
        let mut areas = vec![0.0; points.len()];
        for _ in 0..SMOOTHING_PASSES {
            for (point, area) in areas.iter_mut().enumerate() {
                let own = self.around(point).iter().map(|&it| of_triangles[it as usize]);
                *area = own.sum::<f64>() / self.around(point).len() as f64;
            }
            for (area, triangle) in of_triangles.iter_mut().zip(&self.corners) {
                *area = triangle.iter().map(|&it| areas[it as usize]).sum::<f64>() / 3.0;
            }
        }
        areas
    }

    /// Each triangle, with each centre that is no corner of it but may be nearest to a place in it.
    ///
    /// Such a centre is nearest to a point of some side, so it lies in the circle that has that
    /// side as its diameter. The far corner of the side's other triangle then does too.
    pub fn intruders(&self, tree: &Tree) -> Vec<(Triangle, u32)> {
        let (points, mut found) = (&tree.points, Vec::new());
        for &triangle in &self.corners {
            for (a, b) in sides(triangle) {
                let centre = middle([a, b].into_iter().map(|it| (points[it], 1.0)));
                let squared = squared_chord(centre, points[a]) * SIDE_CIRCLE * SIDE_CIRCLE;
                let mut others = self.around(a).iter().map(|&it| self.corners[it as usize]);
                let other = others.find(|&it| sides(it).contains(&(b, a)));
                let far = other.map(|it| it.iter().map(|&n| n as usize).sum::<usize>() - a - b);
                if far.is_none_or(|it| squared_chord(centre, points[it]) < squared) {
                    let near = tree.within(centre, squared).into_iter().map(|it| it as u32);
                    found.extend(near.filter(|it| !triangle.contains(it)).map(|it| (triangle, it)));
                }
            }
        }
        found
    }

    /// For each centre, the longest chord to a place whose nearest corner or nearest centre it is.
    pub fn extents(&self, points: &[Vector], intruders: &[(Triangle, u32)]) -> Vec<f64> {
        let mut extents = vec![0.0_f64; points.len()];
        let mut extend = |triangle: Triangle, centres: &[u32]| {
            let side = sides(triangle).map(|(a, b)| squared_chord(points[a], points[b]));
            let side = side.into_iter().fold(0.0, f64::max);
            let extent = circle(points, triangle).1.min(side / 2.0).sqrt();
            for centre in centres.iter().map(|&it| it as usize) {
                extents[centre] = extents[centre].max(extent + 3.0 * TOLERANCE * side.sqrt());
            }
        };
        self.corners.iter().for_each(|it| extend(*it, it));
        intruders.iter().for_each(|&(triangle, centre)| extend(triangle, &[centre]));
        extents
    }

    /// The corners round a place and their weights, nearest first, unless it is off the mesh.
    /// `nearest` is the centre that is nearest to the place, and need not be one of them.
    ///
    /// The triangles whose circles hold a place are connected, and one has the nearest centre. A
    /// narrow bay may part that centre from the place's own triangle, so the next nearest follow.
    pub fn locate(&self, tree: &Tree, place: Vector, nearest: u32) -> Option<[(u32, f64); 3]> {
        self.search(tree, place, vec![nearest]).or_else(|| {
            self.search(tree, place, tree.nearest::<6>(place).map(|it| it.1 as u32).to_vec())
        })
    }

    fn search(&self, tree: &Tree, place: Vector, mut visited: Vec<u32>) -> Option<[(u32, f64); 3]> {
        let mut next = 0;
        let mut best = (-TOLERANCE, None);
        while best.0 < 0.0 && next < visited.len() {
            for &number in self.around(visited[next] as usize) {
                let triangle = self.corners[number as usize];
                let weights = weights(triangle.map(|it| tree.points[it as usize]), place);
                let least = weights[0].min(weights[1]).min(weights[2]);
                if least > best.0 {
                    best = (least, Some((triangle, weights)));
                }
                let (centre, squared) = circle(&tree.points, triangle);
                for corner in triangle {
                    if squared_chord(centre, place) < squared && !visited.contains(&corner) {
                        visited.push(corner);
                    }
                }
            }
            next += 1;
        }
        let (triangle, weights) = best.1?;
        // What rounding leaves of a weight of zero must not bring in a corner that is missing.
        let weights = weights.map(|it| if it > 1e-9 { it } else { 0.0 });
        let sum: f64 = weights.iter().sum();
        let mut found = [0, 1, 2].map(|n| (triangle[n], weights[n] / sum));
        let chord = |point: u32| squared_chord(tree.points[point as usize], place);
        found.sort_by(|a, b| chord(a.0).total_cmp(&chord(b.0)));
        Some(found)
    }
}

pub fn sides([a, b, c]: Triangle) -> [(usize, usize); 3] {
    [(a, b), (b, c), (c, a)].map(|(from, to)| (from as usize, to as usize))
}

fn normal([a, b, c]: [Vector; 3]) -> Vector {
    cross(minus(b, a), minus(c, a))
}

/// The centre of the circle through a triangle's corners, and its squared chord to them.
fn circle(points: &[Vector], triangle: Triangle) -> (Vector, f64) {
    let corners = triangle.map(|it| points[it as usize]);
    let centre = unit(normal(corners));
    (centre, squared_chord(centre, corners[0]))
}

/// The barycentric weights of the point of a flat triangle that lies under a place.
fn weights(corners: [Vector; 3], place: Vector) -> [f64; 3] {
    let [a, b, c] = corners.map(|it| minus(it, place));
    let volumes = [(b, c), (c, a), (a, b)].map(|(one, other)| dot(place, cross(one, other)));
    let sum: f64 = volumes.iter().sum();
    if sum > 0.0 { volumes.map(|it| it / sum) } else { [-1.0; 3] }
}

/// A stereographic projection keeps circles, so the plane's triangles are the sphere's. If the mesh
/// covers the far side too, the projection's pole is a centre there.
fn delaunay(tree: &Tree) -> Vec<Triangle> {
    let far_side = middle(tree.points.iter().map(|&it| (it, -1.0)));
    let [(squared, nearest)] = tree.nearest(far_side);
    let spacing = tree.nearest::<7>(tree.points[nearest])[6].0;
    let pole_point = (squared < (4.0 * spacing).min(1.0)).then_some(nearest);
    let pole = pole_point.map_or(far_side, |it| tree.points[it]);
    let [across, along, _] = frame(pole.map(|it| -it));
    let mut numbers: Vec<_> = (0..tree.points.len()).filter(|&it| Some(it) != pole_point).collect();
    let project = |&number: &usize| {
        let point = tree.points[number];
        let scale = 2.0 / squared_chord(point, pole);
        Point { x: dot(point, across) * scale, y: dot(point, along) * scale }
    };
    let mut plane: Vec<_> = numbers.iter().map(project).collect();
    let far = FAR * plane.iter().fold(0.0, |most, it| it.x.abs().max(it.y.abs()).max(most));
    plane.extend([(far, 0.0), (0.0, far), (-far, 0.0), (0.0, -far)].map(|(x, y)| Point { x, y }));
    numbers.extend([pole_point.unwrap_or(usize::MAX); 4]);
    let found = delaunator::triangulate(&plane).triangles;
    // The library's triangles are clockwise when y points up.
    let triangles = found.as_chunks().0.iter().map(|&[a, b, c]| [a, c, b].map(|it| numbers[it]));
    triangles
        .filter(|&[a, b, c]| a != b && b != c && c != a && a.max(b).max(c) != usize::MAX)
        .map(|triangle| triangle.map(|it| it as u32))
        .collect()
}

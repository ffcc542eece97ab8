//! What an operator is told when two nodes with the same certificates ignore each other.

use std::net::SocketAddr;

/// Why this node and another exchange no messages.
#[derive(Clone, Copy)]
pub(crate) enum Conflict {
    /// The other has another cluster id, or an epoch that this node's history lacks.
    OtherCluster,
    /// The other's history lacks this node's [progress](crate::progress_file).
    Ahead,
    /// This node's history lacks the other's progress.
    Behind,
}

impl Conflict {
    pub fn describe(self, with: SocketAddr) -> String {
        let (own, other) = ("this node".to_owned(), format!("the node at {with}"));
        let (newer, older) = match self {
            Self::OtherCluster => return describe_other_cluster(with),
            Self::Ahead => (own, other),
            Self::Behind => (other, own),
        };
        format!(
            "{newer} has committed work that {older} lacks, as if the voters' folders had been \
             copied back, so they ignore each other. To keep that work, empty no folder: stop ALL \
             nodes, delete `members/frontier-*` in every cluster folder, and only then start all on \
             their newest folders. To give it up, start {newer} with an empty folder"
        )
    }
}

fn describe_other_cluster(with: SocketAddr) -> String {
    format!(
        "the node at {with} belongs to another cluster, which has the same certificates, and is \
         ignored. If `stratus found` was run by mistake, stop the nodes of the new cluster, empty their \
         folders and start them with --join. If the cluster was restored from a backup, do the \
         same for the nodes whose folders were not restored. But if `stratus archive status` says \
         that the archive has later work, empty no folder, and follow its advice"
    )
}

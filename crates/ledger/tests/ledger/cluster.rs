//! A log with a few members in it.

use std::net::SocketAddr;

use stratus_ledger::{
    Command, CommandResult, Decision, DiskId, Entry, Feeder, Format, Holdings, Join, Ledger, Log,
    Proposal, Term,
};
use stratus_planner::NodeId;

#[derive(Default)]
pub struct Cluster {
    pub log: Log,
    pub feeder: Feeder,
    /// The format of its entries, if that is an earlier one.
    pub format: Option<Format>,
}

impl Cluster {
    /// Node `n` has disk `n`, port `n` and machine `n`.
    pub fn of(nodes: u16) -> Cluster {
        Cluster::default().with_nodes(nodes)
    }

    pub fn with_nodes(mut self, nodes: u16) -> Cluster {
        for n in 0..nodes {
            self.join(n.into(), n, n);
        }
        self.apply_decision(Decision::Voters((0..nodes.min(5)).map(address).collect()));
        self
    }

    pub fn ledger(&self) -> &Ledger {
        self.log.ledger()
    }

    pub fn encoded_bytes(&self) -> usize {
        postcard::to_stdvec(self.ledger()).unwrap().len()
    }

    /// The ledger's size if every integer took one byte. Only an integer's last byte is below 128.
    pub fn encoded_values(&self) -> usize {
        postcard::to_stdvec(self.ledger()).unwrap().iter().filter(|&&byte| byte < 128).count()
    }

    pub fn entry(&self, decisions: Vec<Decision>, commands: Vec<Command>) -> Entry {
        let proposal = |command| Proposal { call: None, command, token: None };
        let commands = commands.into_iter().map(proposal).collect();
        Entry { mark: (Term(1), 0), basis: self.ledger().index, decisions, commands }
    }

    pub fn append(&mut self, entry: &Entry) -> Vec<CommandResult> {
        let bytes = match self.format {
            Some(Format::V6) => Format::V6.scope(|| postcard::to_stdvec(entry)).unwrap().into(),
            Some(format) => format.encode(entry),
            None => entry.encode(),
        };
        self.feeder.appended(&bytes);
        self.log.append(bytes).1
    }

    pub fn command(&mut self, command: Command) -> CommandResult {
        self.append(&self.entry(Vec::new(), vec![command])).remove(0)
    }

    pub fn apply_decision(&mut self, decision: Decision) {
        self.append(&self.entry(vec![decision], Vec::new()));
    }

    /// What a node that has caught up would propose.
    pub fn join_command(&self, disk: u64, port: u16, machine: u16) -> Command {
        Command::Join(Box::new(Join {
            disk: DiskId(disk),
            replaces: self.ledger().member_with(DiskId(disk)).map(|member| member.incarnation),
            attempt: (disk, self.ledger().index.0),
            address: address(port),
            url: format!("http://{}", address(port)),
            machine: format!("machine-{machine}"),
            rack: None,
            is_witness: false,
            threads: 1,
            memory_bytes: 1 << 40,
            disk_bytes: 1 << 40,
            // No disk is below its budget then, whatever capacity a test gives it.
            budget_bytes: 0,
            version: String::new(),
            disk_works: true,
            holdings: Holdings { as_of: self.ledger().index, ..Holdings::default() },
        }))
    }

    pub fn join(&mut self, disk: u64, port: u16, machine: u16) -> NodeId {
        self.command(self.join_command(disk, port, machine)).unwrap();
        self.ledger().member_with(DiskId(disk)).unwrap().id
    }
}

fn address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

//! `ringkeep set-aside`.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;

use ringkeep_client::{Line, print_json_lines};
use ringkeep_json::Blob;
use ringkeep_node::Folder;

use crate::process::say;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example, with the node stopped:
  ringkeep set-aside --data ./node > set-aside.jsonl
  ringkeep set-aside --data ./node --discard       # once that file is safe

These are the node's records of ranges that `ringkeep recover` rebuilt while it was away, and those that \
`--doubtful set-aside` left out. They may be newer or older than the ring's, so compare before you `ringkeep import` any.")]
pub struct Args {
    /// The data folder of a node that is not running
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    pub data: PathBuf,
    /// Delete the records instead, which clears the warning in `ringkeep status`
    #[arg(long)]
    discard: bool,
    /// Delete the copies that this node's disk or memory had altered, which clears that warning
    #[arg(long, conflicts_with = "discard")]
    discard_altered: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut folder = Folder::open(&args.data)?;
    if args.discard {
        say!("Deleted {} set-aside records.", folder.discard_set_aside()?);
        return Ok(());
    } else if args.discard_altered {
        say!("Deleted {} altered records.", folder.discard_altered()?);
        return Ok(());
    }
    let (mut out, mut written) = (BufWriter::new(io::stdout().lock()), Ok(()));
    let is_shown = io::stdout().is_terminal();
    let mut order = FirstLast::default();
    let read = folder.read_set_aside(|record| {
        if ringkeep_core::is_reserved(&record.key) {
            return ControlFlow::Continue(());
        } else if record.is_grave() {
            // Not among the lines, or an import of them would delete what the ring has stored since.
            let _ =
                writeln!(io::stderr(), "deleted on this node: {:?}", String::from_utf8_lossy(&record.key));
            return ControlFlow::Continue(());
        }
        let (value, mut line) = (ringkeep_json::Value::of(&record), Vec::new());
        Line::new(Blob(record.key.clone()), Some(value), None, None).write(&mut line);
        written = print_json_lines(&mut out, is_shown, &order.pass(&record.key, line));
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    written.and_then(|()| print_json_lines(&mut out, is_shown, &order.held)).and_then(|()| out.flush())?;
    read?;
    ringkeep_client::vouch_for_output();
    Ok(())
}

/// In the order of their IDs, the records could pass for an export that was cut short. So the first goes last, unless
/// its key comes again: a key's lines keep their order, since an import stores the last.
#[derive(Default)]
struct FirstLast {
    key: Option<Vec<u8>>,
    held: Vec<u8>,
}

impl FirstLast {
    /// Returns the lines to print now.
    fn pass(&mut self, key: &[u8], line: Vec<u8>) -> Vec<u8> {
        match &self.key {
            None => {
                *self = FirstLast { key: Some(key.into()), held: line };
                Vec::new()
            }
            Some(first) if first == key => [std::mem::take(&mut self.held), line].concat(),
            Some(_) => line,
        }
    }
}

#[test]
fn the_lines_leave_the_order_of_an_export_and_each_key_keeps_its_own() {
    let print = |lines: &[&str]| {
        let mut order = FirstLast::default();
        let printed =
            Vec::from_iter(lines.iter().flat_map(|&line| order.pass(&line.as_bytes()[..1], line.into())));
        [printed, order.held].concat()
    };
    assert_eq!(print(&["a1", "b1", "c1"]), b"b1c1a1");
    assert_eq!(print(&["a1", "b1", "a2", "b2", "a3"]), b"b1a1a2b2a3");
}

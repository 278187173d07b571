//! Rings whose hosts run short of processor time. A measurement fails if the ring is not right again at its end.

use clap::Parser;
use ringkeep_sim::Checked;
use ringkeep_sim::scale::{Options, Report, measure};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: Options,
}

fn run(arguments: &str) -> Checked<Report> {
    let common = "scale --records 2000 --churn none --warm-up 1".split(' ');
    let report = measure(&Command::parse_from(common.chain(arguments.split(' '))).options)?;
    assert_eq!(report.faults, [""; 0]);
    Ok(report)
}

#[test]
fn repair_does_not_feed_on_itself_when_a_cut_heals() -> Checked {
    let report = run("--nodes 1600 --hosts 16 --cores 1 --rate 300 --cut 2 --cut-for 8 --seconds 12")?;
    assert!(report.recovery.replicas_right_after_s < Some(60.0));
    Ok(())
}

//! The client commands as processes: against real rings, and against a stand-in node that fails on cue.

mod against_faults;
mod against_rings;
mod archives;
mod backups;
mod caps;
mod chains;
mod following;
mod kept_backups;
mod late_writes;
mod later_edits;
mod leaving;
mod misreading;
mod other_rings;
mod outages;
mod pipes;
mod proxies;
mod relays;
mod ring;
mod shell;
mod sorting;
mod stand_in;

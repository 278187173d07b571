//! The faults of a day. Most are aimed at a hot key's orderer.

use std::cmp::Reverse;

use clap::ValueEnum;

use super::homes::{Homes, Shape};
use crate::network::region_of;
use crate::{Checked, Cut, Line, MS, Machine, Micros, SECOND, pick};

const CUT_TIME: Micros = 30 * SECOND;
const BAD_TIME: Micros = 24 * SECOND;
const SPELL: Micros = 3 * SECOND;
const US_EAST: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mishap {
    Calm,
    /// A crash, and a start 10 s later
    Kill,
    /// A clean shutdown, and a start 3 s later
    Restart,
    /// Two crash for 15 s
    Power,
    /// One dies, and a newcomer joins
    Death,
    /// Syncs take up to 0.1, 0.5 or 1.5 s, in spells
    Card,
    /// The household's upload leaves 1 Mbit/s, behind a queue of 0.4 s, with 3% loss
    Upload,
    /// 30% shut down for 35 s, 4 s apart
    Night,
    /// Six join in 9 s
    Storm,
    /// us-east is cut off for 30 s
    Region,
    /// The region with most of a hot key's members is cut off, and 3 s later one of the rest has such an upload
    Bare,
    /// The same, with such syncs in place of the upload
    BareCard,
    /// In a busy ring of 14, three of a hot key's members are cut off just as a fourth has such an upload
    BareBusy,
}

impl Mishap {
    pub(super) fn shape(self) -> Shape {
        if self == Mishap::BareBusy { Shape::BUSY } else { Shape::USUAL }
    }
}

impl Homes {
    pub fn suffer(&mut self, mishap: Mishap) -> Checked {
        let members = self.line_up(0);
        let (orderer, mut others) = (members[0], self.ring.world.select(Machine::is_ready));
        others.retain(|m| *m != orderer);
        self.rng.shuffle(&mut others);
        let region = |homes: &Homes, m: usize| region_of(homes.ring.world.machines[m].contact.addr);
        match mishap {
            Mishap::Calm => Ok(()),
            Mishap::Kill => self.crash_for(&[orderer], 10 * SECOND),
            Mishap::Power => self.crash_for(&[orderer, others[0]], 15 * SECOND),
            Mishap::Restart => {
                let since = self.ring.world.now;
                self.ring.world.shut_down(orderer);
                while self.ring.world.machines[orderer].is_running() {
                    self.serve_for(100 * MS)?;
                }
                self.serve_for(SPELL)?;
                self.bring_back(&[orderer], since)
            }
            Mishap::Death => {
                self.away.push((orderer, self.ring.world.now..Micros::MAX));
                self.ring.world.destroy(orderer);
                self.serve_for(4 * SECOND)?;
                self.welcome(15 * SECOND)
            }
            Mishap::Card => self.wear_card(orderer),
            Mishap::Upload => self.upload_beside(orderer),
            Mishap::Night => self.night([&[orderer], &others[..6]].concat()),
            Mishap::Storm => {
                (0..6).try_for_each(|_| self.welcome(1_500 * MS))?;
                self.serve_for(10 * SECOND)
            }
            Mishap::Region => self.cut_off(self.homes_in(US_EAST), |_| Ok(())),
            Mishap::BareBusy => {
                let members = self.members(0);
                self.cut_off(members[..3].to_vec(), |homes| homes.upload_beside(members[3]))
            }
            Mishap::Bare | Mishap::BareCard => {
                let regions = || members.iter().map(|m| region(self, *m));
                let chief = regions().min_by_key(|it| Reverse(regions().filter(|other| other == it).count()));
                let slow = *members.iter().find(|m| Some(region(self, **m)) != chief).expect("zones differ");
                let spoil = if mishap == Mishap::Bare { Homes::upload_beside } else { Homes::wear_card };
                self.cut_off(self.homes_in(chief.expect("it has members")), |homes| {
                    homes.serve_for(SPELL)?;
                    spoil(homes, slow)
                })
            }
        }
    }

    fn crash_for(&mut self, machines: &[usize], time: Micros) -> Checked {
        let since = self.ring.world.now;
        machines.iter().for_each(|m| self.ring.world.crash(*m));
        self.serve_for(time)?;
        self.bring_back(machines, since)
    }

    fn bring_back(&mut self, machines: &[usize], since: Micros) -> Checked {
        machines.iter().for_each(|m| self.ring.restart_if_stopped(*m));
        while machines.iter().any(|m| !self.ring.world.machines[*m].is_ready()) {
            self.serve_for(100 * MS)?;
        }
        self.away.extend(machines.iter().map(|m| (*m, since..self.ring.world.now)));
        Ok(())
    }

    fn welcome(&mut self, time: Micros) -> Checked {
        let newcomer = self.ring.join();
        self.furnish(newcomer);
        self.serve_for(time)
    }

    fn night(&mut self, machines: Vec<usize>) -> Checked {
        let (began, gap, length) = (self.ring.world.now, 4 * SECOND, 35 * SECOND);
        for m in &machines {
            self.ring.world.shut_down(*m);
            self.serve_for(gap)?;
        }
        for (since, m) in (began..).step_by(gap as usize).zip(machines) {
            self.serve_for((since + length).saturating_sub(self.ring.world.now))?;
            self.bring_back(&[m], since)?;
        }
        Ok(())
    }

    fn wear_card(&mut self, m: usize) -> Checked {
        let (now, before) = (self.ring.world.now, self.ring.world.machines[m].sync_extra);
        self.hurt.push((m, now..now + BAD_TIME));
        for _ in 0..BAD_TIME / SPELL {
            self.ring.world.machines[m].sync_extra = pick(&mut self.rng, &[100, 500, 1_500]) * MS;
            self.serve_for(SPELL)?;
        }
        self.ring.world.machines[m].sync_extra = before;
        Ok(())
    }

    fn upload_beside(&mut self, m: usize) -> Checked {
        let world = &mut self.ring.world;
        let before = world.machines[m].uplink.as_ref().map_or(0.0, |uplink| uplink.mbit_s);
        self.hurt.push((m, world.now..world.now + BAD_TIME));
        world.set_uplink(m, 1.0);
        world.set_line(m, Line::Faint(0.03, 400 * MS));
        self.serve_for(BAD_TIME)?;
        self.ring.world.set_uplink(m, before);
        self.ring.world.set_line(m, Line::Good);
        Ok(())
    }

    fn homes_in(&self, region: usize) -> Vec<usize> {
        self.ring.world.select(|it| region_of(it.contact.addr) == region)
    }

    fn cut_off(&mut self, inside: Vec<usize>, meanwhile: impl FnOnce(&mut Homes) -> Checked) -> Checked {
        let world = &mut self.ring.world;
        let time = world.now..world.now + CUT_TIME;
        self.away.extend(inside.iter().map(|m| (*m, time.clone())));
        world.cuts.push(Cut::Apart(inside));
        meanwhile(self)?;
        self.serve_for(time.end - self.ring.world.now)?;
        self.ring.world.cuts.clear();
        Ok(())
    }
}

//! The commands, and what those that touch keys ask of the ring.

use bytes::Bytes;
use ringkeep_core::{Change, Condition, Write};
use smallvec::{SmallVec, smallvec};

use super::reply::{Reply, SYNTAX_ERROR, Shape, quote};
use super::scan::Scan;
use super::session::Session;
use crate::access::Right;
use crate::sequencer::Action;
use crate::service::{check_key, write};

pub(super) enum Plan {
    Reply(Reply),
    Keys(Shape, SmallVec<[Action; 1]>),
    Scan(Scan),
    /// Sends the reply, and then closes the connection.
    Quit(Reply),
}

type Planned = Result<Plan, Reply>;

enum Handler {
    /// Its first argument is a key.
    Key(fn(&[Bytes]) -> Planned),
    /// All its arguments are keys.
    Keys(fn(&[Bytes]) -> Planned),
    Other(fn(&mut Session, &[Bytes]) -> Planned),
}

pub(super) struct Command {
    pub name: &'static str,
    /// As Redis counts it: the name is included, and a negative number is a minimum.
    arity: i64,
    pub needs: Right,
    handler: Handler,
}

const fn command(name: &'static str, arity: i64, needs: Right, handler: Handler) -> Command {
    Command { name, arity, needs, handler }
}

pub(super) static COMMANDS: &[Command] = {
    use Handler::{Key, Keys, Other};
    use Right::{None, Read, Write};
    &[
        command("get", 2, Read, Key(|args| gets(Shape::Value, args))),
        command("set", -3, Write, Key(set)),
        command("del", -2, Write, Keys(deletes)),
        command("unlink", -2, Write, Keys(deletes)),
        command("exists", -2, Read, Keys(|args| gets(Shape::CountFound, args))),
        command("mget", -2, Read, Keys(|args| gets(Shape::Values, args))),
        command("strlen", 2, Read, Key(|args| gets(Shape::Length, args))),
        command("type", 2, Read, Key(|args| gets(Shape::Type, args))),
        command(
            "setnx",
            3,
            Write,
            Key(|args| one(Shape::CountApplied, args, put(args), Some(Condition::Absent))),
        ),
        command("getset", 3, Write, Key(|args| one(Shape::Previous, args, put(args), Option::None))),
        command("getdel", 2, Write, Key(|args| one(Shape::Previous, args, Change::Delete, Option::None))),
        command("delifeq", 3, Write, Key(delete_if_equal)),
        command("delex", -2, Write, Key(delete_on_condition)),
        command("scan", -2, Read, Other(|_, args| Scan::parse(&args[0], &args[1..]).map(Plan::Scan))),
        command("ping", -1, Read, Other(Session::ping)),
        command("echo", 2, Read, Other(Session::ping)),
        command("auth", -2, None, Other(Session::auth)),
        command("hello", -1, None, Other(Session::hello)),
        command("select", 2, Read, Other(Session::select)),
        command("client", -2, Read, Other(Session::client)),
        command("command", -1, Read, Other(Session::command)),
        command("config", -2, Read, Other(Session::config)),
        command("info", -1, Read, Other(Session::info)),
        command("reset", 1, None, Other(Session::reset)),
        command("quit", -1, None, Other(Session::quit)),
    ]
};

impl Command {
    pub fn find(name: &[u8]) -> Option<&'static Command> {
        COMMANDS.iter().find(|command| name.eq_ignore_ascii_case(command.name.as_bytes()))
    }

    pub fn plan(&self, session: &mut Session, args: &[Bytes]) -> Planned {
        let count = args.len() as i64 + 1;
        if count != self.arity && !(self.arity < 0 && count >= -self.arity) {
            return Err(wrong_arity(self.name));
        }
        match self.handler {
            Handler::Key(plan) | Handler::Keys(plan) => plan(args),
            Handler::Other(plan) => plan(session, args),
        }
    }

    /// Its entry in the reply to `COMMAND`.
    pub fn describe(&self) -> Reply {
        let (first_key, last_key) = match self.handler {
            Handler::Key(_) => (1, 1),
            Handler::Keys(_) => (1, -1),
            Handler::Other(_) => (0, 0),
        };
        let flag = match self.needs {
            Right::None => "no_auth",
            Right::Read => "readonly",
            Right::Write => "write",
        };
        let head =
            [Reply::text(self.name), Reply::Integer(self.arity), Reply::Array(vec![Reply::Simple(flag)])];
        let keys = [first_key, last_key, first_key].map(Reply::Integer);
        // Its categories, tips, key specifications and subcommands.
        let extras = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
        Reply::Array(head.into_iter().chain(keys).chain(extras).collect())
    }
}

pub(super) fn wrong_arity(name: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
}

/// The reply to a command that is not in [`COMMANDS`].
pub(super) fn refuse(name: &[u8]) -> Reply {
    let reason = match &name.to_ascii_lowercase()[..] {
        b"mset" | b"msetnx" | b"rename" | b"renamenx" | b"copy" => {
            "nothing is atomic across keys; pipeline a command for each key"
        }
        b"multi" => {
            "nothing is atomic across keys; use a plain pipeline (redis-py: transaction=False). \
             No command will run until EXEC or DISCARD"
        }
        b"watch" | b"unwatch" | b"incr" | b"incrby" | b"incrbyfloat" | b"decr" | b"decrby" | b"append"
        | b"setrange" => "use GET, and then SET with IFEQ",
        b"setex" | b"psetex" | b"getex" | b"expire" | b"pexpire" | b"expireat" | b"pexpireat"
        | b"persist" | b"ttl" | b"pttl" => NO_EXPIRY,
        b"keys" | b"dbsize" | b"randomkey" | b"flushdb" | b"flushall" => {
            "no node sees the whole ring; use SCAN"
        }
        _ => {
            return Reply::error(format!(
                "ERR unknown command {}; COMMAND LIST names those here",
                quote(name)
            ));
        }
    };
    unsupported(name, reason)
}

const NO_EXPIRY: &str = "records never expire";

pub(super) fn unsupported(name: &[u8], reason: &str) -> Reply {
    Reply::error(format!("ERR {} is not supported: {reason}", quote(name)))
}

/// Copies an argument, so that whoever keeps it doesn't pin the connection's whole buffer.
fn detach(arg: &[u8]) -> Bytes {
    Bytes::copy_from_slice(arg)
}

fn put(args: &[Bytes]) -> Change {
    Change::Put(detach(&args[1]))
}

fn each_key(shape: Shape, keys: &[Bytes], action: impl Fn(Bytes) -> Action) -> Planned {
    keys.iter().try_for_each(|key| check_key(key))?;
    Ok(Plan::Keys(shape, keys.iter().map(|key| action(detach(key))).collect()))
}

fn gets(shape: Shape, keys: &[Bytes]) -> Planned {
    each_key(shape, keys, Action::Get)
}

fn deletes(keys: &[Bytes]) -> Planned {
    each_key(Shape::CountDeleted, keys, |key| Action::Write(write(key, Change::Delete, Vec::new())))
}

fn delete_if_equal(args: &[Bytes]) -> Planned {
    one(Shape::CountApplied, args, Change::Delete, Some(Condition::ValueIs(detach(&args[1]))))
}

fn delete_on_condition(args: &[Bytes]) -> Planned {
    match args {
        [_] => deletes(args),
        [key, option, value] => match &option.to_ascii_lowercase()[..] {
            b"ifeq" => delete_if_equal(&[key.clone(), value.clone()]),
            b"ifne" | b"ifdeq" | b"ifdne" => Err(unsupported(option, "use IFEQ")),
            _ => Err(SYNTAX_ERROR),
        },
        _ => Err(wrong_arity("delex")),
    }
}

fn one(shape: Shape, args: &[Bytes], change: Change, condition: Option<Condition>) -> Planned {
    check_key(&args[0])?;
    let write = write(detach(&args[0]), change, Vec::from_iter(condition));
    Ok(Plan::Keys(
        shape,
        smallvec![Action::Write(Write { wants_previous: shape == Shape::Previous, ..write })],
    ))
}

fn set(args: &[Bytes]) -> Planned {
    let (mut shape, mut condition) = (Shape::OkIfApplied, None);
    let mut options = args[2..].iter();
    while let Some(option) = options.next() {
        let wanted = match &option.to_ascii_lowercase()[..] {
            b"nx" => Condition::Absent,
            b"xx" => Condition::Present,
            b"ifeq" => Condition::ValueIs(detach(options.next().ok_or(SYNTAX_ERROR)?)),
            b"get" => {
                shape = Shape::Previous;
                continue;
            }
            b"keepttl" => continue,
            b"ex" | b"px" | b"exat" | b"pxat" => return Err(unsupported(option, NO_EXPIRY)),
            b"ifne" | b"ifdeq" | b"ifdne" => return Err(unsupported(option, "use IFEQ")),
            _ => return Err(SYNTAX_ERROR),
        };
        if *condition.get_or_insert_with(|| wanted.clone()) != wanted {
            return Err(SYNTAX_ERROR);
        }
    }
    one(shape, args, put(args), condition)
}

//! The table of commands, and who may run which.

use bytes::Bytes;
use ringkeep_core::{Change, Condition, Failure};

use super::keys::{delete_if_equal, delete_on_condition, deletes, gets, one, plain_set_refusal, put, set};
use super::parser::Parsed;
use super::plan::{NO_EXPIRY, Plan, Planned, unsupported, wrong_arity};
use super::reply::{OK, Reply, Shape, quote};
use super::scan::Scan;
use super::session::Session;
use super::sets::{self, Question};
use crate::permit::Right;

enum Handler {
    /// Its first argument is a key.
    Key(fn(&[Bytes]) -> Planned),
    /// All its arguments are keys.
    Keys(fn(&[Bytes]) -> Planned),
    Other(fn(&mut Session, &[Bytes]) -> Planned),
}

struct Command {
    name: &'static str,
    /// As Redis counts it: the name is included, and a negative number is a minimum.
    arity: i64,
    needs: Right,
    handler: Handler,
}

const fn command(name: &'static str, arity: i64, needs: Right, handler: Handler) -> Command {
    Command { name, arity, needs, handler }
}

static COMMANDS: &[Command] = {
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
        command("incr", 2, Write, Key(|args| sets::increment(args, 1))),
        command("incrby", 3, Write, Key(|args| sets::increment(args, 1))),
        command("decr", 2, Write, Key(|args| sets::increment(args, -1))),
        command("decrby", 3, Write, Key(|args| sets::increment(args, -1))),
        command("sadd", -3, Write, Key(|args| sets::change_members(args, true))),
        command("srem", -3, Write, Key(|args| sets::change_members(args, false))),
        command("smembers", 2, Read, Key(|args| Question::Members.about(&args[0]))),
        command("sismember", 3, Read, Key(|args| Question::Has(args[1].to_vec()).about(&args[0]))),
        command("scard", 2, Read, Key(|args| Question::Count.about(&args[0]))),
        command("sscan", -3, Read, Key(sets::scan)),
        command("scan", -2, Read, Other(|_, args| Scan::parse(&args[0], &args[1..]).map(Plan::Scan))),
        command("ping", -1, Read, Other(Session::ping)),
        command("echo", 2, Read, Other(Session::ping)),
        command("auth", -2, None, Other(Session::auth)),
        command("hello", -1, None, Other(Session::hello)),
        command("select", 2, Read, Other(Session::select)),
        command("readonly", 1, Read, Other(|session, _| session.allow_age(true))),
        command("readwrite", 1, Read, Other(|session, _| session.allow_age(false))),
        command("client", -2, Read, Other(Session::client)),
        command("command", -1, Read, Other(describe_commands)),
        command("config", -2, Read, Other(Session::config)),
        command("info", -1, Read, Other(Session::info)),
        command("reset", 1, None, Other(Session::reset)),
        command("quit", -1, None, Other(Session::quit)),
    ]
};

impl Command {
    fn find(name: &[u8]) -> Option<&'static Command> {
        COMMANDS.iter().find(|command| name.eq_ignore_ascii_case(command.name.as_bytes()))
    }

    fn plan(&self, session: &mut Session, args: &[Bytes]) -> Planned {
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
    fn describe(&self) -> Reply {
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

pub(super) fn plan(session: &mut Session, parsed: Parsed<'_>) -> Plan {
    session.follow_credentials();
    match parsed {
        Parsed::Command(words) => dispatch(session, &words[0], &words[1..]).unwrap_or_else(Plan::Reply),
        Parsed::PlainSetTooLong => Plan::Reply(plain_set_refusal(Failure::ValueLength)),
        Parsed::ArgumentTooLong => Plan::Reply(Failure::ValueLength.into()),
        Parsed::CommandTooLong => Plan::Reply(Reply::error("LIMIT the command is too long; split it up")),
    }
}

fn dispatch(session: &mut Session, name: &[u8], args: &[Bytes]) -> Planned {
    let is = |word: &str| name.eq_ignore_ascii_case(word.as_bytes());
    // A web page can make a browser send HTTP here, with commands in its body.
    if is("post") || is("host:") {
        session.service.metrics.denied.inc();
        return Ok(Plan::Quit(Reply::error("ERR this port speaks the Redis protocol, not HTTP")));
    }
    let command = Command::find(name);
    if command.map_or(Right::Read, |command| command.needs) > session.permit.right {
        session.service.metrics.denied.inc();
        return Err(Reply::error(match session.permit.right {
            Right::None => "NOAUTH Authentication required.".to_owned(),
            _ => format!("NOPERM {}", session.credentials.tokens.why_read_only()),
        }));
    }
    if is("exec") || is("discard") {
        return match (std::mem::take(&mut session.in_refused_transaction), is("exec")) {
            (true, true) => {
                Err(Reply::error("EXECABORT Transaction discarded because MULTI is not supported."))
            }
            (true, false) => Ok(Plan::Reply(OK)),
            (false, true) => Err(Reply::error("ERR EXEC without MULTI")),
            (false, false) => Err(Reply::error("ERR DISCARD without MULTI")),
        };
    }
    if session.in_refused_transaction && !is("quit") && !is("reset") {
        return Err(Reply::error("NOTRUN because MULTI is not supported; send DISCARD"));
    }
    session.in_refused_transaction = is("multi");
    let mut plan = command.ok_or_else(|| refuse(name))?.plan(session, args)?;
    if let Some(max_age) = session.max_age {
        plan.allow_age(max_age)?;
    }
    let admitted = match &mut plan {
        Plan::Keys(_, actions) => actions.iter_mut().try_for_each(|action| session.permit.admit(action)),
        Plan::Set(_, get) => session.permit.admit(get),
        Plan::Scan(scan) => session.permit.check(&scan.prefix()),
        Plan::Reply(_) | Plan::Quit(_) => Ok(()),
    };
    admitted.map_err(|confined| Reply::error(format!("NOPERM {confined}")))?;
    match plan {
        Plan::Keys(..) | Plan::Set(..) | Plan::Scan(_) if session.wants_other_database => {
            Err(Reply::error("NOTRUN because SELECT was refused; there is only database 0"))
        }
        plan => Ok(plan),
    }
}

fn describe_commands(_: &mut Session, args: &[Bytes]) -> Planned {
    let subcommand = args.first().map_or(b"info".to_vec(), |word| word.to_ascii_lowercase());
    Ok(Plan::Reply(match (&subcommand[..], args.get(1..).unwrap_or_default()) {
        (b"info", []) => Reply::Array(COMMANDS.iter().map(Command::describe).collect()),
        (b"info", names) if names.len() <= COMMANDS.len() => Reply::Array(
            names.iter().map(|name| Command::find(name).map_or(Reply::Null, Command::describe)).collect(),
        ),
        (b"list", []) => Reply::Array(COMMANDS.iter().map(|command| Reply::text(command.name)).collect()),
        (b"count", []) => Reply::Integer(COMMANDS.len() as i64),
        // Refused DOCS, redis-cli uses the help that it was built with.
        _ => unsupported(&subcommand, "COMMAND takes INFO, LIST and COUNT"),
    }))
}

/// The reply to a command that is not in [`COMMANDS`].
fn refuse(name: &[u8]) -> Reply {
    let reason = match &name.to_ascii_lowercase()[..] {
        b"mset" | b"msetnx" | b"rename" | b"renamenx" | b"copy" => {
            "nothing is atomic across keys; pipeline a command for each key"
        }
        b"multi" => {
            "nothing is atomic across keys; use a plain pipeline (redis-py: transaction=False). \
             No command will run until EXEC or DISCARD"
        }
        b"watch" | b"unwatch" | b"incrbyfloat" | b"append" | b"setrange" => "use GET, and then SET with IFEQ",
        b"setex" | b"psetex" | b"getex" | b"expire" | b"pexpire" | b"expireat" | b"pexpireat"
        | b"persist" | b"ttl" | b"pttl" => NO_EXPIRY,
        b"keys" | b"dbsize" | b"randomkey" | b"flushdb" | b"flushall" => {
            "no node sees the whole ring; use SCAN"
        }
        _ => {
            return Reply::error(format!(
                "UNSUPPORTED unknown command {}; COMMAND LIST names those here",
                quote(name)
            ));
        }
    };
    unsupported(name, reason)
}

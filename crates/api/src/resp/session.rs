//! A connection's settings, and the commands that touch no key.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use bytes::Bytes;

use super::glob::{check_len, glob_matches};
use super::parser::parse_number;
use super::plan::{Plan, Planned, unsupported, wrong_arity};
use super::reply::{Dialect, OK, Reply, SYNTAX_ERROR, quote};
use crate::credentials::Credentials;
use crate::permit::{Permit, Right};
use crate::service::Service;

/// The Redis release whose replies these follow. Clients choose their features by it, and it brought `IFEQ`.
const REDIS_VERSION: &str = "8.4.0";
const NAME_LEN_MAX: usize = 256;
/// What Redis's settings would say of a store that syncs every write and evicts nothing.
const SETTINGS: [(&str, &str); 5] = [
    ("save", ""),
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
];

pub(super) struct Session {
    pub service: Arc<Service>,
    pub dialect: Dialect,
    pub permit: Arc<Permit>,
    /// What `permit` was judged by, and from. A token that is withdrawn ends the rights of those who logged in with it.
    pub credentials: Arc<Credentials>,
    token: Option<Vec<u8>>,
    is_owner: bool,
    id: i64,
    name: Option<Bytes>,
    /// Clients send a transaction whole, without waiting to hear that `MULTI` was refused.
    pub in_refused_transaction: bool,
    /// Some clients go on after a refused `SELECT`, and would take the one database for their own.
    pub wants_other_database: bool,
    /// Whether it may be go-redis, which names itself only in some releases and settings.
    pub may_resend_pipelines: bool,
    pub is_go_redis: bool,
    /// What its reads allow, from `READONLY` to `READWRITE`.
    pub max_age: Option<Duration>,
}

impl Session {
    pub fn new(service: Arc<Service>, is_owner: bool) -> Session {
        static NEXT_ID: AtomicI64 = AtomicI64::new(1);
        let credentials = Arc::clone(&service.credentials.get());
        Session {
            dialect: Dialect::Resp2,
            permit: credentials.tokens.permit_of(None, is_owner),
            credentials,
            token: None,
            is_owner,
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            name: None,
            in_refused_transaction: false,
            wants_other_database: false,
            may_resend_pipelines: true,
            is_go_redis: false,
            max_age: None,
            service,
        }
    }

    pub fn follow_credentials(&mut self) {
        let current = self.service.credentials.get();
        if !Arc::ptr_eq(&current, &self.credentials) {
            self.credentials = Arc::clone(&current);
            self.permit = current.tokens.permit_of(self.token.as_deref(), self.is_owner);
        }
    }

    pub fn ping(&mut self, args: &[Bytes]) -> Planned {
        match args {
            [] => Ok(Plan::Reply(Reply::Simple("PONG"))),
            [message] => Ok(Plan::Reply(Reply::text(message.to_vec()))),
            _ => Err(wrong_arity("ping")),
        }
    }

    pub fn auth(&mut self, args: &[Bytes]) -> Planned {
        match args {
            [_] if !self.credentials.tokens.are_needed() => {
                return Err(Reply::error("ERR AUTH <password> called without any password configured"));
            }
            [token] => self.log_in(b"default", token)?,
            [user, token] => self.log_in(user, token)?,
            _ => return Err(SYNTAX_ERROR),
        }
        Ok(Plan::Reply(OK))
    }

    fn log_in(&mut self, user: &[u8], token: &[u8]) -> Result<(), Reply> {
        let permit = self.credentials.tokens.permit_of(Some(token), self.is_owner);
        if user != b"default" || permit.right == Right::None {
            self.service.metrics.denied.inc();
            return Err(Reply::error("WRONGPASS invalid username-password pair or user is disabled."));
        }
        (self.permit, self.token) = (permit, Some(token.to_vec()));
        Ok(())
    }

    pub fn hello(&mut self, args: &[Bytes]) -> Planned {
        let dialect = match args.first().map(|version| parse_number::<i64>(version)) {
            None => self.dialect,
            Some(Some(2)) => Dialect::Resp2,
            Some(Some(3)) => Dialect::Resp3,
            Some(Some(_)) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            Some(None) => return Err(Reply::error("ERR Protocol version is not an integer or out of range")),
        };
        let mut options = args.get(1..).unwrap_or_default();
        while let [option, rest @ ..] = options {
            options = match (&option.to_ascii_lowercase()[..], rest) {
                (b"auth", [user, token, rest @ ..]) => self.log_in(user, token).map(|()| rest)?,
                (b"setname", [name, rest @ ..]) => self.set_name(name).map(|()| rest)?,
                _ => return Err(Reply::error(format!("ERR Syntax error in HELLO option {}", quote(option)))),
            };
        }
        if self.permit.right == Right::None {
            return Err(Reply::error("NOAUTH send AUTH first, or HELLO <version> AUTH default <token>"));
        }
        self.dialect = dialect;
        Ok(Plan::Reply(Reply::Map(vec![
            ("server", Reply::text("ringkeep")),
            ("version", Reply::text(REDIS_VERSION)),
            ("proto", Reply::Integer(dialect as i64)),
            ("id", Reply::Integer(self.id)),
            ("mode", Reply::text("standalone")),
            ("role", Reply::text("master")),
            ("modules", Reply::Array(Vec::new())),
        ])))
    }

    fn set_name(&mut self, name: &[u8]) -> Result<(), Reply> {
        if name.len() > NAME_LEN_MAX || !name.iter().all(u8::is_ascii_graphic) {
            return Err(Reply::error(format!(
                "ERR a name is up to {NAME_LEN_MAX} printable bytes, with no spaces"
            )));
        }
        self.name = (!name.is_empty()).then(|| Bytes::copy_from_slice(name));
        Ok(())
    }

    pub fn select(&mut self, args: &[Bytes]) -> Planned {
        let database = parse_number::<i64>(&args[0]);
        self.wants_other_database = database != Some(0);
        match database {
            Some(0) => Ok(Plan::Reply(OK)),
            Some(_) => Err(Reply::error("ERR DB index is out of range")),
            None => Err(Reply::error("ERR value is not an integer or out of range")),
        }
    }

    pub fn allow_age(&mut self, allows: bool) -> Planned {
        self.max_age = allows.then_some(self.service.resp_max_age);
        Ok(Plan::Reply(OK))
    }

    pub fn client(&mut self, args: &[Bytes]) -> Planned {
        Ok(Plan::Reply(match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
            (b"setname", [name]) => self.set_name(name).map(|()| OK)?,
            (b"getname", []) => self.name.clone().map_or(Reply::Null, Reply::Bulk),
            (b"setinfo", [attribute, value]) => {
                if attribute.eq_ignore_ascii_case(b"lib-name") {
                    self.is_go_redis = value.starts_with(b"go-redis");
                    self.may_resend_pipelines = self.is_go_redis;
                }
                OK
            }
            (b"id", []) => Reply::Integer(self.id),
            _ => unsupported(
                &args[0],
                "CLIENT takes SETNAME <name>, GETNAME, SETINFO <attribute> <value> and ID",
            ),
        }))
    }

    pub fn config(&mut self, args: &[Bytes]) -> Planned {
        if !args[0].eq_ignore_ascii_case(b"get") {
            return Err(unsupported(&args[0], "a node's settings are its flags"));
        }
        if args.len() == 1 {
            return Err(wrong_arity("config|get"));
        }
        check_len(args[1..].iter().map(Bytes::len).sum())?;
        let patterns: Vec<_> = args[1..].iter().map(|pattern| pattern.to_ascii_lowercase()).collect();
        let asked = |name: &str| patterns.iter().any(|pattern| glob_matches(pattern, name.as_bytes()));
        let settings = SETTINGS.into_iter().filter(|(name, _)| asked(name));
        Ok(Plan::Reply(Reply::Map(settings.map(|(name, value)| (name, Reply::text(value))).collect())))
    }

    pub fn info(&mut self, _sections: &[Bytes]) -> Planned {
        let report = self.service.node.report();
        Ok(Plan::Reply(Reply::text(format!(
            "# Server\r\nredis_version:{REDIS_VERSION}\r\nredis_mode:standalone\r\nserver_name:ringkeep\r\n\
             ringkeep_version:{}\r\nuptime_in_seconds:{}\r\n\r\n# Persistence\r\nloading:{}\r\n\r\n\
             # Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:0\r\n",
            report.version,
            report.uptime.as_secs(),
            u8::from(!self.service.node.is_ready()),
        ))))
    }

    pub fn reset(&mut self, _: &[Bytes]) -> Planned {
        *self = Session { id: self.id, ..Session::new(self.service.clone(), self.is_owner) };
        Ok(Plan::Reply(Reply::Simple("RESET")))
    }

    pub fn quit(&mut self, _: &[Bytes]) -> Planned {
        Ok(Plan::Quit(OK))
    }
}

//! The ways in which a request fails, and what each says of a write.

use std::time::Duration;

use hyper::StatusCode;
use ringkeep_json::Problem;
use ringkeep_json::tries::NO_TRAILS;

#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    #[error("can't reach a node at {node}: {cause}. {}", cure(cause))]
    Unreachable { node: String, cause: String },
    #[error("{node} gave no answer: {cause}{}", warning(*is_write))]
    Silent { node: String, cause: String, is_write: bool },
    /// By a node.
    #[error("{}{}", problem.detail, if problem.status == 401 { " (pass --token-file, or set RINGKEEP_TOKEN)" } else { "" })]
    Refused { problem: Problem, is_write: bool },
    /// Whatever such a reply says, a node may have had the request.
    #[error("{node} {reply}{}", warning(*is_in_doubt))]
    Foreign { node: String, reply: Foreign, is_in_doubt: bool },
    #[error("the node at {node} is not in a working ring. {why}")]
    Ringless { node: String, why: String },
    #[error("the nodes of --node are in different rings")]
    MixedRings,
    /// Nothing was sent.
    #[error("the node at {node} takes no idempotency keys; run `ringkeep require-version 0.4.0`")]
    TakesNoKeys { node: String },
    #[error("{0}. An earlier try may or may not take effect")]
    Unsettled(Box<HttpError>),
}

/// A reply that is not shown to be a node's answer to the request.
#[derive(Debug, thiserror::Error)]
pub enum Foreign {
    #[error("{}", not_a_node(.0))]
    Unreadable(String),
    #[error("{}", describe_page(*.0))]
    Page(StatusCode),
    #[error("has a proxy that asks for a wait (HTTP {0})")]
    Wait(StatusCode, Duration),
    #[error("has a proxy that refuses a request of {0} bytes (HTTP 413); raise its limit to 8 MiB")]
    TooLarge(usize),
    #[error("gave the reply to an earlier request; turn its proxy's cache off")]
    Cached,
    #[error(
        "gave a reply that was cut short or changed on its way; have its proxy pass replies on as they are"
    )]
    Altered,
    #[error("has a proxy that allows older answers than were asked for; have it set no Ringkeep-Max-Age")]
    MayBeOld,
    #[error(
        "does not show that its replies are a node's. If the node is older than 0.4.1, upgrade it first, with its own \
         release's commands. If it has a proxy, have that cache nothing, and pass every Ringkeep- header both ways"
    )]
    Unmarked,
}

fn warning(is_in_doubt: bool) -> &'static str {
    if is_in_doubt { ". The request may or may not take effect" } else { "" }
}

fn not_a_node(what: &str) -> String {
    format!(
        "does not answer as a Ringkeep node ({what}); --node takes its HTTP address, with https:// if it has TLS"
    )
}

fn describe_page(status: StatusCode) -> String {
    match status.as_u16() {
        401 | 403 | 407 | 408 | 414 | 431 | 500.. => {
            format!("gave a proxy's page (HTTP {status}), and no node's answer")
        }
        _ => not_a_node(&format!("HTTP {status}, from a proxy or another server")),
    }
}

fn cure(cause: &str) -> &'static str {
    if cause.contains("CaUsedAsEndEntity") {
        "The node's certificate is marked as an authority's; make it anew with basicConstraints=CA:FALSE"
    } else if cause.contains("certificate") {
        "Pass the certificate that signed the node's with --ca-file"
    } else if cause.contains("corrupt message") {
        "It does not speak TLS; try http://"
    } else {
        "Is it running? Name another with --node"
    }
}

/// Whether a write that a node gave this status may yet take effect.
pub fn leaves_doubt(status: u16) -> bool {
    !matches!(status, 200..=299 | 400..=499 | 501 | 503)
}

impl HttpError {
    /// That of a node's refusal.
    pub fn status(&self) -> Option<u16> {
        match self {
            HttpError::Refused { problem, .. } => Some(problem.status),
            _ => None,
        }
    }

    pub fn has_code(&self, code: &str) -> bool {
        matches!(self, HttpError::Refused { problem, .. } if problem.code == code)
    }

    /// Whether the node answered, and could not reach the range's quorum.
    pub fn is_unavailable(&self) -> bool {
        self.has_code("unavailable")
    }

    pub fn is_for_lack_of_keys(&self) -> bool {
        matches!(self, HttpError::TakesNoKeys { .. }) || self.has_code(NO_TRAILS)
    }

    pub fn foreign(&self) -> Option<&Foreign> {
        match self {
            HttpError::Foreign { reply, .. } => Some(reply),
            _ => None,
        }
    }

    /// How long a proxy asks to be left alone.
    pub fn wait(&self) -> Option<Duration> {
        match self.foreign()? {
            Foreign::Wait(_, wait) => Some(*wait),
            _ => None,
        }
    }

    pub fn may_be_timeout(&self) -> bool {
        matches!(self, HttpError::Silent { .. })
            || matches!(self.foreign(), Some(Foreign::Page(status)) if matches!(status.as_u16(), 408 | 504..))
    }

    pub fn may_have_applied(&self) -> bool {
        match self {
            HttpError::Silent { is_write, .. } => *is_write,
            HttpError::Refused { problem, is_write } => *is_write && leaves_doubt(problem.status),
            HttpError::Foreign { is_in_doubt, .. } => *is_in_doubt,
            _ => false,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_passing(&self) -> bool {
        match self {
            HttpError::Unreachable { .. } | HttpError::Silent { .. } | HttpError::Ringless { .. } => true,
            HttpError::Refused { problem, .. } => matches!(problem.status, 408 | 503 | 504),
            HttpError::Foreign { reply, .. } => match reply {
                // A proxy shows that its node is down with any status. These blame the request.
                Foreign::Page(status) => !matches!(status.as_u16(), 400..=403 | 407 | 411 | 414 | 415 | 431),
                Foreign::Wait(..) | Foreign::Altered => true,
                Foreign::Unreadable(_)
                | Foreign::TooLarge(_)
                | Foreign::Cached
                | Foreign::MayBeOld
                | Foreign::Unmarked => false,
            },
            HttpError::MixedRings | HttpError::TakesNoKeys { .. } | HttpError::Unsettled(_) => false,
        }
    }
}

//! Flags from a TOML file. The command line comes first, then the environment, then the file.

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction};
use toml::{Spanned, Value};

#[derive(Debug, clap::Args)]
pub struct ConfigFile {
    /// A TOML file of flags, such as `max-upload = 4`. The command line and the environment override it
    #[arg(long, env = "RINGKEEP_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Adds the file's flags to the command line, so that they meet the same checks as any others.
pub fn expand(root: clap::Command, mut arguments: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    let Ok(matches) = root.clone().ignore_errors(true).try_get_matches_from(&arguments) else {
        return Ok(arguments);
    };
    let Some((name, given)) = matches.subcommand() else { return Ok(arguments) };
    let (Some(command), Ok(Some(path))) =
        (root.find_subcommand(name), given.try_get_one::<PathBuf>("config"))
    else {
        return Ok(arguments);
    };
    let text =
        std::fs::read_to_string(path).with_context(|| format!("can't read --config {}", path.display()))?;
    let place =
        |offset: usize| format!("{}, line {}", path.display(), text[..offset].matches('\n').count() + 1);
    let settings: BTreeMap<Spanned<String>, Value> = toml::from_str(&text).map_err(|error| {
        anyhow!("{}: {}", place(error.span().map_or(0, |span| span.start)), error.to_string().trim_end())
    })?;
    let mut added = Vec::new();
    for (key, value) in settings {
        let (place, key) = (place(key.span().start), key.into_inner());
        let long = key.replace('_', "-");
        let Some(flag) =
            command.get_arguments().find(|flag| flag.get_long() == Some(&long) && long != "config")
        else {
            bail!("{place}: {key:?} is not a flag of `ringkeep {name}`; see its --help");
        };
        let source = given.value_source(flag.get_id().as_str());
        if source.is_none_or(|source| source == ValueSource::DefaultValue) {
            added.extend(words(flag, &long, &value).with_context(|| format!("{place}: {key}"))?);
        }
    }
    arguments.splice(2..2, added.into_iter().map(OsString::from));
    Ok(arguments)
}

/// A setting as command-line words. It is checked here, while its line is known.
fn words(flag: &Arg, long: &str, value: &Value) -> anyhow::Result<Vec<String>> {
    let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    ensure!(
        values.len() <= 1 || matches!(flag.get_action(), ArgAction::Append),
        "it takes one value, not a list"
    );
    let mut words = Vec::new();
    for value in values {
        if !flag.get_action().takes_values() {
            let is_set = value.as_bool().context("it must be true or false, with no quotes")?;
            words.extend(is_set.then(|| format!("--{long}")));
            continue;
        }
        let text = match value {
            Value::String(text) => text.clone(),
            Value::Integer(number) => number.to_string(),
            Value::Float(number) => number.to_string(),
            other => bail!("it cannot be a {}", other.type_str()),
        };
        let alone = Arg::new("value")
            .value_parser(flag.get_value_parser().clone())
            .value_delimiter(flag.get_value_delimiter());
        if let Err(error) = clap::Command::new("").arg(alone).try_get_matches_from(["", "--", &text]) {
            bail!(
                "{text:?} is not valid: {}",
                error.source().map_or_else(|| error.kind().to_string(), ToString::to_string)
            );
        }
        words.push(format!("--{long}={text}"));
    }
    Ok(words)
}

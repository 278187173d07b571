//! Flags from a TOML file. The command line comes first, then the environment, then the file.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::parser::ValueSource;
use toml::Value;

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
    let in_file = || format!("--config {}", path.display());
    let text = std::fs::read_to_string(path).with_context(in_file)?;
    let mut added = Vec::new();
    for (key, value) in text.parse::<toml::Table>().with_context(in_file)? {
        let long = key.replace('_', "-");
        let Some(flag) =
            command.get_arguments().find(|flag| flag.get_long() == Some(&long) && long != "config")
        else {
            bail!("{}: {key:?} is not a flag of `ringkeep {name}`; see its --help", in_file());
        };
        if given
            .value_source(flag.get_id().as_str())
            .is_some_and(|source| source != ValueSource::DefaultValue)
        {
            continue;
        }
        for value in value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            match value {
                Value::Boolean(is_set) if !flag.get_action().takes_values() => {
                    added.extend(is_set.then(|| format!("--{long}")));
                }
                Value::String(text) => added.push(format!("--{long}={text}")),
                Value::Integer(number) => added.push(format!("--{long}={number}")),
                Value::Float(number) => added.push(format!("--{long}={number}")),
                other => bail!("{}: {key} cannot be a {}", in_file(), other.type_str()),
            }
        }
    }
    arguments.splice(2..2, added.into_iter().map(OsString::from));
    Ok(arguments)
}

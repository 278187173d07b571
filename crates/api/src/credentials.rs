//! The tokens and the certificate, which can be replaced while the ports serve.

use std::path::Path;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::access::Tokens;
use crate::permit::{Permit, Right};
use crate::{Args, StartError};

/// For a port that other machines can reach, and so can guess at.
const TOKEN_LEN_MIN: usize = 16;

pub(crate) struct Credentials {
    pub tokens: Tokens,
    pub tls: Option<TlsAcceptor>,
}

pub(crate) struct Source {
    pub args: Args,
    pub is_exposed: bool,
}

#[derive(Clone)]
pub(crate) struct Current(Arc<(Source, ArcSwap<Credentials>)>);

impl Source {
    pub fn read(&self) -> Result<Credentials, StartError> {
        Ok(Credentials { tokens: self.read_tokens()?, tls: self.read_tls()? })
    }

    fn read_tokens(&self) -> Result<Tokens, StartError> {
        let (args, token_len_min) = (&self.args, if self.is_exposed { TOKEN_LEN_MIN } else { 1 });
        let mut tokens = Tokens::default();
        for (path, right) in [(&args.token_file, Right::Write), (&args.read_token_file, Right::Read)] {
            let Some(path) = path else { continue };
            tokens.require();
            read_tokens(path, right, token_len_min, &mut tokens)
                .map_err(|cause| StartError::Tokens { path: path.clone(), cause })?;
        }
        Ok(tokens)
    }

    fn read_tls(&self) -> Result<Option<TlsAcceptor>, StartError> {
        let tls = self.args.tls_cert.as_deref().zip(self.args.tls_key.as_deref());
        tls.map(|(chain, key)| read_tls(chain, key)).transpose()
    }
}

impl Current {
    pub fn new(source: Source, first: Credentials) -> Current {
        Current(Arc::new((source, ArcSwap::from_pointee(first))))
    }

    pub fn get(&self) -> Guard<Arc<Credentials>> {
        self.0.1.load()
    }

    /// A bad certificate keeps no token alive, and a bad token file holds no certificate back.
    pub fn reload(&self) -> Result<(), StartError> {
        let ((source, current), old) = (&*self.0, self.get());
        let (mut tokens, tls) = (source.read_tokens(), source.read_tls());
        if let Ok(tokens) = &mut tokens {
            tokens.succeed(&old.tokens);
        }
        current.store(Arc::new(Credentials {
            tokens: tokens.as_ref().unwrap_or(&old.tokens).clone(),
            tls: tls.as_ref().unwrap_or(&old.tls).clone(),
        }));
        tokens.and(tls).map(drop)
    }
}

fn read_tokens(path: &Path, right: Right, len_min: usize, tokens: &mut Tokens) -> Result<(), String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..);
    let mut lines = lines.filter(|(token, _)| !token.is_empty() && !token.starts_with('#')).peekable();
    // That is how the last token is withdrawn.
    if lines.peek().is_none() {
        let cure =
            "to change that, write one to it, such as the output of `openssl rand -hex 32`, and send SIGHUP";
        tracing::warn!("{} has no token, and admits nobody; {cure}", path.display());
    }
    for (text, line) in lines {
        let mut words = text.split_whitespace();
        let token = words.next().unwrap_or_default();
        let permit = Permit::parse(right, words).map_err(|fault| format!("line {line} {fault}"))?;
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("line {line} must be one token of printable ASCII, with no spaces"));
        }
        if token.starts_with("name=") || token.starts_with("prefix=") {
            return Err(format!("line {line} must begin with its token"));
        }
        if token.len() < len_min {
            return Err(format!(
                "line {line} is too short for a port that other machines can reach; \
                 use {len_min} characters or more, such as the output of `openssl rand -hex 32`"
            ));
        }
        if !tokens.grant(token.as_bytes(), permit) {
            return Err(format!(
                "line {line} has a token that is also in --token-file or an earlier line, with other rights; list each once"
            ));
        }
    }
    Ok(())
}

fn read_tls(chain_path: &Path, key_path: &Path) -> Result<TlsAcceptor, StartError> {
    fn blame<E: ToString>(path: &Path) -> impl FnOnce(E) -> StartError {
        move |cause| StartError::Tls { path: path.to_owned(), cause: cause.to_string() }
    }
    let chain =
        CertificateDer::pem_file_iter(chain_path).and_then(Iterator::collect).map_err(blame(chain_path))?;
    let key = PrivateKeyDer::from_pem_file(key_path).map_err(blame(key_path))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(blame(chain_path))?;
    // Redis clients name no protocol.
    config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
    Ok(Arc::new(config).into())
}

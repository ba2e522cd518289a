//! TLS 1.3, with a certificate required of both ends.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use embermesh_trust::read_secret;
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::settings::SettingsError;

pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Tls").finish_non_exhaustive()
    }
}

impl Tls {
    pub fn load(certificate: &Path, key: &Path, authorities: &Path) -> Result<Self, SettingsError> {
        let chain = read_certificates(certificate)?;
        let secret = PrivateKeyDer::from_pem_slice(read_secret(key)?.as_bytes())
            .map_err(|_| SettingsError::new(key, "holds no unencrypted private key in PEM form"))?;
        let mut roots = RootCertStore::empty();
        for root in read_certificates(authorities)? {
            roots.add(root).map_err(|error| SettingsError::new(authorities, error))?;
        }
        #[allow(
            deprecated,
            reason = "the links already use ring; a second provider would only add post-quantum exchange"
        )]
        let provider = Arc::new(crypto::ring::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), provider.clone()).build();
        let verifier = verifier.map_err(|error| SettingsError::new(authorities, error))?;
        let unsuited =
            |error| SettingsError::new(key, format!("cannot be used with {}: {error}", certificate.display()));
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .and_then(|it| it.with_root_certificates(roots).with_client_auth_cert(chain.clone(), secret.clone_key()));
        let server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|it| it.with_client_cert_verifier(verifier).with_single_cert(chain, secret));
        Ok(Self {
            connector: Arc::new(client.map_err(unsuited)?).into(),
            acceptor: Arc::new(server.map_err(unsuited)?).into(),
        })
    }

    pub fn is_name(name: &str) -> bool {
        ServerName::try_from(name).is_ok()
    }

    pub async fn connect(&self, name: &str, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        self.connector.connect(name, stream).await.map(Into::into)
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        self.acceptor.accept(stream).await.map(Into::into)
    }
}

/// The other end's own certificate, which the handshake has traced to one of our authorities.
pub struct Proof(CertificateDer<'static>);

impl Proof {
    pub fn of(stream: &TlsStream<TcpStream>) -> Option<Self> {
        stream.get_ref().1.peer_certificates()?.first().cloned().map(Self)
    }

    pub fn is_for(&self, name: &str) -> bool {
        let parsed = ParsedCertificate::try_from(&self.0).ok().zip(ServerName::try_from(name).ok());
        parsed.is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, SettingsError> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(none) if none.is_empty() => Err(SettingsError::new(path, "holds no certificate in PEM form")),
        other => other.map_err(|error| SettingsError::new(path, error)),
    }
}

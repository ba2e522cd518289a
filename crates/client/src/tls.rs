//! TLS from PEM files, for the node's interface, its bridges and the gateway.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use embermesh_trust::read_secret;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError, RootCertStore,
    ServerConfig, SignatureScheme, version,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use webpki::{EndEntityCert, KeyUsage};

/// Recipes that are still common, such as mosquitto's, make certificates with no extensions.
const HOW_TO_NAME: &str = "sign it again with `openssl x509 -req -extfile FILE`, where FILE has a line such as \
                           `subjectAltName=DNS:hq.example,IP:192.0.2.1`";

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct Unusable {
    pub path: PathBuf,
    pub problem: String,
}

fn unusable(path: &Path, problem: impl ToString) -> Unusable {
    Unusable { path: path.to_owned(), problem: problem.to_string() }
}

fn too_old(whose: &str) -> String {
    format!("{whose} certificate is of X.509 version 1, which can have no subjectAltName; {HOW_TO_NAME}")
}

/// This end's certificate, with its key.
#[derive(Clone)]
pub struct Identity(Arc<SingleCertAndKey>);

impl Identity {
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, Unusable> {
        let chain = read_certificates(certificate)?;
        if matches!(EndEntityCert::try_from(&chain[0]), Err(webpki::Error::UnsupportedCertVersion)) {
            return Err(unusable(certificate, too_old("this")));
        }
        let text = read_secret(key).map_err(|error| unusable(key, error.problem))?;
        let secret = PrivateKeyDer::from_pem_slice(without_bom(text.as_bytes()))
            .map_err(|_| unusable(key, "holds no unencrypted private key in PEM form"))?;
        let pair = CertifiedKey::from_der(chain, secret, &provider())
            .map_err(|error| unusable(key, format!("cannot be used with {}: {error}", certificate.display())))?;
        Ok(Self(Arc::new(pair.into())))
    }
}

/// Whose certificates to believe.
#[derive(Clone, Debug)]
pub struct Authorities {
    listed: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
    other_usage: Option<KeyUsage>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Authorities {
    /// The file may also hold the other end's own self-signed certificate.
    pub fn load(path: &Path) -> Result<Self, Unusable> {
        let authorities = Self::of(read_certificates(path)?);
        let is_whole = authorities.roots.len() == authorities.listed.len();
        is_whole.then_some(authorities).ok_or_else(|| unusable(path, "holds a malformed certificate"))
    }

    pub fn of_system() -> Self {
        Self::of(rustls_native_certs::load_native_certs().certs)
    }

    /// Also accepts a certificate that has this extended key usage, in DER, in place of the usual one.
    pub fn or_for(self, usage: &'static [u8]) -> Self {
        Self { other_usage: Some(KeyUsage::required_if_present(usage)), ..self }
    }

    fn of(listed: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(listed.iter().cloned());
        Self { listed, roots, other_usage: None, algorithms: provider().signature_verification_algorithms }
    }

    fn verify(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
        usual: KeyUsage,
    ) -> Result<(), Error> {
        let for_usage = |usage: KeyUsage| {
            let (algorithms, roots) = (self.algorithms.all, &self.roots.roots);
            EndEntityCert::try_from(own)?.verify_for_usage(algorithms, roots, rest, now, usage, None, None).map(drop)
        };
        match for_usage(usual) {
            Err(_) if self.other_usage.is_some_and(|usage| for_usage(usage).is_ok()) => Ok(()),
            // `openssl req -x509` marks what it makes as an authority. Its dates have been checked by now.
            Err(webpki::Error::CaUsedAsEndEntity) if self.listed.contains(own) => Ok(()),
            Err(webpki::Error::CaUsedAsEndEntity) => Err(CertificateError::UnknownIssuer.into()),
            outcome => outcome.map_err(|error| match error {
                webpki::Error::UnknownIssuer => CertificateError::UnknownIssuer.into(),
                webpki::Error::UnsupportedCertVersion => Error::General(too_old("the other end's")),
                other => CertificateError::Other(OtherError(Arc::new(other))).into(),
            }),
        }
    }
}

/// Speaks TLS 1.3, and shows `identity` if the server asks for one.
pub fn connector(authorities: Authorities, identity: Option<Identity>) -> TlsConnector {
    let config = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&version::TLS13]);
    let config = config.expect("ring has TLS 1.3").dangerous().with_custom_certificate_verifier(Arc::new(authorities));
    Arc::new(match identity {
        Some(identity) => config.with_client_cert_resolver(identity.0),
        None => config.with_no_client_auth(),
    })
    .into()
}

/// Speaks TLS 1.3. Given `authorities`, it requires a certificate of each client.
pub fn acceptor(identity: Identity, authorities: Option<Authorities>) -> TlsAcceptor {
    let config = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&version::TLS13]);
    let config = match (config.expect("ring has TLS 1.3"), authorities) {
        (config, Some(authorities)) => config.with_client_cert_verifier(Arc::new(authorities)),
        (config, None) => config.with_no_client_auth(),
    };
    Arc::new(config.with_cert_resolver(identity.0)).into()
}

/// The two verifiers' traits ask the same of a handshake's signature.
macro_rules! verify_signatures {
    () => {
        verify_signatures!(verify_tls12_signature);
        verify_signatures!(verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
    ($name:ident) => {
        fn $name(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            crypto::$name(message, certificate, signature, &self.algorithms)
        }
    };
}

impl ServerCertVerifier for Authorities {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify(own, rest, now, KeyUsage::server_auth())?;
        match verify_server_name(&ParsedCertificate::try_from(own)?, name) {
            Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext { presented, .. }))
                if presented.is_empty() =>
            {
                let problem = "the other end's certificate has no subjectAltName, and a common name does not count";
                Err(Error::General(format!("{problem}; {HOW_TO_NAME}")))
            }
            outcome => outcome.map(|()| ServerCertVerified::assertion()),
        }
    }
}

impl ClientCertVerifier for Authorities {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(own, rest, now, KeyUsage::client_auth()).map(|()| ClientCertVerified::assertion())
    }
}

#[allow(deprecated, reason = "the links already use ring; a second provider would only add post-quantum exchange")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(crypto::ring::default_provider())
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Unusable> {
    let bytes = std::fs::read(path).map_err(|error| unusable(path, error))?;
    match CertificateDer::pem_slice_iter(without_bom(&bytes)).collect::<Result<Vec<_>, _>>() {
        Ok(none) if none.is_empty() => Err(unusable(path, "holds no certificate in PEM form")),
        other => other.map_err(|error| unusable(path, error)),
    }
}

fn without_bom(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

//! TLS 1.3, with a certificate required of both ends.

use std::path::Path;
use std::{fmt, io};

use embermesh_client::net::Watched;
use embermesh_client::tls::{self, Authorities, Identity, Unusable};
use hardy_bpv7::eid;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use x509_parser::asn1_rs::{Any, FromDer, TaggedExplicit};
use x509_parser::extensions::GeneralName;

/// `id-kp-bundleSecurity`, 1.3.6.1.5.5.7.3.35: the only key usage that RFC 9174 asks a certificate to have.
const BUNDLE_SECURITY: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 35];
/// `id-on-bundleEID`, 1.3.6.1.5.5.7.8.11: the kind of name by which a certificate gives its node's id.
const BUNDLE_EID: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 8, 11];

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
    pub fn load(certificate: &Path, key: &Path, authorities: &Path) -> Result<Self, Unusable> {
        let (identity, authorities) = (Identity::load(certificate, key)?, Authorities::load(authorities)?);
        let authorities = authorities.or_for(BUNDLE_SECURITY);
        Ok(Self {
            connector: tls::connector(authorities.clone(), Some(identity.clone())),
            acceptor: tls::acceptor(identity, Some(authorities)),
        })
    }

    pub fn is_name(name: &str) -> bool {
        ServerName::try_from(name).is_ok()
    }

    pub async fn connect(&self, name: &str, stream: Watched) -> io::Result<TlsStream<Watched>> {
        let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        self.connector.connect(name, stream).await.map(Into::into)
    }

    pub async fn accept(&self, stream: Watched) -> io::Result<TlsStream<Watched>> {
        self.acceptor.accept(stream).await.map(Into::into)
    }
}

/// The other end's own certificate, which the handshake has traced to one of our authorities.
pub struct Proof(CertificateDer<'static>);

impl Proof {
    pub fn of(stream: &TlsStream<Watched>) -> Option<Self> {
        stream.get_ref().1.peer_certificates()?.first().cloned().map(Self)
    }

    pub fn is_for(&self, name: &str) -> bool {
        let parsed = ParsedCertificate::try_from(&self.0).ok().zip(ServerName::try_from(name).ok());
        parsed.is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
    }

    /// RFC 9174, 4.4.4.3: a certificate need name no node, but one that names only others proves nothing for this one.
    pub fn admits(&self, node: &eid::NodeId) -> bool {
        self.nodes().is_some_and(|nodes| nodes.is_empty() || nodes.contains(node))
    }

    /// `None` if its names cannot be read.
    fn nodes(&self) -> Option<Vec<eid::NodeId>> {
        let (_, certificate) = x509_parser::parse_x509_certificate(&self.0).ok()?;
        let names = certificate.subject_alternative_name().ok()?;
        Some(names.iter().flat_map(|it| &it.value.general_names).filter_map(node_named).collect())
    }
}

fn node_named(name: &GeneralName) -> Option<eid::NodeId> {
    match name {
        GeneralName::OtherName(kind, value) if kind.as_bytes() == BUNDLE_EID => {
            // The RFC asks for an IA5String, but some tools can only write UTF-8.
            let (_, text) = TaggedExplicit::<Any, _, 0>::from_der(value).ok()?;
            str::from_utf8(text.into_inner().data).ok()?.parse().ok()
        }
        // The RFC's drafts put it here.
        GeneralName::URI(uri) => uri.parse().ok(),
        _ => None,
    }
}

//! Lets a test play a built-in service on a simulated node.

use std::collections::BTreeMap;

use embermesh_api::{PortMessage, PortRequest, PortSubmission, Refusal, Reply, Request};
use embermesh_bundle::{NodeId, Port};

use super::Harness;

impl Harness {
    pub fn send_on(&mut self, node: u32, port: Port, message: PortSubmission) -> Result<(), Refusal> {
        self.do_on(node, port, PortRequest::Send(message))
    }

    /// What is unacknowledged on the port now. It does not wait.
    pub fn receive_on(&mut self, node: u32, port: Port) -> Vec<PortMessage> {
        match self.call(node, Request::Port(port, PortRequest::Receive { max_messages: usize::MAX, waits: false })) {
            Reply::PortMessages(messages) => messages,
            other => panic!("a request for messages was answered with {other:?}"),
        }
    }

    pub fn acknowledge_on(&mut self, node: u32, port: Port, messages: &[PortMessage]) -> Result<(), Refusal> {
        self.do_on(node, port, PortRequest::Acknowledge(messages.iter().map(|message| message.id).collect()))
    }

    pub fn backlog_on(&mut self, node: u32, port: Port) -> BTreeMap<NodeId, u64> {
        match self.call(node, Request::Port(port, PortRequest::Backlog)) {
            Reply::PortBacklog(backlog) => backlog,
            other => panic!("a request for the backlog was answered with {other:?}"),
        }
    }

    fn do_on(&mut self, node: u32, port: Port, request: PortRequest) -> Result<(), Refusal> {
        match self.call(node, Request::Port(port, request)) {
            Reply::Done => Ok(()),
            Reply::Refused(refusal) => Err(refusal),
            other => panic!("a request on a port was answered with {other:?}"),
        }
    }
}

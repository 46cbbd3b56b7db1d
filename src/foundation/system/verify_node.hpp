#pragma once

#include <boost/asio/ssl/verify_context.hpp>
#include <functional>
#include <string>

namespace comove {

/// The check that a caller makes of a node at `host`, after the chain of its certificate.
///
/// An authority that `comove plan` made has signed one certificate, which all nodes share, so that
/// certificate proves a node of the cluster at any address, and a machine can join with it. A
/// certificate from any other authority must name the host.
///
/// Such an authority signs nothing in advance, so a start in the future shows only a slow clock,
/// and is let pass.
std::function<bool(bool, boost::asio::ssl::verify_context&)> verify_node(const std::string& host);

}  // namespace comove

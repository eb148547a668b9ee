// The part of Channel that exchanges hellos and authenticates the peer.

#include <fmt/format.h>

#include "protocol/authorization.h"
#include "protocol/channel.h"

namespace petal {
namespace {

Status MakeRoleError(const std::string& actual_role, pb::Role expected_role) {
  return absl::UnauthenticatedError(fmt::format(
      "the node is a {} server, not a {} server; check the addresses in the configuration file",
      actual_role, GetRoleName(expected_role)));
}

}  // namespace

pb::Hello Channel::BuildHello() const {
  pb::Hello hello;
  hello.set_protocol_version(kProtocolVersion);
  hello.set_cluster_id(node_.cluster.cluster_id);
  hello.set_role(node_.role);
  hello.set_name(node_.name);
  hello.set_feature_level(node_.cluster.max_feature_level);
  return hello;
}

pb::Hello Channel::BuildRelayedHello() const {
  PETAL_CHECK(credential_.has_value());
  pb::Hello hello = peer_;
  hello.clear_relay_target();
  pb::CredentialInfo& credential = *hello.mutable_relayed_credential();
  credential.set_role(credential_->role);
  credential.set_name(credential_->name);
  credential.set_serial(credential_->serial);
  return hello;
}

Status Channel::HandleHello(ByteSpan body) {
  if (!ParseMessage(body, peer_)) return absl::InvalidArgumentError("malformed hello");
  if (peer_.protocol_version() != kProtocolVersion) {
    return absl::UnauthenticatedError(
        fmt::format("protocol versions {} and {} are incompatible; upgrade the older node",
                    peer_.protocol_version(), kProtocolVersion));
  }
  if (peer_.cluster_id() != node_.cluster.cluster_id) {
    return absl::UnauthenticatedError(
        "the node belongs to another cluster; check the addresses in the configuration file");
  }
  PETAL_RETURN_IF_ERROR(AuthenticateHello());
  if (peer_.feature_level() < node_.cluster.GetMinFeatureLevel()) {
    return absl::UnauthenticatedError(
        fmt::format("{} {:?} runs a release before 0.5.0; first upgrade every node to 0.5.0, or "
                    "stop all nodes and upgrade them together",
                    GetRoleName(peer_.role()), peer_.name()));
  }
  is_established_ = true;
  close_timer_.Cancel();
  if (relay_partner_ != nullptr) {
    relay_partner_->SendMessage(FrameType::kHello, BuildRelayedHello());
    return absl::OkStatus();
  }
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (handlers->on_hello) PETAL_RETURN_IF_ERROR(handlers->on_hello(*this));
  if (is_acceptor_ && relay_partner_ == nullptr) SendMessage(FrameType::kHello, BuildHello());
  return absl::OkStatus();
}

Status Channel::CheckPeer(const Identity& peer) const {
  // An acceptor checks the hello instead, so that it can tell the peer why it refuses.
  if (is_acceptor_) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(node_.revocations.Check(peer));
  if (uses_relay_) return CheckMayRelay(peer, node_.role, expected_role_);
  if (peer.role != GetRoleName(expected_role_)) return MakeRoleError(peer.role, expected_role_);
  return absl::OkStatus();
}

Status Channel::AuthenticateHello() {
  const Identity* sender = stream_->GetPeerIdentity();
  if (sender == nullptr) return absl::UnauthenticatedError("the connection is not authenticated");
  PETAL_RETURN_IF_ERROR(CheckPeer(*sender));
  if (!is_acceptor_ && peer_.role() != expected_role_) {
    return MakeRoleError(GetRoleName(peer_.role()), expected_role_);
  }
  credential_ = *sender;
  if (peer_.has_relayed_credential()) {
    PETAL_RETURN_IF_ERROR(CheckMayRelay(*sender, peer_.role(), node_.role));
    const pb::CredentialInfo& relayed = peer_.relayed_credential();
    credential_ = {relayed.role(), relayed.name(), relayed.serial()};
  }
  PETAL_RETURN_IF_ERROR(CheckNotRevoked());
  return CheckMayActAs(*credential_, peer_.role(), peer_.name());
}

Status Channel::CheckNotRevoked() const {
  const Identity* sender = stream_ ? stream_->GetPeerIdentity() : nullptr;
  if (sender != nullptr) PETAL_RETURN_IF_ERROR(node_.revocations.Check(*sender));
  return credential_ ? node_.revocations.Check(*credential_) : absl::OkStatus();
}

}  // namespace petal

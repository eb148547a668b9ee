#include "fuzz/fuzzed_peer.h"

#include "protocol/geometry.h"

namespace petal::fuzz {
namespace {

constexpr size_t kMaxViewCount = 4;
constexpr uint64_t kMaxPayloadSize = 2 * kStripeSize;

}  // namespace

FuzzedPeer::FuzzedPeer(SimulatedProcess& process, const ClusterOptions& cluster, pb::Role role,
                       const std::string& address, std::vector<std::string> peer_addresses,
                       MessageGenerator& generator)
    : node_{process, process.GetNetwork(), cluster, role,
            role == pb::ROLE_METADATA ? address : process.GetHost()},
      peer_addresses_(std::move(peer_addresses)),
      generator_(generator) {
  listener_ = *node_.network.Listen(address, [this](std::unique_ptr<Stream> stream) {
    SetHandlers(*accepted_channels_.emplace_back(Channel::Accept(node_, std::move(stream))));
  });
  // Valid registrations, as starting points.
  pb::Request request;
  request.mutable_register_gateway()->set_name(node_.name);
  request.mutable_register_gateway()->set_instance(1);
  request.mutable_register_gateway()->set_shard_count(1);
  generator_.Observe(request.register_gateway());
  pb::RegisterServer& server = *request.mutable_register_server();
  server.set_name(node_.name);
  server.set_address(address);
  server.add_stores()->set_capacity_bytes(kGiB);
  generator_.Observe(server);
}

Channel& FuzzedPeer::GetChannel(const std::string& address) {
  std::shared_ptr<Channel>& channel = connected_channels_[address];
  if (channel == nullptr || !channel->IsOpen()) {
    const bool is_relayed = generator_.DrawOneIn(8);
    const std::string& relay = peer_addresses_[generator_.DrawBelow(peer_addresses_.size())];
    const pb::Role role = address.starts_with("metadata") ? pb::ROLE_METADATA : pb::ROLE_STORAGE;
    channel = Channel::Connect(node_, role, address, is_relayed ? relay : "");
    SetHandlers(*channel);
  }
  return *channel;
}

void FuzzedPeer::SetHandlers(Channel& channel) {
  channel.SetHandlers({.on_request = std::bind_front(&FuzzedPeer::AnswerRequest, this),
                       .on_frame = std::bind_front(&FuzzedPeer::HandleFrame, this)});
}

void FuzzedPeer::RunStep() {
  const size_t action = generator_.DrawBelow(32);
  if (action >= 20 && node_.role == pb::ROLE_GATEWAY) return SendIoRequest();
  std::erase_if(accepted_channels_, [](const auto& channel) { return !channel->IsOpen(); });
  const bool uses_accepted = !accepted_channels_.empty() && generator_.DrawOneIn(2);
  const size_t peer_index =
      generator_.DrawOneIn(2) ? generator_.DrawBelow(peer_addresses_.size()) : 0;
  Channel& channel = uses_accepted
                         ? *accepted_channels_[generator_.DrawBelow(accepted_channels_.size())]
                         : GetChannel(peer_addresses_[peer_index]);
  if (action == 1) return generator_.DrawOneIn(2) ? channel.Close() : SendMalformedFrame(channel);
  if (action == 2) {
    return channel.SendMessage(FrameType::kSegmentView, generator_.DrawMessage<pb::SegmentView>());
  }
  channel.Call(DrawRequest(), 1s, [this](const CallResult& result) {
    if (result.ok()) generator_.Observe(*result);
  });
}

pb::Request FuzzedPeer::DrawRequest() {
  if (node_.role != pb::ROLE_ADMIN || generator_.DrawOneIn(8)) {
    return generator_.DrawMessage<pb::Request>();
  }
  pb::Request request;
  *request.mutable_admin() = generator_.DrawMessage<pb::AdminRequest>();
  request.mutable_admin()->set_idempotency_key(generator_.DrawNear(node_.loop.GetRandom()));
  return request;
}

// A request without a known view has a stale epoch, and its reply carries the view.
void FuzzedPeer::SendIoRequest() {
  const auto draw_near = [this]<typename T>(T value) {
    return static_cast<T>(generator_.DrawNear(value));
  };
  IoRequest request{.tag = {.segment = {1, draw_near(0U)}, .store = 1 + draw_near(1U) % 4}};
  std::string address = peer_addresses_[generator_.DrawBelow(peer_addresses_.size())];
  if (!views_.empty()) {
    const pb::SegmentView& view = views_[generator_.DrawBelow(views_.size())];
    const auto index = static_cast<int>(generator_.DrawBelow(view.addresses_size()));
    address = view.addresses(index);
    request.tag = {.segment = {draw_near(view.id().disk()), draw_near(view.id().index())},
                   .store = draw_near(view.config().replicas(index).store()),
                   .epoch = draw_near(view.config().epoch())};
  }
  request.tag.operation = static_cast<IoOperation>(draw_near(generator_.DrawBelow(9)));
  request.tag.sequence = 1 + generator_.DrawNumber();
  request.watermark = draw_near(uint64_t{0});
  request.blocks.begin = generator_.DrawNumber();
  request.blocks.end = request.blocks.begin + 1 + generator_.DrawNumber();
  request.flags = draw_near(0U);
  const bool is_read = request.tag.operation == IoOperation::kRead ||
                       request.tag.operation == IoOperation::kListExtents;
  request.layer = draw_near(is_read && request.flags == 0 ? kTopLayer : Layer{2});
  const bool is_write = request.tag.operation == IoOperation::kWrite;
  uint64_t size = draw_near(is_write ? request.blocks.GetCount() * kBlockSize : 0);
  if (request.tag.operation == IoOperation::kPatch) {
    size = generator_.DrawBelow(kBlockSize + 2);
    request.flags |= draw_near(kBlockSize - size) << IoRequest::kPatchOffsetShift;
  }
  GetChannel(address).SendFrame(FrameType::kIoRequest, GetStructBytes(request),
                                AsBytes(std::string(std::min(size, kMaxPayloadSize), 'w')));
}

void FuzzedPeer::SendMalformedFrame(Channel& channel) {
  const auto type = static_cast<FrameType>(generator_.DrawBelow(10));
  channel.SendFrame(type, AsBytes(generator_.DrawString()));
}

void FuzzedPeer::AnswerRequest(Channel& channel, const pb::Request& request) {
  generator_.Observe(request);
  for (const pb::SegmentView& view : request.map_update().segments()) ObserveView(view);
  pb::Response response;
  if (generator_.DrawOneIn(4)) {
    response = generator_.DrawMessage<pb::Response>();
  } else if (request.has_find_leader()) {
    response.mutable_leader_hint()->set_is_leader(true);
  } else if (request.has_register_server()) {
    auto& store = *response.mutable_server_registration()->add_stores();
    store = generator_.DrawMessage<pb::ServerRegistration::Store>();
  } else if (request.has_seal() || request.has_seal_owned_segments() || request.has_catch_up()) {
    *response.mutable_seal_reports() = generator_.DrawMessage<pb::SealReports>();
  } else if (request.has_list_missed()) {
    *response.mutable_missed_blocks() = generator_.DrawMessage<pb::MissedBlocks>();
  } else if (request.has_list_tail()) {
    *response.mutable_tail() = generator_.DrawMessage<pb::Tail>();
  } else if (request.has_fetch_records()) {
    *response.mutable_records() = generator_.DrawMessage<pb::Records>();
  }
  channel.Respond(request.id(), std::move(response));
}

void FuzzedPeer::HandleFrame(Channel& channel, FrameType type, ByteSpan body) {
  pb::SegmentView view;
  if (type == FrameType::kIoReply && body.size() >= sizeof(IoReply)) {
    const bool has_view = LoadStruct<IoReply>(body).result == IoResult::kStaleEpoch;
    if (has_view && ParseMessage(body.subspan(sizeof(IoReply)), view)) ObserveView(view);
  } else if (type == FrameType::kIoRequest && body.size() >= sizeof(IoRequest)) {
    const auto request = LoadStruct<IoRequest>(body);
    IoReply reply{request.tag, static_cast<IoResult>(generator_.DrawNear(0)),
                  static_cast<uint16_t>(generator_.DrawNear(IoReply::kGrantsLeaseFlag)),
                  static_cast<uint16_t>(generator_.DrawNumber()),
                  static_cast<uint16_t>(generator_.DrawNumber())};
    reply.tag.operation =
        static_cast<IoOperation>(generator_.DrawNear(static_cast<uint32_t>(reply.tag.operation)));
    reply.tag.sequence = generator_.DrawNear(reply.tag.sequence);
    reply.tag.send_time_ns = static_cast<int64_t>(generator_.DrawNear(reply.tag.send_time_ns));
    std::string payload;
    if (reply.result == IoResult::kStaleEpoch) {
      payload = generator_.DrawMessage<pb::SegmentView>().SerializeAsString();
    } else if (request.tag.operation == IoOperation::kRead) {
      payload.resize(
          std::min(generator_.DrawNear(request.blocks.GetCount() * kBlockSize), kMaxPayloadSize));
    } else if (request.tag.operation == IoOperation::kListExtents) {
      payload = AsStringView(
          GetStructBytes(IoExtent{{generator_.DrawNumber(), generator_.DrawNumber()}}));
    }
    channel.SendFrame(FrameType::kIoReply, GetStructBytes(reply), AsBytes(payload));
  }
}

void FuzzedPeer::ObserveView(const pb::SegmentView& view) {
  generator_.Observe(view);
  if (!view.addresses().empty()) views_.push_back(view);
  if (views_.size() > kMaxViewCount) views_.pop_front();
}

}  // namespace petal::fuzz

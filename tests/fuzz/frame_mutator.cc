#include "fuzz/frame_mutator.h"

#include <spdlog/spdlog.h>

#include <array>
#include <cstring>

#include "fuzz/fuzzed_cluster.h"
#include "fuzz/message_generator.h"
#include "protocol/channel.h"
#include "protocol/io_messages.h"

namespace petal::fuzz {
namespace {

using google::protobuf::Message;

// Returns null if frames of this type have no protobuf body.
std::unique_ptr<Message> ParseBody(FrameType type, ByteSpan body) {
  std::unique_ptr<Message> message;
  if (type == FrameType::kHello) message = std::make_unique<pb::Hello>();
  if (type == FrameType::kRequest) message = std::make_unique<pb::Request>();
  if (type == FrameType::kResponse) message = std::make_unique<pb::Response>();
  if (type == FrameType::kSegmentView) message = std::make_unique<pb::SegmentView>();
  return message != nullptr && ParseMessage(body, *message) ? std::move(message) : nullptr;
}

std::string GetKind(FrameType type, ByteSpan body) {
  if (const auto message = ParseBody(type, body)) {
    const auto& descriptor = *message->GetDescriptor();
    const auto* field =
        descriptor.oneof_decl_count() == 0
            ? nullptr
            : message->GetReflection()->GetOneofFieldDescriptor(*message, descriptor.oneof_decl(0));
    return field != nullptr ? field->full_name() : descriptor.full_name();
  }
  // A relay may forward a frame that was truncated.
  const bool has_tag = body.size() >= sizeof(IoTag) &&
                       (type == FrameType::kIoRequest || type == FrameType::kIoReply);
  return fmt::format("frame type {}, operation {}", static_cast<int>(type),
                     has_tag ? static_cast<int>(LoadStruct<IoTag>(body).operation) : 0);
}

// Changes one aligned integer in the first `header_size` bytes of `body`.
template <typename Integer>
void MutateInteger(MessageGenerator& generator, size_t header_size, std::string& body) {
  const size_t count = std::min(header_size, body.size()) / sizeof(Integer);
  if (count == 0) return;
  char* position = &body[generator.DrawBelow(count) * sizeof(Integer)];
  Integer value;
  std::memcpy(&value, position, sizeof(value));
  value = static_cast<Integer>(generator.DrawChanged(value));
  std::memcpy(position, &value, sizeof(value));
}

void MutateBody(MessageGenerator& generator, FrameType type, std::string& body) {
  if (const auto message = ParseBody(type, AsBytes(body))) {
    generator.Observe(*message);
    generator.MutateOneField(*message);
    spdlog::warn("mutated to {:.2000}", message->ShortDebugString());
    body = message->SerializeAsString();
    return;
  }
  const size_t header_size =
      type == FrameType::kIoRequest ? sizeof(IoRequest) : sizeof(IoReply) + sizeof(IoExtent);
  switch (generator.DrawBelow(8)) {
    case 0:
      return body.resize(generator.DrawChanged(body.size()) % kMiB);
    case 1:
      return MutateInteger<uint16_t>(generator, header_size, body);
    case 2:
    case 3:
    case 4:
      return MutateInteger<uint32_t>(generator, header_size, body);
    default:
      return MutateInteger<uint64_t>(generator, header_size, body);
  }
}

}  // namespace

FrameMutator::FrameMutator(ByteSpan input, const FrameCounts& expected_counts) {
  constexpr std::array<size_t, 4> kRunLengths = {1, 1, 2, 1000};
  for (; input.size() >= kMutationSize; input = input.subspan(kMutationSize)) {
    const auto& [kind, count] =
        *std::next(expected_counts.begin(), static_cast<int>(input[0] % expected_counts.size()));
    const size_t index = input[1] * count / 256;
    mutations_.push_back({kind, index, index + kRunLengths[input[2] % kRunLengths.size()],
                          input.subspan(3, kMutationSize - 3)});
  }
}

std::string FrameMutator::FilterFrames(std::string& bytes, bool may_mutate) {
  std::string output;
  while (bytes.size() >= sizeof(FrameHeader)) {
    const size_t size = sizeof(FrameHeader) + LoadStruct<FrameHeader>(AsBytes(bytes)).body_size;
    if (bytes.size() < size) break;
    output += may_mutate ? MutateFrame(bytes.substr(0, size)) : bytes.substr(0, size);
    bytes.erase(0, size);
  }
  return output;
}

std::string FrameMutator::MutateFrame(const std::string& frame) {
  auto header = LoadStruct<FrameHeader>(AsBytes(frame));
  std::string body = frame.substr(sizeof(header));
  const std::string kind = GetKind(header.type, AsBytes(body));
  const size_t index = frame_counts_[kind]++;
  std::string output;
  for (Mutation& mutation : mutations_) {
    if (mutation.kind != kind || index < mutation.begin_index || index >= mutation.end_index) {
      continue;
    }
    MessageGenerator generator(mutation.input, ListWords());
    const size_t action = generator.DrawBelow(16);
    spdlog::warn("mutation {} of frame {} of {}", action, index, kind);
    if (action == 15) return "";
    // The original comes first.
    if (action >= 13) output = frame;
    if (action != 14) MutateBody(generator, header.type, body);
    // The simulator would take minutes for a run of huge frames.
    if (body.size() > kMiB) mutation.end_index = 0;
  }
  header.body_size = static_cast<uint32_t>(body.size());
  return output.append(AsStringView(GetStructBytes(header))).append(body);
}

}  // namespace petal::fuzz

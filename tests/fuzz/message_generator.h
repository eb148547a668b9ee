#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace petal::fuzz {

// Decodes a fuzzer's input into numbers and well-formed messages. Most values are small or close to
// an observed one, so that they pass the first checks of a handler; the rest are extreme.
class MessageGenerator {
 public:
  // String fields mostly take one of `words`.
  MessageGenerator(ByteSpan input, std::vector<std::string> words)
      : input_(input.data(), input.size()), words_(std::move(words)) {}

  // From then on every Draw method returns 0, false or its argument.
  bool IsExhausted() { return input_.remaining_bytes() == 0; }

  size_t DrawBelow(size_t bound) { return input_.ConsumeIntegralInRange<size_t>(0, bound - 1); }
  bool DrawOneIn(size_t count) { return DrawBelow(count) == count - 1; }
  uint64_t DrawNumber();
  // Mostly returns `value`.
  uint64_t DrawNear(uint64_t value);
  // Rarely returns `value`.
  uint64_t DrawChanged(uint64_t value);
  std::string DrawString();

  // Keeps `message` and its submessages as starting points for later messages of their types.
  void Observe(const google::protobuf::Message& message);

  // Changes some fields of `message`.
  void Mutate(google::protobuf::Message& message, int depth = 0);

  // Changes one field of `message` or of a submessage, mostly to a value near its present one.
  void MutateOneField(google::protobuf::Message& message);

  template <typename T>
  T DrawMessage() {
    T message;
    Fill(message, 0);
    return message;
  }

 private:
  using Field = google::protobuf::FieldDescriptor;

  void Fill(google::protobuf::Message& message, int depth);
  void AddOrSetValue(google::protobuf::Message& message, const Field& field, int depth);

  FuzzedDataProvider input_;
  std::vector<std::string> words_;
  // Serialized, by type.
  std::map<const google::protobuf::Descriptor*, std::deque<std::string>> samples_;
};

}  // namespace petal::fuzz

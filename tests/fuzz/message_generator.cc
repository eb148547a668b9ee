#include "fuzz/message_generator.h"

#include "base/check.h"
#include "base/units.h"

namespace petal::fuzz {
namespace {

using google::protobuf::Message;

constexpr size_t kMaxSampleCount = 8;
constexpr int kMaxDepth = 6;

using FieldList = std::vector<std::pair<Message*, const google::protobuf::FieldDescriptor*>>;

// Lists the fields of `message` and its submessages, except the alternatives that are not set.
void ListFields(Message& message, FieldList& fields) {
  const auto& reflection = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const auto* field = message.GetDescriptor()->field(i);
    if (field->real_containing_oneof() && !reflection.HasField(message, field)) continue;
    fields.emplace_back(&message, field);
    if (field->message_type() == nullptr) continue;
    if (field->is_repeated()) {
      for (int j = 0; j < reflection.FieldSize(message, field); ++j) {
        ListFields(*reflection.MutableRepeatedMessage(&message, field, j), fields);
      }
    } else if (reflection.HasField(message, field)) {
      ListFields(*reflection.MutableMessage(&message, field), fields);
    }
  }
}

}  // namespace

uint64_t MessageGenerator::DrawNumber() {
  const size_t selector = DrawBelow(256);
  if (selector < 160) return selector % 5;
  if (selector < 220) return selector - 160;
  if (selector < 230) return ~uint64_t{0} - selector % 2;
  if (selector < 250) return (uint64_t{1} << DrawBelow(64)) - selector % 2;
  return input_.ConsumeIntegral<uint64_t>();
}

uint64_t MessageGenerator::DrawNear(uint64_t value) {
  const size_t selector = DrawBelow(32);
  return selector < 28    ? value
         : selector < 30  ? DrawNumber()
         : selector == 30 ? value - 1
                          : value + 1;
}

uint64_t MessageGenerator::DrawChanged(uint64_t value) {
  const size_t selector = DrawBelow(8);
  return selector < 2 ? value + 1 : selector < 4 ? value - 1 : DrawNumber();
}

std::string MessageGenerator::DrawString() {
  const size_t selector = DrawBelow(256);
  if (selector < 250) return words_[selector % words_.size()];
  if (selector < 255) return input_.ConsumeRandomLengthString(16);
  std::string long_text(DrawBelow(4) * kMiB + 300, 'a');
  return long_text;
}

void MessageGenerator::Observe(const Message& message) {
  std::deque<std::string>& samples = samples_[message.GetDescriptor()];
  samples.push_back(message.SerializeAsString());
  if (samples.size() > kMaxSampleCount) samples.pop_front();
  const auto& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) Observe(reflection.GetMessage(message, field));
    for (int i = 0; field->is_repeated() && i < reflection.FieldSize(message, field); ++i) {
      Observe(reflection.GetRepeatedMessage(message, field, i));
    }
  }
}

void MessageGenerator::Fill(Message& message, int depth) {
  const auto& type = *message.GetDescriptor();
  const std::deque<std::string>& samples = samples_[&type];
  if (!samples.empty() && !DrawOneIn(4)) {
    PETAL_CHECK(message.ParseFromString(samples[DrawBelow(samples.size())]));
    return Mutate(message, depth);
  }
  for (int i = 0; i < type.field_count(); ++i) {
    const Field& field = *type.field(i);
    if (field.containing_oneof() != nullptr) continue;
    const size_t count = field.is_repeated() ? DrawBelow(4) : 1;
    for (size_t j = 0; j < count; ++j) AddOrSetValue(message, field, depth);
  }
  for (int i = 0; i < type.oneof_decl_count(); ++i) {
    const auto& alternatives = *type.oneof_decl(i);
    const auto index = static_cast<int>(DrawBelow(alternatives.field_count()));
    AddOrSetValue(message, *alternatives.field(index), depth);
  }
}

void MessageGenerator::Mutate(Message& message, int depth) {
  const auto& type = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  for (size_t count = DrawBelow(3); count > 0 && type.field_count() > 0; --count) {
    const Field& field = *type.field(static_cast<int>(DrawBelow(type.field_count())));
    const int size = field.is_repeated() ? reflection.FieldSize(message, &field) : 0;
    if (size > 0 && DrawOneIn(4)) {
      reflection.RemoveLast(&message, &field);
    } else if (size > 0 && field.message_type() != nullptr) {
      const auto index = static_cast<int>(DrawBelow(size));
      Mutate(*reflection.MutableRepeatedMessage(&message, &field, index), depth + 1);
    } else if (size > 0 && field.cpp_type() == Field::CPPTYPE_UINT64) {
      reflection.SetRepeatedUInt64(&message, &field, static_cast<int>(DrawBelow(size)),
                                   DrawNumber());
    } else if (!field.is_repeated() && field.message_type() != nullptr &&
               reflection.HasField(message, &field)) {
      Mutate(*reflection.MutableMessage(&message, &field), depth + 1);
    } else {
      AddOrSetValue(message, field, depth);
    }
  }
}

void MessageGenerator::MutateOneField(Message& message) {
  FieldList fields;
  ListFields(message, fields);
  if (fields.empty()) return;
  const auto [parent, field] = fields[DrawBelow(fields.size())];
  const auto& reflection = *parent->GetReflection();
  const bool is_32_bits = field->cpp_type() == Field::CPPTYPE_UINT32;
  const bool is_64_bits = field->cpp_type() == Field::CPPTYPE_UINT64;
  if (DrawOneIn(8)) return reflection.ClearField(parent, field);
  if (!field->is_repeated()) {
    if (is_32_bits) {
      reflection.SetUInt32(parent, field, DrawChanged(reflection.GetUInt32(*parent, field)));
    } else if (is_64_bits) {
      reflection.SetUInt64(parent, field, DrawChanged(reflection.GetUInt64(*parent, field)));
    } else {
      AddOrSetValue(*parent, *field, 0);
    }
    return;
  }
  const int size = reflection.FieldSize(*parent, field);
  if (size == 0 || DrawOneIn(4)) return AddOrSetValue(*parent, *field, 0);
  const auto index = static_cast<int>(DrawBelow(size));
  if (DrawOneIn(4)) {
    reflection.SwapElements(parent, field, index, size - 1);
    if (DrawOneIn(2)) reflection.RemoveLast(parent, field);
  } else if (is_32_bits) {
    reflection.SetRepeatedUInt32(parent, field, index,
                                 DrawChanged(reflection.GetRepeatedUInt32(*parent, field, index)));
  } else if (is_64_bits) {
    reflection.SetRepeatedUInt64(parent, field, index,
                                 DrawChanged(reflection.GetRepeatedUInt64(*parent, field, index)));
  } else if (field->message_type() != nullptr) {
    reflection.AddMessage(parent, field)
        ->CopyFrom(reflection.GetRepeatedMessage(*parent, field, index));
  } else {
    reflection.RemoveLast(parent, field);
    AddOrSetValue(*parent, *field, 0);
  }
}

void MessageGenerator::AddOrSetValue(Message& message, const Field& field, int depth) {
  using Reflection = google::protobuf::Reflection;
  const Reflection& reflection = *message.GetReflection();
  const auto store = [&]<typename T>(void (Reflection::*add)(Message*, const Field*, T) const,
                                     void (Reflection::*set)(Message*, const Field*, T) const,
                                     auto value) {
    (reflection.*(field.is_repeated() ? add : set))(&message, &field,
                                                    static_cast<T>(std::move(value)));
  };
  switch (field.cpp_type()) {
    case Field::CPPTYPE_MESSAGE:
      if (depth >= kMaxDepth) return;
      return Fill(field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                      : *reflection.MutableMessage(&message, &field),
                  depth + 1);
    case Field::CPPTYPE_STRING:
      return store(&Reflection::AddString, &Reflection::SetString, DrawString());
    case Field::CPPTYPE_BOOL:
      return store(&Reflection::AddBool, &Reflection::SetBool, DrawOneIn(2));
    case Field::CPPTYPE_ENUM:
      return store(&Reflection::AddEnumValue, &Reflection::SetEnumValue, DrawNumber());
    case Field::CPPTYPE_INT32:
      return store(&Reflection::AddInt32, &Reflection::SetInt32, DrawNumber());
    case Field::CPPTYPE_INT64:
      return store(&Reflection::AddInt64, &Reflection::SetInt64, DrawNumber());
    case Field::CPPTYPE_UINT32:
      return store(&Reflection::AddUInt32, &Reflection::SetUInt32, DrawNumber());
    case Field::CPPTYPE_UINT64: {
      const bool is_size = field.name().ends_with("_bytes") && !DrawOneIn(4);
      return store(&Reflection::AddUInt64, &Reflection::SetUInt64,
                   DrawNumber() << (is_size ? 22 : 0));
    }
    case Field::CPPTYPE_FLOAT:
      return store(&Reflection::AddFloat, &Reflection::SetFloat,
                   std::bit_cast<float>(input_.ConsumeIntegral<uint32_t>()));
    case Field::CPPTYPE_DOUBLE:
      return store(&Reflection::AddDouble, &Reflection::SetDouble,
                   std::bit_cast<double>(DrawNumber()));
  }
}

}  // namespace petal::fuzz

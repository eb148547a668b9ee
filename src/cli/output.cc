#include "cli/output.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

bool is_output_used = false;

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// Converts the element at `index` of a repeated field, or the value of a singular field.
Json ConvertValue(const Message& message, const FieldDescriptor* field, int index) {
  const auto get_value = [&](auto get_singular, auto get_repeated) -> decltype(auto) {
    const Reflection& reflection = *message.GetReflection();
    return field->is_repeated() ? (reflection.*get_repeated)(message, field, index)
                                : (reflection.*get_singular)(message, field);
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return get_value(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case FieldDescriptor::CPPTYPE_INT32:
      return get_value(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return get_value(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return get_value(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return get_value(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return get_value(&Reflection::GetFloat, &Reflection::GetRepeatedFloat);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return get_value(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case FieldDescriptor::CPPTYPE_STRING:
      return get_value(&Reflection::GetString, &Reflection::GetRepeatedString);
    case FieldDescriptor::CPPTYPE_ENUM:
      return get_value(&Reflection::GetEnum, &Reflection::GetRepeatedEnum)->name();
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
  const Reflection& reflection = *message.GetReflection();
  return ConvertToJson(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                            : reflection.GetMessage(message, field));
}

}  // namespace

Json ConvertToJson(const Message& message) {
  Json object = Json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    Json& value = object[field->name()];
    if (field->has_optional_keyword() && !message.GetReflection()->HasField(message, field))
      continue;
    if (!field->is_repeated()) {
      value = ConvertValue(message, field, 0);
      continue;
    }
    value = Json::array();
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      value.push_back(ConvertValue(message, field, index));
    }
  }
  return object;
}

void MarkOutputUsed() { is_output_used = true; }

void PrintErrorDocument(const Status& status) {
  if (is_output_used) return;
  const Json document = {
      {"error", {{"code", GetErrorCodeName(status)}, {"message", GetMessage(status)}}}};
  // fmt::print would throw if the stream is broken.
  std::puts(document.dump(-1, ' ', false, Json::error_handler_t::replace).c_str());
}

void PrintResult(bool as_json, const Json& document, const std::string& text) {
  MarkOutputUsed();
  if (as_json) {
    fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    fmt::print("{}", text);
  }
}

std::string FormatTable(const Table& table) {
  std::vector<size_t> widths(table.empty() ? 0 : table.front().size(), 1);
  for (const auto& row : table) {
    PETAL_CHECK(row.size() == widths.size());
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = row[column].empty() ? "-" : row[column];
      text += column + 1 < row.size() ? fmt::format("{:<{}}  ", cell, widths[column]) : cell + "\n";
    }
  }
  return text;
}

}  // namespace petal

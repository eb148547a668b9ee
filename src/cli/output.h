#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"

namespace petal {

using Json = nlohmann::ordered_json;

// Returns an object with every field of `message`, set or not, under its name in the schema.
// Unlike Protocol Buffers' own JSON mapping, it writes 64-bit integers as numbers. An absent
// `optional` field is null.
Json ConvertToJson(const google::protobuf::Message& message);

// Prints `document` if `as_json` is set, and otherwise `text`, to standard output.
void PrintResult(bool as_json, const Json& document, const std::string& text);

// Declares that standard output has a result, or an image, that no error document may follow.
// PrintResult calls it.
void MarkOutputUsed();
// Prints the document of a failed command, unless standard output is used.
void PrintErrorDocument(const Status& status);

// Rows of cells. The first row is usually a header.
using Table = std::vector<std::vector<std::string>>;

// Aligns the columns, and shows an empty cell as "-".
std::string FormatTable(const Table& table);

}  // namespace petal

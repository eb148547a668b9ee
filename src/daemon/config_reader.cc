#include "daemon/config_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/parse.h"
#include "runtime/files.h"

namespace petal {

struct ConfigReader::Document {
  toml::table table;
};

namespace {

Status MakeKeyError(const std::filesystem::path& path, const toml::node& node,
                    const std::string& key, const std::string& problem) {
  return absl::InvalidArgumentError(
      fmt::format("{}:{}: {}: {}", path.string(), node.source().begin.line, key, problem));
}

Status CheckKeysAreKnown(const std::filesystem::path& path, const toml::table& table,
                         const std::string& prefix, const std::set<std::string>& known_keys) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    // A quoted name with a dot would otherwise pass for a key inside a table.
    if (known_keys.contains(key) && name.str().find('.') == std::string_view::npos) continue;
    const auto next_key = known_keys.lower_bound(key + ".");
    if (!node.is_table() || next_key == known_keys.end() || !next_key->starts_with(key + ".")) {
      return MakeKeyError(path, node, key,
                          fmt::format("unknown key; the keys are {}", fmt::join(known_keys, ", ")));
    }
    PETAL_RETURN_IF_ERROR(CheckKeysAreKnown(path, *node.as_table(), key + ".", known_keys));
  }
  return absl::OkStatus();
}

}  // namespace

ConfigReader::ConfigReader(std::filesystem::path path, std::shared_ptr<const Document> document)
    : path_(std::move(path)), document_(std::move(document)) {}

StatusOr<ConfigReader> ConfigReader::Open(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  try {
    return ConfigReader(path, std::make_shared<Document>(Document{toml::parse(text)}));
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}; the file must be TOML in UTF-8, with text, addresses, sizes and "
                    "durations in quotes",
                    path.string(), error.source().begin.line, error.description()));
  }
}

bool ConfigReader::Contains(const std::string& key) const {
  return static_cast<bool>(document_->table.at_path(key));
}

bool ConfigReader::VisitKey(const std::string& key) {
  known_keys_.insert(key);
  return Contains(key);
}

void ConfigReader::Read(const std::string& key, std::string& value) {
  if (!VisitKey(key)) return;
  value = document_->table.at_path(key).value_or(std::string());
  if (value.empty()) Reject(key, "expected a non-empty string in quotes");
}

void ConfigReader::Read(const std::string& key, std::vector<std::string>& value) {
  if (!VisitKey(key)) return;
  value.clear();
  if (const toml::array* array = document_->table.at_path(key).as_array()) {
    for (const toml::node& element : *array) value.push_back(element.value_or(std::string()));
  }
  if (value.empty() || std::ranges::count(value, "") > 0) {
    Reject(key, R"(expected an array of non-empty strings, such as ["a", "b"])");
  }
}

void ConfigReader::Read(const std::string& key, uint32_t& value) {
  if (!VisitKey(key)) return;
  const int64_t number = document_->table.at_path(key).value_exact<int64_t>().value_or(0);
  if (number > 0 && std::in_range<int32_t>(number)) {
    value = static_cast<uint32_t>(number);
  } else {
    Reject(key, "expected an integer from 1 to 2147483647, without quotes");
  }
}

void ConfigReader::Read(const std::string& key, bool& value) {
  if (!VisitKey(key)) return;
  const auto node = document_->table.at_path(key);
  value = node.value_or(value);
  if (!node.is_boolean()) Reject(key, "expected true or false, without quotes");
}

void ConfigReader::Read(const std::string& key, Duration& value, Duration maximum) {
  if (!VisitKey(key)) return;
  const std::string text = document_->table.at_path(key).value_or(std::string());
  const Duration duration = ParseDuration(text).value_or(0s);
  if (duration >= 1ms && duration <= maximum && absl::ascii_isalpha(text.back())) {
    value = duration;
  } else {
    Reject(key, fmt::format(R"(expected a positive duration with a unit, from "1ms" to "{}")",
                            FormatDuration(maximum)));
  }
}

void ConfigReader::ReadSize(const std::string& key, uint64_t& value) {
  if (!VisitKey(key)) return;
  const auto node = document_->table.at_path(key);
  const std::string integer_text = std::to_string(node.value_exact<int64_t>().value_or(0));
  value = ParseSize(node.value_or(integer_text)).value_or(0);
  if (value == 0) Reject(key, R"(expected a positive size, such as "4G")");
}

std::filesystem::path ConfigReader::ResolvePath(const std::string& key,
                                                const std::filesystem::path& path) {
  if (path.native().starts_with('~')) {
    Reject(key, fmt::format("'~' is not expanded in '{}'; use an absolute path", path.string()));
  }
  return (std::filesystem::absolute(path_).parent_path() / path).lexically_normal();
}

void ConfigReader::Reject(const std::string& key, const std::string& problem) {
  if (const toml::node* node = document_->table.at_path(key).node()) {
    first_error_.Update(MakeKeyError(path_, *node, key, problem));
  }
}

void ConfigReader::Check(const std::string& key, const Status& status) {
  if (!status.ok()) Reject(key, GetMessage(status));
}

Status ConfigReader::Finish() const {
  PETAL_RETURN_IF_ERROR(CheckKeysAreKnown(path_, document_->table, "", known_keys_));
  PETAL_RETURN_IF_ERROR(first_error_);
  if (missing_keys_.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{}: the key {} is missing; add it", path_.string(), missing_keys_.front()));
}

std::string FormatToml(const std::string& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string FormatToml(const std::vector<std::string>& values) {
  std::vector<std::string> elements;
  elements.reserve(values.size());
  for (const std::string& value : values) elements.push_back(FormatToml(value));
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

}  // namespace petal

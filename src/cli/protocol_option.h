#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <utility>

#include "protocol/map.pb.h"

namespace petal {

// Adds --protocol, which selects how a gateway exports an attachment.
inline CLI::Option* AddProtocolOption(CLI::App& command,
                                      std::function<void(pb::Attachment::Protocol)> set_value) {
  const auto parse_name = [set_value = std::move(set_value)](const std::string& name) {
    set_value(name == "nbd" ? pb::Attachment::NBD : pb::Attachment::VHOST_USER);
  };
  return command
      .add_option_function<std::string>("--protocol", parse_name,
                                        "How the gateway exports the disk (default: nbd)")
      ->check(CLI::IsMember({"nbd", "vhost-user"}));
}

}  // namespace petal

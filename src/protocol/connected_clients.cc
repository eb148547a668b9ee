#include "protocol/connected_clients.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <vector>

namespace petal {

std::string FormatClients(const google::protobuf::RepeatedPtrField<pb::ConnectedClient>& clients) {
  std::vector<std::string> names;
  for (const pb::ConnectedClient& client : clients) {
    names.push_back(client.has_host()
                        ? absl::CHexEscape(client.host())
                        : fmt::format("process {} (uid {})", client.pid(), client.uid()));
  }
  return names.empty() ? "none" : absl::StrJoin(names, ", ");
}

}  // namespace petal

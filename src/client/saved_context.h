#pragma once

#include <string>
#include <vector>

#include "client/client_context.h"
#include "client/saved_client.pb.h"

// Passes what a client knows of the storage servers to a successor process. See
// Client::CheckSavable and the methods that follow it.
namespace petal {

std::vector<std::string> ListConnectedServers(const ClientContext& context);
Status ConnectToServers(ClientContext& context, const std::vector<std::string>& addresses);
void SaveContext(ClientContext& context, pb::SavedClient& saved);
void RestoreContext(const pb::SavedClient& saved, ClientContext& context);

}  // namespace petal

#pragma once

#include <algorithm>

#include "metadata/global_state.h"

// The storage servers that testify to an acknowledged command if Paxos members forget it.
namespace petal {

// From this many witness servers on, a command needs two, so that a proof can do without one.
inline constexpr size_t kMinRedundantWitnessCount = 3;

// A store that joined in a lost history would not be asked, so it witnesses no command until an
// earlier witness knows of it.
inline bool IsWitnessStore(const GlobalState& state, StoreId store) {
  return state.last_witness_store_id == 0 || store <= state.last_witness_store_id;
}

inline size_t CountWitnessServers(const GlobalState& state) {
  return std::ranges::count_if(state.server_stores, [&](const auto& entry) {
    return !entry.second.empty() && IsWitnessStore(state, *entry.second.begin());
  });
}

}  // namespace petal

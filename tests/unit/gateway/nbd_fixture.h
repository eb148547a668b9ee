#pragma once

#include <fmt/format.h>

#include <optional>

#include "gateway/nbd/nbd_server.h"
#include "gateway/nbd/nbd_uri.h"
#include "support/memory_disk.h"
#include "support/uring_fixture.h"

namespace petal {

// An NBD server on a unix socket, with the disks "disk" and "other".
class NbdFixture : public UringFixture {
 protected:
  static constexpr uint64_t kDiskSize = 40 * kMiB;

  NbdFixture() { RestartServer({}); }

  void TearDown() override {
    server->Stop();
    disks.disks.clear();
  }

  void RestartServer(const NbdLimits& limits) { server.emplace(*loop, limits).Start(disks); }

  std::string GetUri(const std::string& name) const {
    return fmt::format(fmt::runtime(MakeNbdUriTemplate(address).value()), name);
  }

  MemoryDiskDirectory disks;
  MemoryDisk& disk = disks.AddDisk(*loop, "disk", kDiskSize);
  MemoryDisk& other_disk = disks.AddDisk(*loop, "other", kDiskSize);
  std::optional<NbdServer> server;
  // The file name needs percent-encoding in a URI.
  std::string address = "unix:" + directory.GetPath("nbd &%{}.sock");
  std::unique_ptr<Listener> listener = network
                                           .Listen(address,
                                                   [this](std::unique_ptr<Stream> stream) {
                                                     server->AddConnection(std::move(stream));
                                                   })
                                           .value();
};

}  // namespace petal

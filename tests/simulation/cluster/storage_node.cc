#include "simulation/cluster/storage_node.h"

#include <spdlog/spdlog.h>

namespace petal {

StorageNode::StorageNode(Simulation& simulation, const ClusterConfig& config,
                         DurabilityChecker& checker, size_t index, uint64_t size_factor)
    : SimulatedNode(simulation, config, fmt::format("storage-{}", index)),
      on_durable_([&checker, index](ByteSpan block) { checker.RecordDurableBlock(index, block); }) {
  if (config.rack_count > 0) rack_ = fmt::format("rack-{}", index % config.rack_count);
  const size_t drive_count =
      simulation.GetRandom().DrawBetween(config.min_drive_count, config.max_drive_count);
  const bool has_own_size = index == 0 && config.first_drive_size != 0;
  while (drives_.size() < drive_count) {
    AddDrive(has_own_size ? config.first_drive_size : config.drive_size * size_factor);
  }
}

void StorageNode::AddDrive(uint64_t size) {
  drives_.push_back(&GetProcess().AddDrive(size));
  drives_.back()->SetNativeDurableWrite(GetConfig().has_native_durable_write);
  drives_.back()->SetDiscardSupport(GetConfig().supports_discard);
  drives_.back()->SetDurabilityObserver(on_durable_);
}

StorageNode::Image StorageNode::SaveImage() const {
  Image image;
  for (const SimulatedDrive* drive : drives_) image.push_back(drive->CopyImage());
  return image;
}

void StorageNode::RestoreImage(const Image& image) {
  PETAL_CHECK(!IsRunning() && image.size() == drives_.size());
  may_hold_old_image_ = true;
  spdlog::info("replacing the drive contents of {}", GetName());
  for (size_t index = 0; index < image.size(); ++index) drives_[index]->RestoreImage(image[index]);
}

void StorageNode::Wipe() {
  RestoreImage(Image(drives_.size()));
  may_hold_old_image_ = false;
  for (SimulatedDrive* drive : drives_) drive->GetOptions() = {};
  is_damaged_ = false;
}

void StorageNode::ClearHostMemory() {
  for (auto& [uuid, counter] : host_counters_) counter.BeginBoot(0, 0);
}

void StorageNode::Launch() { GetProcess().Emplace<TaskScope>().Spawn(OpenStoresAndServe()); }

Task<> StorageNode::OpenStoresAndServe() {
  SimulatedProcess& process = GetProcess();
  std::vector<StorageDevice> devices;
  for (size_t index = 0; index < drives_.size(); ++index) {
    std::unique_ptr<Device> device =
        LimitDeviceRate(process, drives_[index]->Open(), GetConfig().drive_rate_limit);
    BlockStoreOptions store_options = GetConfig().block_store;
    store_options.get_host_counter = [this](const auto& uuid) { return &host_counters_[uuid]; };
    auto store = co_await BlockStore::Open(process, *device, store_options);
    if (absl::IsNotFound(store.status())) {
      store = co_await BlockStore::Format(process, *device, store_options);
    }
    if (store.ok()) {
      devices.push_back({fmt::format("drive-{}", index), *std::move(store), std::move(device)});
    } else if (is_damaged_) {
      spdlog::warn("drive-{} does not open: {}", index, store.status().ToString());
    } else {
      ReportStartError(store.status());
    }
  }
  if (devices.empty()) co_return;
  stores_.clear();
  for (const StorageDevice& device : devices) stores_.push_back(device.store.get());
  StorageOptions options = GetConfig().storage;
  options.cluster = GetClusterOptions();
  options.name = GetRegisteredName();
  options.rack = rack_;
  options.address = GetAddress();
  auto server = StorageServer::Start(process, process.GetNetwork(), std::move(devices), options);
  if (server.ok()) {
    server_ = process.Emplace<std::shared_ptr<StorageServer>>(*std::move(server));
  } else if (!is_damaged_) {
    ReportStartError(server.status());
  }
}

}  // namespace petal

#include "simulation/cluster/storage_node.h"

#include <spdlog/spdlog.h>

#include "simulation/checker/frame_observer.h"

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
  drives_.back()->SetDurabilityObserver(FrameObserver(on_durable_));
}

std::string StorageNode::GetDriveLabel(size_t index) { return fmt::format("drive-{}", index); }

size_t StorageNode::CountUsedDrives() const {
  const auto is_closed = [&](const std::string& label) {
    return !open_stores_.contains(label) && !unlisted_labels_.contains(label);
  };
  return drives_.size() - unlisted_labels_.size() -
         std::ranges::count_if(released_labels_, is_closed);
}

void StorageNode::UpdateStores() {
  stores_.clear();
  for (const auto& [label, store] : open_stores_) {
    if (store != nullptr) stores_.push_back(store);
  }
}

std::string StorageNode::InsertDrive(uint64_t size) {
  std::string label = GetDriveLabel(drives_.size());
  AddDrive(size);
  inserted_labels_.insert(label);
  UnlistDrive(label);
  return label;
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

Task<StatusOr<StorageDevice>> StorageNode::OpenDrive(size_t index, StoreUuidCheck check_uuid) {
  SimulatedProcess& process = GetProcess();
  const std::string label = GetDriveLabel(index);
  open_stores_[label] = nullptr;
  auto device = std::make_unique<ClosableDevice>(
      process, LimitDeviceRate(process, drives_[index]->Open(), GetConfig().drive_rate_limit));
  ClosableDevice* const closable_layer = device.get();
  BlockStoreOptions store_options = GetConfig().block_store;
  store_options.get_host_counter = [this](const auto& uuid) { return &host_counters_[uuid]; };
  store_options.defers_background_work = true;
  if (check_uuid) {
    store_options.admit_store = [&check_uuid](std::string uuid, std::string) -> Task<Status> {
      co_return check_uuid(uuid);
    };
  }
  auto store = co_await BlockStore::Open(process, *device, store_options);
  if (absl::IsNotFound(store.status())) {
    store = co_await BlockStore::Format(process, *device, store_options);
  }
  if (!store.ok()) {
    open_stores_.erase(label);
    co_return store.status();
  }
  open_stores_[label] = store->get();
  UpdateStores();
  HostCounter* const host_update = &host_counters_[(*store)->GetUuid() + " update"];
  co_return StorageDevice{label, *std::move(store), std::move(device), closable_layer, host_update};
}

DeviceInventory StorageNode::ListDevices() {
  DeviceInventory inventory{.forgotten_labels = released_labels_, .is_complete = true};
  for (size_t index = 0; index < drives_.size(); ++index) {
    const auto store = open_stores_.find(GetDriveLabel(index));
    inventory.is_complete &= store == open_stores_.end()
                                 ? unlisted_labels_.contains(GetDriveLabel(index))
                                 : store->second != nullptr;
  }
  for (const auto& [label, store] : open_stores_) {
    if (store != nullptr) inventory.uuids_by_label[label] = store->GetUuid();
  }
  return inventory;
}

Task<StatusOr<StorageDevice>> StorageNode::AddDevice(std::string label, StoreUuidCheck check_uuid) {
  for (size_t index = 0; index < drives_.size(); ++index) {
    if (GetDriveLabel(index) != label) continue;
    if (drives_[index]->IsOpen()) co_return absl::UnavailableError("the drive is open");
    StatusOr<StorageDevice> device = co_await OpenDrive(index, check_uuid);
    if (device.ok()) unlisted_labels_.erase(label);
    co_return device;
  }
  co_return absl::NotFoundError("no such drive");
}

void StorageNode::RecordClosedDevice(const std::string& label, const std::string& /*reason*/) {
  open_stores_.erase(label);
  UpdateStores();
}

Task<Status> StorageNode::ForgetDevice(std::string label) {
  if (!open_stores_.contains(label)) co_return absl::NotFoundError("no such drive");
  released_labels_.insert(label);
  if (inserted_labels_.contains(label)) UnlistDrive(label);
  co_return absl::OkStatus();
}

Task<> StorageNode::OpenStoresAndServe() {
  SimulatedProcess& process = GetProcess();
  released_labels_.clear();
  open_stores_.clear();
  std::vector<StorageDevice> devices;
  for (size_t index = 0; index < drives_.size(); ++index) {
    if (unlisted_labels_.contains(GetDriveLabel(index))) continue;
    StatusOr<StorageDevice> device = co_await OpenDrive(index, nullptr);
    if (device.ok()) {
      devices.push_back(*std::move(device));
    } else if (is_damaged_) {
      spdlog::warn("drive-{} does not open: {}", index, device.status().ToString());
    } else {
      ReportStartError(device.status());
    }
  }
  if (devices.empty()) co_return;
  StorageOptions options = GetConfig().storage;
  options.cluster = GetClusterOptions();
  options.name = GetRegisteredName();
  options.rack = rack_;
  options.address = GetAddress();
  auto server =
      StorageServer::Start(process, process.GetNetwork(), *this, std::move(devices), options);
  if (server.ok()) {
    server_ = process.Emplace<std::shared_ptr<StorageServer>>(*std::move(server));
  } else if (!is_damaged_) {
    ReportStartError(server.status());
  }
}

}  // namespace petal

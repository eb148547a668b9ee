#include "simulation/seeded_run/run_config.h"

#include <fmt/core.h>

namespace petal {

RunConfig RunConfig::Draw(Random& random, FeatureLevel feature_level) {
  RunConfig config;
  config.has_small_drives = random.DrawChance(0.12);
  config.episode_count = random.DrawBetween(2, 8);

  ClusterConfig& cluster = config.cluster;
  cluster.cluster.max_feature_level = feature_level;
  cluster.metadata_count = random.DrawOneOf({1, 3, 3, 3, 5});
  cluster.storage_count = random.DrawOneOf({2, 3, 3, 3, 4, 4, 5, 6, 7, 8});
  cluster.gateway_count = random.DrawBetween(1, 3);
  cluster.max_drive_count = random.DrawBetween(1, 3);
  cluster.drive_size = random.DrawOneOf({64, 128}) * kMiB;
  cluster.rack_count = random.DrawOneOf({0, 0, 2, 3});
  if (config.has_small_drives) {
    cluster.storage_count = random.DrawOneOf({2, 2, 3, 4, 5});
    cluster.max_drive_count = 1;
    cluster.grows_when_full = true;
    cluster.drive_size = random.DrawOneOf({8, 16, 16}) * kMiB;
    if (cluster.storage_count == 2 && cluster.drive_size > 8 * kMiB) {
      cluster.first_drive_size = 8 * kMiB;
    }
  } else {
    cluster.cluster.timing.expulsion_timeout = random.DrawOneOf<Duration>({5s, 20s, 10min, 10min});
  }
  cluster.log.snapshot_interval = random.DrawOneOf({4, 32, 4096});
  cluster.storage.max_change_count = random.DrawOneOf({4, 64, 1 << 20});
  cluster.storage.repair_batch_records = random.DrawOneOf({1, 8, 256});
  cluster.block_store.max_pending_bytes = random.DrawOneOf({16 * kKiB, 512 * kKiB, 64 * kMiB});

  cluster.cluster.timing.scrub_period = random.DrawOneOf<Duration>({1s, 10s, 168h});

  config.network.min_latency = random.DrawOneOf<Duration>({10us, 50us, 500us});
  config.network.max_jitter = random.DrawOneOf<Duration>({10us, 200us, 2ms});
  config.network.fragment_probability = random.DrawOneOf({0.0, 0.1, 0.5});
  config.network.window_size = random.DrawOneOf({64 * kKiB, kMiB});
  cluster.has_native_durable_write = random.DrawChance(0.3);

  // A ring of a few blocks overflows under any workload.
  config.has_large_device_log_share = random.DrawChance(config.has_small_drives ? 0.6 : 0.2);
  cluster.block_store.log_block_count = random.DrawOneOf({0, 1, 4});
  if (config.has_large_device_log_share) {
    cluster.block_store.log_block_count = cluster.drive_size / kBlockSize / 62;
  }
  cluster.block_store.image_record_bytes = random.DrawOneOf<uint64_t>({1, 2 * kKiB});
  cluster.block_store.idle_time = random.DrawOneOf<Duration>({8ms, 1s});
  cluster.block_store.discard_delay = random.DrawOneOf<Duration>({20ms, 10s});
  if (cluster.block_store.image_record_bytes != 1) {
    cluster.block_store.intent_log_entry_batch_count = 1;
    cluster.block_store.intent_log_idle_time = cluster.block_store.idle_time;
  }
  cluster.supports_discard = random.DrawChance(0.5);
  if (feature_level >= kFeatureLevelV06 && cluster.storage_count >= 3) {
    config.three_copy_probability = random.DrawOneOf({0.0, 0.0, 0.3, 0.5, 0.9});
  }
  return config;
}

std::string RunConfig::Describe() const {
  return fmt::format(
      "metadata_count={} storage_count={} gateway_count={} max_drive_count={} drive_size={} MiB "
      "rack_count={} expulsion_timeout={} s snapshot_interval={} max_change_count={} "
      "repair_batch_records={} max_pending_bytes={} scrub_period={} s has_native_durable_write={} "
      "log_block_count={} three_copy_probability={}",
      cluster.metadata_count, cluster.storage_count, cluster.gateway_count, cluster.max_drive_count,
      cluster.drive_size / kMiB, cluster.rack_count,
      ToSeconds(cluster.cluster.timing.expulsion_timeout), cluster.log.snapshot_interval,
      cluster.storage.max_change_count, cluster.storage.repair_batch_records,
      cluster.block_store.max_pending_bytes, ToSeconds(cluster.cluster.timing.scrub_period),
      cluster.has_native_durable_write, cluster.block_store.log_block_count,
      three_copy_probability);
}

}  // namespace petal

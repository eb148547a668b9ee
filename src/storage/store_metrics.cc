#include "storage/store_metrics.h"

#include "storage/scrub/scrubber.h"

namespace petal {

void ReportStoreMetrics(LocalStore& store, MetricSink& sink) {
  const MetricLabels labels = {{"server", store.GetContext().options.name},
                               {"device", store.GetDevice().label}};
  const auto add_counter = [&](const char* name, const char* help, auto value) {
    sink.AddCounter(name, help, labels, static_cast<double>(value));
  };
  const auto add_gauge = [&](const char* name, const char* help, auto value) {
    sink.AddGauge(name, help, labels, static_cast<double>(value));
  };
  const StoreStatistics& statistics = store.GetStatistics();
  const StoreUsage usage = store.GetBlocks().GetUsage();
  statistics.reads.Report(sink, "storage", labels, "read");
  statistics.writes.Report(sink, "storage", labels, "write");
  store.GetDevice().device->ReportMetrics(sink, labels);
  add_gauge("device_up", "1 if the device works, 0 if it has failed or hangs.",
            store.GetHealth().ok());
  add_gauge("storage_queued_requests", "Requests that wait for their turn at the device.",
            store.GetLoadMeter().GetQueuedCount());
  add_gauge("storage_used_bytes", "Block data, index leaves and log overflow on the device.",
            usage.used_bytes);
  add_gauge("storage_log_overflow_bytes", "Space reserved for metadata that exceeds the log.",
            usage.log_overflow_bytes);
  add_gauge("storage_metadata_bytes", "Size of the index and the change logs on the device.",
            usage.metadata_used_bytes);
  add_gauge("storage_index_bytes", "Space that leaves of the index take on the device.",
            usage.index_bytes);
  add_gauge("storage_index_memory_bytes", "Estimated memory of the device's index.",
            usage.memory_bytes + usage.cache_bytes);
  add_counter("storage_index_reads_total", "Reads of index leaves that were not in memory.",
              usage.index_read_count);
  add_gauge("storage_capacity_bytes", "Space for block data on the device.", usage.capacity_bytes);
  add_counter("storage_repair_bytes_total", "Bytes copied to the device from other servers.",
              store.GetRepairBytes());
  add_counter("storage_checksum_errors_total", "Blocks that were found damaged or unreadable.",
              statistics.checksum_error_count);
  add_counter("storage_defragmented_bytes_total", "Bytes moved within the device.",
              store.GetBlocks().GetDefragmentedBytes());
  add_counter("scrub_bytes_total", "Bytes that the scrub has verified.", statistics.scrubbed_bytes);
  add_counter("scrub_passes_total", "Scrub passes since the device was formatted.",
              store.GetProperties().GetScrubState().pass_count());
  add_gauge("scrub_progress_ratio", "The finished part of the present scrub pass.",
            store.GetScrubber().GetProgress());
  add_gauge("scrub_mismatched_replicas", "Replicas that differ from an intact copy elsewhere.",
            store.GetProperties().GetScrubState().mismatched_segments_size());
}

}  // namespace petal
